package dev.flotilla.host.job;

import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.state.MigrationHistory;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.job.JobTarget;
import dev.flotilla.wire.job.JobTargets;
import dev.flotilla.wire.job.MigrationsQuery;
import dev.flotilla.wire.job.TargetState;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What a data shard's leader can say of a job's target without running anything. */
final class TargetLookup {
  private TargetLookup() {}

  /** See {@link dev.flotilla.job.JobCalls#MIGRATIONS}. */
  static CompletableFuture<JobTargets> migrations(ShardLeader leader, MigrationsQuery query) {
    Set<Long> later = Set.copyOf(query.getLaterJobsList());
    return leader.readLatest(() -> {
      JobTargets.Builder answer = JobTargets.newBuilder();
      for (JobTarget target : query.getTargetsList()) {
        answer.addTargets(recheck(leader, target, query, later));
      }
      return answer.build();
    });
  }

  private static JobTarget recheck(
      ShardLeader leader, JobTarget target, MigrationsQuery query, Set<Long> later) {
    try {
      return MigrationHistory.hasEverHad(
              recordOf(leader, target.getRoute()),
              query.getRef().getId(),
              query.getIncarnation(),
              later)
          ? target.toBuilder().setState(TargetState.DONE).build()
          : JobPipeline.failed(
              target,
              "MIGRATION_LOST",
              "the migration was lost when the database's shard was restored or overridden; retry"
                  + " the job");
    } catch (Failure failure) {
      return unreached(target.toBuilder().setState(TargetState.STARTED).build(), failure);
    }
  }

  /** This method throws if this shard cannot tell now, or no longer has the database. */
  static ObjectRecord recordOf(ShardLeader leader, Route route) {
    leader.checkLeading();
    if (leader.objects().isBehind(route.getSequence())) {
      var _ = leader.objects().catchUp();
      throw Code.NOT_FOUND.because("the database has not reached its shard, and may never");
    }
    return leader.state().records.require(route);
  }

  /** A started target, in the state that a failure to reach it gives it. */
  static JobTarget unreached(JobTarget target, Failure failure) {
    if (failure.code() == Code.MOVED) {
      return target.toBuilder()
          .setRoute(Forwarding.follow(target.getRoute(), failure))
          .setMoved(true)
          .build();
    }
    if (failure.code() == Code.NOT_FOUND) {
      // A restored ledger can have a route that neither the catalog nor any shard has heard of.
      return target.toBuilder().setAskCatalog(true).build();
    }
    return Forwarding.isLost(failure) ? JobPipeline.failed(target, failure) : target;
  }
}
