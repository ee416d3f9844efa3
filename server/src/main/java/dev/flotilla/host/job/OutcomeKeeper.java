package dev.flotilla.host.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.job.JobCalls;
import dev.flotilla.job.PinnedOutcomes;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.job.JobRef;
import dev.flotilla.wire.job.JobTarget;
import dev.flotilla.wire.job.JobTargets;
import dev.flotilla.wire.job.KeptQuery;
import dev.flotilla.wire.job.PinnedChunk;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Stores, serves and drops {@link PinnedOutcomes}, on the data shards that this host leads. */
public final class OutcomeKeeper {
  private static final int SWEEP_SECONDS = 30;
  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(5);

  private final NodeContext context;
  private final ShardClient shards;

  public OutcomeKeeper(NodeContext context, ShardClient shards) {
    this.context = context;
    this.shards = shards;
  }

  /** Stores what must stay in this region, and gives the outcomes with stubs in its place. */
  CompletableFuture<List<JobTarget>> keep(
      ShardLeader leader, JobRef job, List<JobTarget> outcomes) {
    List<JobTarget> staying = outcomes.stream().filter(PinnedOutcomes::mustStay).toList();
    if (staying.isEmpty()) {
      return completedFuture(outcomes);
    }
    // With a number of its own, a chunk that runs again replaces nothing that a stub points to.
    long chunk = context.random().nextLong();
    PinnedOutcomes kept = leader.state().pinnedOutcomes;
    PinnedChunk empty = PinnedChunk.newBuilder().setRef(job).setChunk(chunk).build();
    return OutcomeEntries.log(
            staying,
            some ->
                leader.propose(
                    DataCommand.newBuilder()
                        .setKeepOutcomes(empty.toBuilder().addAllOutcomes(some))))
        .thenApply(_ ->
            outcomes.stream()
                .map(it -> PinnedOutcomes.mustStay(it) ? kept.stub(it, chunk) : it)
                .toList());
  }

  /** See {@link JobCalls#KEPT}. */
  CompletableFuture<JobTargets> read(ShardLeader leader, KeptQuery query) {
    return leader
        .readLatest(() -> leader.state().pinnedOutcomes)
        .thenCompose(kept ->
            context.offload(() -> {
              JobTargets.Builder found = JobTargets.newBuilder();
              query.getStubsList().forEach(it -> found.addTargets(kept.find(query.getRef(), it)));
              return found.build();
            }));
  }

  /** Drops the outcomes of jobs that their ledgers have dropped. Call it about once a second. */
  public void tick(ShardLeader leader) {
    long second = Duration.ofNanos(context.loop().nanoTime()).toSeconds();
    if ((second + leader.shard()) % SWEEP_SECONDS != 0) {
      return;
    }
    for (JobRef job : leader.state().pinnedOutcomes.jobs()) {
      Futures.on(
          context.loop(),
          shards.read(job.getLedgerShard(), JobCalls.GET, job, ASK_TIMEOUT),
          _ -> {},
          failure -> {
            if (failure.code() == Code.NOT_FOUND) {
              leader.propose(DataCommand.newBuilder().setDropOutcomes(job));
            }
          });
    }
  }
}
