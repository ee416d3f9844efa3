package dev.flotilla.edge.audit;

import static java.util.Objects.requireNonNull;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.storage.Batch;
import dev.flotilla.wire.audit.AuditEntry;
import dev.flotilla.wire.audit.AuditPage;
import dev.flotilla.wire.audit.AuditQuery;
import dev.flotilla.wire.audit.Caller;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * This edge's part of the audit list. Each kind of caller has a ring of its own, so neither a busy
 * tenant nor a stranger can push an operator's calls out. No call waits for its entry to be synced.
 */
public final class AuditLog {
  static final Comparator<AuditEntry> NEWEST_FIRST =
      Comparator.comparingLong(AuditEntry::getTimeMicros).reversed();

  /** About 40 MB, before compression. */
  private static final int ACCOUNT_ENTRIES = 250_000;

  static final int OTHER_ENTRIES = 20_000;

  private static final Duration FLUSH_DELAY = Duration.ofMillis(100);

  private final NodeContext context;
  private final Map<Caller, Ring> rings = new EnumMap<>(Caller.class);
  private Batch unwritten = new Batch();
  private long lastMicros;

  public AuditLog(NodeContext context) {
    this.context = context;
    for (Caller caller : List.of(Caller.DENIED, Caller.OPERATOR, Caller.ACCOUNT)) {
      int capacity = caller == Caller.ACCOUNT ? ACCOUNT_ENTRIES : OTHER_ENTRIES;
      Ring ring = new Ring(context.store(), caller, capacity);
      rings.put(caller, ring);
      for (AuditEntry newest : ring.newest(_ -> true, 1)) {
        lastMicros = Math.max(lastMicros, newest.getTimeMicros());
      }
    }
    context.network().serve(NodeCalls.AUDIT, (_, query) -> read(query));
  }

  public void add(AuditEntry.Builder entry) {
    if (unwritten.isEmpty()) {
      context.loop().schedule(FLUSH_DELAY, this::flush);
    }
    lastMicros = Math.max(lastMicros + 1, context.loop().wallMillis() * 1_000);
    entry.setTimeMicros(lastMicros).setEdge(context.name());
    requireNonNull(rings.get(entry.getCaller())).add(entry.build(), unwritten);
  }

  private void flush() {
    if (!unwritten.isEmpty()) {
      context.store().write(unwritten);
      context.store().sync();
      unwritten = new Batch();
    }
  }

  private CompletableFuture<AuditPage> read(AuditQuery query) {
    flush();
    String organization = query.getOrganization();
    Predicate<AuditEntry> wanted =
        entry ->
            entry.getTimeMicros() < query.getBeforeMicros()
                && (organization.isEmpty() || entry.getOrganization().equals(organization));
    int limit = query.getLimit();
    return context.offload(() -> {
      List<AuditEntry> found =
          rings.entrySet().stream()
              .filter(ring ->
                  query.getCallersCount() == 0 || query.getCallersList().contains(ring.getKey()))
              .flatMap(ring -> ring.getValue().newest(wanted, limit + 1).stream())
              .sorted(NEWEST_FIRST)
              .toList();
      return AuditPage.newBuilder()
          .addAllEntries(found.subList(0, Math.min(limit, found.size())))
          .setMore(found.size() > limit)
          .build();
    });
  }
}
