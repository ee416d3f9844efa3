package dev.flotilla.edge.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.audit.AuditEntry;
import dev.flotilla.wire.audit.Caller;
import dev.flotilla.wire.catalog.Database;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Where one role of a node puts its entries of the audit list. They wait on its disk until a ledger
 * shard has them.
 */
public final class AuditLog {
  private static final List<Caller> CALLERS_AT_EDGE =
      List.of(Caller.DENIED, Caller.OPERATOR, Caller.ACCOUNT);

  /** Format 3 kept copies of other edges' rings. Their keys start with this and the edge's name. */
  private static final int COPY = 100;

  /** The values under this are the names of those edges. */
  private static final int ORIGIN = 101;

  static final Duration FLUSH_DELAY = Duration.ofMillis(100);

  /** Entries keep their order, unless the clock has been set back by more than this. */
  private static final long MAX_LEAD_MICROS = 1_000_000;

  private static final Duration SENT_POLL = Duration.ofMillis(20);

  /** A stalled disk must not cost a change its deadline. */
  private static final Duration SYNC_PATIENCE = Duration.ofMillis(100);

  private final NodeContext context;
  private final ShardClient shards;
  private final List<RingSender> senders = new ArrayList<>();
  private final Map<Caller, Ring> rings;
  private Batch unwritten = new Batch();
  private long lastMicros;

  private AuditLog(NodeContext context, ShardClient shards, List<Caller> callers) {
    this.context = context;
    this.shards = shards;
    this.rings = Maps.toMap(callers, caller -> open(new Key(), caller));
  }

  /** A copy from format 3 may be the last of its entries, so it is sent too. */
  public static AuditLog ofCalls(NodeContext context, ShardClient shards) {
    AuditLog log = new AuditLog(context, shards, CALLERS_AT_EDGE);
    try (View.Scan origins =
        context.store().scanPrefix(Space.AUDIT, new Key().int32(ORIGIN).bytes())) {
      while (origins.next()) {
        String edge = new String(origins.value(), UTF_8);
        CALLERS_AT_EDGE.forEach(caller -> log.open(new Key().int32(COPY).text(edge + "/"), caller));
      }
    }
    return log.started(Backlogs.OF_CALLS);
  }

  public static AuditLog ofExpiries(NodeContext context, ShardClient shards) {
    return new AuditLog(context, shards, List.of(Caller.EXPIRY)).started(Backlogs.OF_EXPIRIES);
  }

  public void add(AuditEntry.Builder entry) {
    if (unwritten.isEmpty()) {
      context.loop().schedule(FLUSH_DELAY, this::flush);
    }
    long nowMicros = context.loop().wallMillis() * 1_000;
    lastMicros =
        lastMicros - nowMicros > MAX_LEAD_MICROS ? nowMicros : Math.max(lastMicros + 1, nowMicros);
    AuditEntry made = entry.setTimeMicros(lastMicros).setEdge(context.name()).build();
    requireNonNull(rings.get(made.getCaller())).add(made, unwritten);
  }

  /** Completes once the entries so far are on the disk, or that is found slow. It never fails. */
  public CompletableFuture<Void> save() {
    flush();
    return Futures.within(
            context.loop(),
            SYNC_PATIENCE,
            context.store().sync(),
            () -> Code.UNAVAILABLE.because("late"))
        .exceptionally(_ -> null);
  }

  /**
   * The record reads like the call that would have deleted the database, so the same filters find
   * it.
   */
  public void addExpiry(String organization, Database database, boolean isWithAccount) {
    add(
        AuditEntry.newBuilder()
            .setCaller(Caller.EXPIRY)
            .setMethod("DELETE")
            .setPath("/v1/organizations/" + organization + "/databases/" + database.getName())
            .setOrganization(organization)
            .putAllDetails(isWithAccount ? Map.of("with_organization", "true") : Map.of())
            .setStatus(200));
  }

  private Ring open(Key start, Caller caller) {
    Ring ring = new Ring(context.store(), start, caller);
    senders.add(new RingSender(context, shards, ring));
    return ring;
  }

  private CompletableFuture<Empty> awaitSent() {
    List<BooleanSupplier> sent = rings.values().stream().map(Ring::hasSentThese).toList();
    return Futures.poll(
            context.loop(),
            SENT_POLL,
            Backlogs.PATIENCE,
            () -> sent.stream().allMatch(BooleanSupplier::getAsBoolean))
        .thenApply(isSent -> {
          if (!isSent) {
            throw Code.UNAVAILABLE.because("entries of the audit list wait for the ledger");
          }
          return Empty.getDefaultInstance();
        });
  }

  private AuditLog started(Method<Empty, Empty> backlog) {
    context.network().serve(backlog, (_, _) -> awaitSent());
    context.loop().execute(() -> senders.forEach(RingSender::wake));
    return this;
  }

  private void flush() {
    if (unwritten.isEmpty()) {
      return;
    }
    context.store().write(unwritten);
    var _ = context.store().syncUnhurried();
    unwritten = new Batch();
    rings.values().forEach(Ring::onStored);
    senders.forEach(RingSender::wake);
  }
}
