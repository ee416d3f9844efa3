package dev.flotilla.host.copy;

import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.CommitObserver;
import dev.flotilla.host.leader.LocalLeaders;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.limits.FairShare;
import dev.flotilla.limits.Places;
import dev.flotilla.limits.Tenant;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Window;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.copy.RestoreDatabase;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The restores that a leader has under way, one for a database at most. */
public final class Restores implements CommitObserver {
  /** One account may have half of them. */
  private static final int PLACES = 32;

  private final NodeContext context;
  private final ShardClient shards;
  private final ShardLeader leader;
  private final Window.Budget windows;
  private final Snapshots snapshots;

  /** By the sequence number of the database's create. */
  private final Map<Long, Restore> running = new HashMap<>();

  private final Places places =
      new Places(PLACES, FairShare.HALF, "the account has its share of the restores in this shard");

  public Restores(
      NodeContext context, ShardClient shards, ShardLeader leader, Snapshots snapshots) {
    this.context = context;
    this.shards = shards;
    this.leader = leader;
    this.windows = new Window.Budget(context.loop(), /* leastParts= */ 1);
    this.snapshots = snapshots;
  }

  public static void serve(Network network, LocalLeaders<Restores> restores, RestoreSql sql) {
    network.serve(
        CopyCalls.RESTORE,
        (_, request) -> restores.afterCutOver(request.getRoute(), it -> it.run(request, sql)));
  }

  /** A leader that has been deposed may not know the database, so it is confirmed first. */
  private CompletableFuture<Empty> run(RestoreDatabase request, RestoreSql sql) {
    return leader
        .confirmLeadership()
        .thenCompose(_ -> start(request, sql))
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  @Override
  public void onCommit(long account, CommitEntry part) {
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
    Restore restore = new Restore(context, shards, leader, snapshots, windows, request);
    running.put(sequence, restore);
    return restore
        .run(sql)
        .whenComplete((_, _) -> {
          running.remove(sequence);
          places.giveBack(Tenant.of(account));
        });
  }
}
