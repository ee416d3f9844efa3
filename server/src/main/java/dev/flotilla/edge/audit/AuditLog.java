package dev.flotilla.edge.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.audit.AuditEntry;
import dev.flotilla.wire.audit.AuditPage;
import dev.flotilla.wire.audit.AuditQuery;
import dev.flotilla.wire.audit.Caller;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * This edge's part of the audit list, and its copies of other edges' entries. At each edge, each
 * kind of caller has a ring of its own, so neither a busy tenant nor a stranger can push an
 * operator's calls out. No call waits for its entry to be synced.
 */
public final class AuditLog {
  static final Comparator<AuditEntry> NEWEST_FIRST =
      Comparator.comparingLong(AuditEntry::getTimeMicros).reversed();

  /** About 40 MB, before compression. */
  private static final int ACCOUNT_ENTRIES = 250_000;

  static final int OTHER_ENTRIES = 20_000;

  private static final Pattern ABOUT_DATABASE =
      Pattern.compile("(?:/admin)?/v1/organizations/[^/]+/databases(?:/([^/]+))?");

  /** Keys start with a caller for this edge's own entries, and else with one of these. */
  private static final int COPY = 100;

  private static final int ORIGIN = 101;

  static final int COPIED = 102;

  private static final Duration FLUSH_DELAY = Duration.ofMillis(100);

  private final NodeContext context;
  private final CopySender copies;

  /** By the name of the edge that made the entries. */
  private final Map<String, Map<Caller, Ring>> rings = new TreeMap<>();

  private Batch unwritten = new Batch();
  private long lastMicros;

  public AuditLog(NodeContext context) {
    this.context = context;
    this.copies = new CopySender(context, ringsOf(context.name()));
    try (View.Scan origins =
        context.store().scanPrefix(Space.AUDIT, new Key().int32(ORIGIN).bytes())) {
      while (origins.next()) {
        ringsOf(new String(origins.value(), UTF_8));
      }
    }
    for (Ring ring : ringsOf(context.name()).values()) {
      for (AuditEntry newest : ring.newest(_ -> true, 1)) {
        lastMicros = Math.max(lastMicros, newest.getTimeMicros());
      }
    }
    context.network().serve(NodeCalls.AUDIT, (_, query) -> read(query));
    context.network().serve(NodeCalls.AUDIT_COPY, this::keep);
    context.loop().execute(copies::send);
  }

  public void add(AuditEntry.Builder entry) {
    if (unwritten.isEmpty()) {
      context.loop().schedule(FLUSH_DELAY, this::flush);
    }
    lastMicros = Math.max(lastMicros + 1, context.loop().wallMillis() * 1_000);
    AuditEntry made = entry.setTimeMicros(lastMicros).setEdge(context.name()).build();
    requireNonNull(ringsOf(context.name()).get(made.getCaller())).add(made, unwritten);
  }

  private CompletableFuture<Empty> keep(String origin, AuditPage page) {
    Batch batch = new Batch();
    batch.put(Space.AUDIT, new Key().int32(ORIGIN).text(origin).bytes(), origin.getBytes(UTF_8));
    for (AuditEntry entry : page.getEntriesList()) {
      requireNonNull(ringsOf(origin).get(entry.getCaller())).add(entry, batch);
    }
    context.store().write(batch);
    return context.store().sync().thenApply(_ -> Empty.getDefaultInstance());
  }

  private Map<Caller, Ring> ringsOf(String edge) {
    return rings.computeIfAbsent(
        edge,
        _ ->
            Maps.toMap(
                List.of(Caller.DENIED, Caller.OPERATOR, Caller.ACCOUNT),
                caller -> openRing(edge, caller)));
  }

  private Ring openRing(String edge, Caller caller) {
    Key key = edge.equals(context.name()) ? new Key() : new Key().int32(COPY).text(edge + "/");
    int capacity = caller == Caller.ACCOUNT ? ACCOUNT_ENTRIES : OTHER_ENTRIES;
    return new Ring(context.store(), key.int32(caller.getNumber()).bytes(), capacity);
  }

  private void flush() {
    if (!unwritten.isEmpty()) {
      context.store().write(unwritten);
      context.store().sync();
      unwritten = new Batch();
      copies.send();
    }
  }

  private CompletableFuture<AuditPage> read(AuditQuery query) {
    flush();
    Predicate<AuditEntry> wanted = entry -> matches(entry, query);
    int limit = query.getLimit();
    List<Ring> asked =
        rings.values().stream()
            .flatMap(ofEdge -> ofEdge.entrySet().stream())
            .filter(ring ->
                query.getCallersCount() == 0 || query.getCallersList().contains(ring.getKey()))
            .map(Map.Entry::getValue)
            .toList();
    return context.offload(() -> {
      List<AuditEntry> found =
          asked.stream()
              .flatMap(ring -> ring.newest(wanted, limit + 1).stream())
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
