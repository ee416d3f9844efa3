package dev.flotilla.host.job;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.protobuf.ByteString;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.job.JobCalls;
import dev.flotilla.job.PinnedOutcomes;
import dev.flotilla.job.StoredJobs;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.job.JobRecord;
import dev.flotilla.wire.job.JobRef;
import dev.flotilla.wire.job.JobTarget;
import dev.flotilla.wire.job.JobTargets;
import dev.flotilla.wire.job.KeptQuery;
import dev.flotilla.wire.job.ResultsQuery;
import dev.flotilla.wire.job.TargetState;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Reads a job's outcomes for an answer, and brings the {@link PinnedOutcomes} from their shards.
 */
record OutcomeFetcher(NodeContext context, ShardClient shards) {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int PAGE = 10_000;

  CompletableFuture<JobTargets> page(
      StoredJobs jobs, JobRecord job, ResultsQuery query, Set<Integer> doubted) {
    return context
        .offload(() -> jobs.results(job, query, doubted))
        .thenCompose(page -> complete(job.getRef(), page));
  }

  /** The encoded rows of each database that is done, by its name and in that order. */
  CompletableFuture<Map<String, ByteString>> allRows(StoredJobs jobs, JobRecord job) {
    Map<String, ByteString> rows = new LinkedHashMap<>();
    return addRows(jobs, job, "", rows).thenApply(_ -> rows);
  }

  private CompletableFuture<Void> addRows(
      StoredJobs jobs, JobRecord job, String afterName, Map<String, ByteString> rows) {
    ResultsQuery.Builder query = ResultsQuery.newBuilder().setState(TargetState.DONE);
    return page(jobs, job, query.setLimit(PAGE).setAfterName(afterName).build(), Set.of())
        .thenCompose(page -> {
          page.getTargetsList().forEach(it -> rows.put(it.getName(), it.getRows()));
          return page.getNext().isEmpty()
              ? completedFuture(null)
              : addRows(jobs, job, page.getNext(), rows);
        });
  }

  /** The page, with an outcome in place of each stub. */
  private CompletableFuture<JobTargets> complete(JobRef job, JobTargets page) {
    var fetches =
        page.getTargetsList().stream()
            .filter(JobTarget::hasKept)
            .collect(groupingBy(it -> it.getKept().getShard(), TreeMap::new, toList()))
            .entrySet()
            .stream()
            .map(stubs -> fetch(job, stubs.getKey(), stubs.getValue()))
            .toList();
    return Futures.all(fetches)
        .thenApply(_ -> {
          Map<String, JobTarget> byName = new LinkedHashMap<>();
          Stream.concat(Stream.of(page), fetches.stream().map(CompletableFuture::join))
              .flatMap(it -> it.getTargetsList().stream())
              .forEachOrdered(it -> byName.put(it.getName(), it));
          return page.toBuilder().clearTargets().addAllTargets(byName.values()).build();
        });
  }

  private CompletableFuture<JobTargets> fetch(JobRef job, int shard, List<JobTarget> stubs) {
    KeptQuery query = KeptQuery.newBuilder().setRef(job).setShard(shard).addAllStubs(stubs).build();
    return Futures.unavailableIfLost(shards.read(shard, JobCalls.KEPT, query, TIMEOUT));
  }
}
