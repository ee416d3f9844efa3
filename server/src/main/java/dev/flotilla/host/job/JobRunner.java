package dev.flotilla.host.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.disk.Quarantine;
import dev.flotilla.host.leader.LocalLeaders;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.query.QueryGates;
import dev.flotilla.host.services.Services;
import dev.flotilla.job.JobCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.EdgeInquiries;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.job.ChunkRef;
import dev.flotilla.wire.job.JobRef;
import dev.flotilla.wire.job.JobTargets;
import dev.flotilla.wire.job.RunJob;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Runs chunks of a job's targets, on the shards that this host leads. Use it on the loop only.
 *
 * <p>A chunk may arrive at any time, even after a later one has called its targets unchanged. So it
 * first takes its lane, and then has the ledger's leader confirm that it is still awaited. Any
 * later chunk then finds the lane taken, or a later leader, after which this one can commit
 * nothing.
 */
public final class JobRunner {
  private static final Duration CONFIRM_TIMEOUT = Duration.ofSeconds(2);

  private record Lane(JobRef job, int shard) {}

  private final NodeContext context;
  private final ShardClient shards;
  private final Quarantine quarantine;
  private final OutcomeKeeper keeper;
  private final JobQueries queries;
  private final JobPace pace;

  /** A chunk that is sent again must not overtake the first, which might then undo its verdicts. */
  private final Set<Lane> busy = new HashSet<>();

  public JobRunner(Services services, QueryGates gates, OutcomeKeeper keeper, int cores) {
    this.context = services.context();
    this.shards = services.shards();
    this.quarantine = services.quarantine();
    this.keeper = keeper;
    this.queries = new JobQueries(context, gates);
    this.pace = new JobPace(context.loop(), cores, queries::ofClients);
  }

  /** What speaks for the jobs' requests, when their objects ask if they are still awaited. */
  public EdgeInquiries.Edge sender() {
    return queries;
  }

  public void serve(Network network, LocalLeaders<ShardLeader> leaders) {
    network.serve(JobCalls.RUN, (_, job) -> run(leaders.of(job.getShard(), job.getEra()), job));
    network.serve(
        JobCalls.MIGRATIONS,
        (_, query) -> TargetLookup.migrations(leaders.of(query.getShard(), query.getEra()), query));
    network.serve(JobCalls.KEPT, (_, query) -> keeper.read(leaders.of(query.getShard()), query));
  }

  private CompletableFuture<JobTargets> run(ShardLeader leader, RunJob job) {
    Lane lane = new Lane(job.getRef(), job.getShard());
    if (!busy.add(lane)) {
      throw Code.UNAVAILABLE.because("the job's last chunk is still running here");
    }
    return confirm(job)
        .thenCompose(_ -> new JobChunk(context, quarantine, queries, pace, leader, job).run())
        .whenComplete((_, _) -> busy.remove(lane))
        .thenCompose(outcomes -> keeper.keep(leader, job.getRef(), outcomes))
        // A leader that was deposed unawares may lack a migration or a write that its successor
        // has.
        .thenCompose(outcomes -> leader.confirmLeadership().thenApply(_ -> outcomes))
        .thenApply(outcomes -> {
          leader.checkLeading();
          return JobTargets.newBuilder().addAllTargets(outcomes).build();
        });
  }

  private CompletableFuture<?> confirm(RunJob job) {
    if (job.getFailuresToStop() == 0) {
      return completedFuture(null);
    }
    ChunkRef chunk = ChunkRef.newBuilder().setJob(job.getRef()).setChunk(job.getChunk()).build();
    return Futures.unavailableIfLost(
        shards.call(job.getRef().getLedgerShard(), JobCalls.CONFIRM_CHUNK, chunk, CONFIRM_TIMEOUT));
  }
}
