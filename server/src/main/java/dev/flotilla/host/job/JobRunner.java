package dev.flotilla.host.job;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.disk.Quarantine;
import dev.flotilla.host.query.Leadership;
import dev.flotilla.host.query.QueryGates;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.EdgeInquiries;
import dev.flotilla.wire.job.JobRef;
import dev.flotilla.wire.job.JobTargets;
import dev.flotilla.wire.job.RunJob;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Runs lots of a job's targets, on the shards that this host leads. Use it on the loop only. */
public final class JobRunner {
  private record Lane(JobRef job, int shard) {}

  private final Loop loop;
  private final Quarantine quarantine;
  private final OutcomeKeeper keeper;
  private final JobQueries queries;
  private final JobPace pace;

  /** A lot that is sent again must not overtake the first, which might then undo its verdicts. */
  private final Set<Lane> busy = new HashSet<>();

  public JobRunner(
      NodeContext context,
      QueryGates gates,
      Quarantine quarantine,
      OutcomeKeeper keeper,
      int cores) {
    this.loop = context.loop();
    this.quarantine = quarantine;
    this.keeper = keeper;
    this.queries = new JobQueries(context, gates);
    this.pace = new JobPace(loop, cores, queries::ofClients);
  }

  /** What speaks for the jobs' requests, when their objects ask if they are still awaited. */
  public EdgeInquiries.Edge sender() {
    return queries;
  }

  /** See {@link dev.flotilla.job.JobCalls#RUN}. */
  public CompletableFuture<JobTargets> run(Leadership leader, RunJob job) {
    Lane lane = new Lane(job.getRef(), job.getShard());
    if (!busy.add(lane)) {
      throw Code.UNAVAILABLE.because("the job's last lot is still running here");
    }
    return new Lot(loop, quarantine, queries, pace, leader, job)
        .run()
        .whenComplete((_, _) -> busy.remove(lane))
        .thenCompose(outcomes -> keeper.keep(leader, job.getRef(), outcomes))
        // A leader that was deposed unawares may lack a mark or a write that its successor has.
        .thenCompose(outcomes -> leader.confirmLeadership().thenApply(_ -> outcomes))
        .thenApply(outcomes -> {
          leader.checkLeading();
          return JobTargets.newBuilder().addAllTargets(outcomes).build();
        });
  }
}
