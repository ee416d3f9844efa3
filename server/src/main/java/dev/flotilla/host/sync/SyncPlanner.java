package dev.flotilla.host.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.host.copy.Snapshots;
import dev.flotilla.host.leader.Grants;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.change.ContentId;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.sync.PlanSync;
import dev.flotilla.wire.sync.SyncPlan;
import java.util.concurrent.CompletableFuture;

/** Tells edges which pages an embedded replica lacks, for one term. It wakes no database. */
public final class SyncPlanner {
  private final ShardLeader leader;
  private final Snapshots snapshots;
  private final WalPlanner wals;

  public SyncPlanner(ShardLeader leader, Snapshots snapshots) {
    this.leader = leader;
    this.snapshots = snapshots;
    this.wals = new WalPlanner(leader);
  }

  public CompletableFuture<SyncPlan> plan(PlanSync request) {
    return leader
        .readLatest(() -> {
          ObjectRecord record = leader.state().records.require(request.getRoute());
          Grants.checkRead(request.getGrant(), record.getDatabase());
          admit(request, record);
          return new SyncSource(leader, snapshots, record);
        })
        .thenCompose(source ->
            switch (request.getReplicaCase()) {
              case CONTENT -> pull(source, request.getContent());
              case NEW_GENERATION -> wals.firstFile(source, request.getNewGeneration());
              case PLACE -> wals.frames(source, request.getPlace());
              case REPLICA_NOT_SET -> completedFuture(source.nothingToSend());
            })
        .thenApply(SyncPlan.Builder::build);
  }

  private void admit(PlanSync request, ObjectRecord record) {
    try {
      leader.admit(record);
    } catch (Failure refusal) {
      boolean mayFollowWrite =
          request.hasPlace()
              && (refusal.code() == Code.RATE_LIMITED || refusal.code() == Code.QUOTA_EXCEEDED)
              && leader
                  .awake(request.getRoute().getSequence())
                  .filter(DatabaseObject::takeOwedSyncCall)
                  .isPresent();
      if (!mayFollowWrite) {
        throw refusal;
      }
    }
  }

  private static CompletableFuture<SyncPlan.Builder> pull(SyncSource source, ContentId content) {
    return content.equals(source.latest())
        ? completedFuture(source.nothingToSend())
        : source.toLatest(content).thenApply(source::plan);
  }
}
