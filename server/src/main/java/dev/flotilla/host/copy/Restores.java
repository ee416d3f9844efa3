package dev.flotilla.host.copy;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.CutOverGate;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.FairShare;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.copy.RestoreDatabase;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The restores that a leader has under way, one for a database at most. */
public final class Restores {
  /** One account may have half of them. */
  private static final int PLACES = 32;

  private final NodeContext context;
  private final ShardClient shards;
  private final ShardLeader leader;
  private final Snapshots snapshots;
  private final CutOverGate gate;

  /** By the sequence number of the database's create. */
  private final Map<Long, Restore> running = new HashMap<>();

  private final FairPool places = new FairPool(PLACES, FairShare.HALF);

  Restores(
      NodeContext context,
      ShardClient shards,
      ShardLeader leader,
      Snapshots snapshots,
      CutOverGate gate) {
    this.context = context;
    this.shards = shards;
    this.leader = leader;
    this.snapshots = snapshots;
    this.gate = gate;
  }

  /** A leader that has been deposed may not know the database, so it is confirmed first. */
  public CompletableFuture<Void> run(RestoreDatabase request) {
    return leader.confirmLeadership().thenCompose(_ -> start(request));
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

  private CompletableFuture<Void> start(RestoreDatabase request) {
    long sequence = request.getRoute().getSequence();
    if (running.containsKey(sequence)) {
      throw Code.CONFLICT.because("the database is already being restored");
    }
    long account = request.getGrant().getAccount();
    if (!places.draw(account, 1)) {
      throw Code.OVERLOADED.because("the account has its share of the restores in this shard");
    }
    Restore restore = new Restore(context, shards, leader, snapshots, gate, request);
    running.put(sequence, restore);
    return restore
        .run()
        .whenComplete((_, _) -> {
          running.remove(sequence);
          places.giveBack(account, 1);
        });
  }
}
