package dev.flotilla.host.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.copy.RestoreSql;
import dev.flotilla.host.copy.Snapshots;
import dev.flotilla.host.leader.Grants;
import dev.flotilla.host.leader.LocalLeaders;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.usage.Billing;
import dev.flotilla.limits.guard.MemoryGuard;
import dev.flotilla.object.AwakeDatabases;
import dev.flotilla.protocol.SyncCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.sync.PlanSync;
import dev.flotilla.wire.sync.SyncPlan;
import java.util.concurrent.CompletableFuture;

/** Tells edges which pages an embedded replica lacks, for one term. It wakes no database. */
public final class SyncPlanner {
  private final NodeContext context;
  private final ShardLeader leader;
  private final SyncsAfterStatements afterStatements;
  private final Snapshots snapshots;
  private final Billing billing;
  private final MemoryGuard memoryGuard;
  private final RestoreSql sql;
  private final Chases chases = new Chases();

  public SyncPlanner(
      NodeContext context,
      ShardLeader leader,
      Snapshots snapshots,
      Billing billing,
      AwakeDatabases awake) {
    this.sql = new RestoreSql(context, awake.workers, awake.library);
    this.leader = leader;
    this.afterStatements = new SyncsAfterStatements(context.loop(), leader);
    this.snapshots = snapshots;
    this.billing = billing;
    this.memoryGuard = context.memoryGuard();
    this.context = context;
  }

  public static void serve(Network network, LocalLeaders<SyncPlanner> planners) {
    network.serve(
        SyncCalls.PLAN,
        (_, asked) ->
            planners.afterCutOver(asked.getRoute(), asked.getEra(), it -> it.plan(asked)));
  }

  private CompletableFuture<SyncPlan> plan(PlanSync request) {
    return leader
        .readLatest(() -> {
          ObjectRecord record = leader.state().records.require(request.getRoute());
          Grants.checkRead(request.getGrant(), record.getDatabase());
          SyncSource source = new SyncSource(memoryGuard, leader, snapshots, record);
          admit(request, record, source);
          return source;
        })
        .thenCompose(source ->
            switch (request.getReplicaCase()) {
              case CONTENT -> new PullPlanner(source, request, sql).plan();
              case NEW_GENERATION -> wal(source).firstFile(request.getNewGeneration());
              case PLACE -> wal(source).frames(request.getPlace());
              case REPLICA_NOT_SET -> completedFuture(source.nothingToSend());
            })
        .thenApply(SyncPlan.Builder::build);
  }

  private WalPlanner wal(SyncSource source) {
    return new WalPlanner(context, leader, chases, source);
  }

  private void admit(PlanSync request, ObjectRecord record, SyncSource source) {
    try {
      billing.admit(record);
    } catch (Failure refusal) {
      boolean mayFollowStatement =
          request.hasPlace()
              && (refusal.code() == Code.RATE_LIMITED || refusal.code() == Code.QUOTA_EXCEEDED)
              && afterStatements.admit(record, source, request.getPlace());
      if (!mayFollowStatement) {
        throw refusal;
      }
    }
  }
}
