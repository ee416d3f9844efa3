package dev.flotilla.edge.audit;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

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
import java.util.regex.Matcher;
import java.util.regex.Pattern;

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

  private static final Pattern ABOUT_DATABASE =
      Pattern.compile("(?:/admin)?/v1/organizations/[^/]+/databases(?:/([^/]+))?");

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
    Predicate<AuditEntry> wanted = entry -> matches(entry, query);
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

  private static boolean matches(AuditEntry entry, AuditQuery query) {
    return entry.getTimeMicros() < query.getBeforeMicros()
        && isAnyOr(query.getOrganization(), entry.getOrganization())
        && isAnyOr(query.getMethod(), entry.getMethod())
        && (query.getDatabase().isEmpty() || query.getDatabase().equals(databaseOf(entry)));
  }

  private static boolean isAnyOr(String wanted, String actual) {
    return wanted.isEmpty() || wanted.equals(actual);
  }

  /** A create has the name in its body, and the other calls in their path. */
  private static String databaseOf(AuditEntry entry) {
    Matcher path = ABOUT_DATABASE.matcher(entry.getPath());
    return path.lookingAt()
        ? requireNonNullElse(path.group(1), entry.getDetailsOrDefault("name", ""))
        : "";
  }
}
