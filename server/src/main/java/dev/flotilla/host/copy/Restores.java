package dev.flotilla.host.copy;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.CutOverGate;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.limits.FairShare;
import dev.flotilla.limits.Places;
import dev.flotilla.limits.Tenant;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Window;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.copy.RestoreDatabase;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The restores that a leader has under way, one for a database at most. */
public final class Restores {
  /** One account may have half of them. */
  private static final int PLACES = 32;

  /** A query gives up when it has this long left, or by the next tick, which comes in a second. */
  private static final Duration LEAST_TIME = Duration.ofSeconds(2);

  private final NodeContext context;
  private final ShardClient shards;
  private final ShardLeader leader;
  private final Window.Budget windows;
  private final Snapshots snapshots;
  private final CutOverGate moveGate;
  private final CutOverGate gate;

  /** By the sequence number of the database's create. */
  private final Map<Long, Restore> running = new HashMap<>();

  private final Places places =
      new Places(PLACES, FairShare.HALF, "the account has its share of the restores in this shard");

  Restores(
      NodeContext context,
      ShardClient shards,
      ShardLeader leader,
      Snapshots snapshots,
      CutOverGate moveGate) {
    this.context = context;
    this.shards = shards;
    this.leader = leader;
    this.windows = new Window.Budget(context.loop(), /* leastParts= */ 1);
    this.snapshots = snapshots;
    this.moveGate = moveGate;
    this.gate = new CutOverGate(context.loop());
  }

  /** A leader that has been deposed may not know the database, so it is confirmed first. */
  public CompletableFuture<Void> run(RestoreDatabase request, RestoreSql sql) {
    return leader.confirmLeadership().thenCompose(_ -> start(request, sql));
  }

  /** Whether a query must wait for a restore. One in a transaction may first end that. */
  public boolean holdsBack(QueryCall call) {
    long sequence = call.route.getSequence();
    return gate.isClosed(sequence)
        && leader.awake(sequence).filter(it -> it.handOver().isInTransaction(call.baton)).isEmpty();
  }

  /** Completes once the restore has ended, and fails if the query's own time ends first. */
  public CompletableFuture<Void> await(QueryCall call) {
    return gate.await(
        call.route.getSequence(),
        Duration.ofMillis(call.patienceMillis).minus(LEAST_TIME),
        "a restore is being written to the database, and takes longer than a query can wait");
  }

  void tick() {
    gate.tick();
  }

  /** The leader's term has ended. */
  public void stop() {
    gate.openAll();
  }

  boolean holds(long sequence) {
    Restore restore = running.isEmpty() ? null : running.get(sequence);
    return restore != null && restore.isHolding();
  }

  public void onCommit(CommitEntry part) {
    Restore restore = running.isEmpty() ? null : running.get(part.layer());
    if (restore != null) {
      restore.onCommit(part);
    }
  }

  private CompletableFuture<Void> start(RestoreDatabase request, RestoreSql sql) {
    long sequence = request.getRoute().getSequence();
    if (running.containsKey(sequence)) {
      throw Code.CONFLICT.because("the database is already being restored");
    }
    long account = request.getGrant().getAccount();
    places.take(Tenant.of(account));
    Restore restore =
        new Restore(context, shards, leader, snapshots, moveGate, gate, windows, request);
    running.put(sequence, restore);
    return restore
        .run(sql)
        .whenComplete((_, _) -> {
          running.remove(sequence);
          places.giveBack(Tenant.of(account));
        });
  }
}
