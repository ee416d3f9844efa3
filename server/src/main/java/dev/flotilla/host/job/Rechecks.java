package dev.flotilla.host.job;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Shards;
import dev.flotilla.job.JobCalls;
import dev.flotilla.job.JobRules;
import dev.flotilla.job.StoredJobs;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.job.JobCommand;
import dev.flotilla.wire.job.JobRecord;
import dev.flotilla.wire.job.JobRef;
import dev.flotilla.wire.job.JobStatus;
import dev.flotilla.wire.job.JobTarget;
import dev.flotilla.wire.job.Marked;
import dev.flotilla.wire.job.MigrationsQuery;
import dev.flotilla.wire.job.TargetState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Asks again for the databases that a migration calls done, once an override or a restore may have
 * cost their shard that commit. One that lacks it becomes failed. The script does not run again
 * unasked, since only the owner knows the order in which several lost migrations are due.
 */
final class Rechecks {
  private static final int CHUNK = 1_000;
  private static final int MAX_MOVES = 8;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** How long a caller waits for news of eras, and then for the checks. */
  private static final Duration PATIENCE = Duration.ofMillis(500);

  private record Check(JobRef job, long incarnation, int shard) {}

  private final NodeContext context;
  private final ShardClient shards;
  private final JobCatalog catalog;
  private final Map<Check, CompletableFuture<?>> running = new HashMap<>();

  Rechecks(NodeContext context, ShardClient shards, JobCatalog catalog) {
    this.context = context;
    this.shards = shards;
    this.catalog = catalog;
  }

  /** Starts the checks that these jobs need, and waits for a moment. It never fails. */
  CompletableFuture<Void> start(JobLog log, List<JobRecord> jobs) {
    List<CompletableFuture<?>> checks = new ArrayList<>();
    for (JobRecord job : jobs) {
      doubted(job)
          .forEach(shard ->
              checks.add(join(log, new Check(job.getRef(), JobRules.incarnationOf(job), shard))));
    }
    return briefly(Futures.all(checks));
  }

  /** The same, after asking for the shards' latest eras. */
  CompletableFuture<Void> update(JobLog log, List<JobRecord> jobs) {
    boolean claimsNoEnd =
        jobs.stream()
            .allMatch(it -> it.getStatus() == JobStatus.RUNNING || it.getMarkedCount() == 0);
    return claimsNoEnd
        ? start(log, jobs)
        : briefly(shards.directory().catchUp()).thenCompose(_ -> start(log, jobs));
  }

  private CompletableFuture<Void> briefly(CompletableFuture<Void> step) {
    return Futures.within(context.loop(), PATIENCE, step, () -> Code.UNAVAILABLE.because("late"))
        .exceptionally(_ -> null);
  }

  /**
   * A number that rises whenever any data shard loses entries. A database may have moved to that
   * shard since its migration, and been restored as it was before.
   */
  static long losses(ShardClient shards) {
    return shards.directory().known().stream()
        .filter(it -> !Shards.isLedger(it.getShard()))
        .mapToLong(Shards::wholeSinceEra)
        .sum();
  }

  /** The shards whose commits of the job may have been lost. */
  Set<Integer> doubted(JobRecord job) {
    Set<Integer> doubted = new TreeSet<>();
    long losses = losses(shards);
    for (Placement shard : shards.directory().known()) {
      Marked marked = job.getMarkedMap().get(shard.getShard());
      if (marked != null
          && (marked.getEra() < Shards.lastLossEra(shard) || marked.getLosses() < losses)) {
        doubted.add(shard.getShard());
      }
    }
    return doubted;
  }

  /** The job as its owner is to see it. Databases that await their check are under way. */
  JobRecord shown(JobRecord job) {
    long unsure = doubted(job).stream().mapToLong(it -> job.getMarkedOrThrow(it).getCount()).sum();
    return unsure == 0
        ? job
        : job.toBuilder()
            .setStatus(JobStatus.RUNNING)
            .setDone(job.getDone() - unsure)
            .setStarted(job.getStarted() + unsure)
            .build();
  }

  private CompletableFuture<?> join(JobLog log, Check check) {
    running.values().removeIf(CompletableFuture::isDone);
    return running.computeIfAbsent(check, _ -> run(log, check));
  }

  /** If it fails, the next call about the job starts it again. */
  private CompletableFuture<?> run(JobLog log, Check check) {
    JobCommand.Builder end = JobCommand.newBuilder();
    Marked.Builder found = end.getCheckedBuilder().setShard(check.shard).getFoundBuilder();
    found.setEra(shards.directory().era(check.shard)).setLosses(losses(shards));
    return context
        .offload(() -> doneOn(log.jobs(), check))
        .thenCompose(done -> {
          Iterator<List<JobTarget>> chunks = Lists.partition(done, CHUNK).iterator();
          found.setCount(done.size());
          return Futures.whileTrue(
              chunks::hasNext,
              () ->
                  lostOf(query(log.jobs(), check), chunks.next(), MAX_MOVES)
                      .thenComposeAsync(
                          lost -> {
                            found.setCount(found.getCount() - lost.size());
                            var targets =
                                JobCommand.Lose.newBuilder()
                                    .setShard(check.shard)
                                    .addAllTargets(lost);
                            return append(log, check, JobCommand.newBuilder().setLose(targets));
                          },
                          context.loop()));
        })
        .thenComposeAsync(_ -> append(log, check, end), context.loop());
  }

  /** The job may have been dropped meanwhile, and made again with other targets. */
  private static CompletableFuture<Void> append(
      JobLog log, Check check, JobCommand.Builder finding) {
    if (JobRules.incarnationOf(log.jobs().require(check.job)) != check.incarnation) {
      throw Code.NOT_FOUND.because("the job that was checked is gone");
    }
    return log.append(check.job, finding);
  }

  private static List<JobTarget> doneOn(StoredJobs jobs, Check check) {
    List<JobTarget> done = new ArrayList<>();
    jobs.visit(
        jobs.require(check.job),
        "",
        target -> {
          if (target.getState() == TargetState.DONE
              && target.getRoute().getShard() == check.shard) {
            done.add(target);
          }
          return true;
        });
    return done;
  }

  private static MigrationsQuery query(StoredJobs jobs, Check check) {
    JobRef ref = check.job;
    MigrationsQuery.Builder query =
        MigrationsQuery.newBuilder().setRef(ref).setIncarnation(check.incarnation);
    jobs.ofAccount(ref.getAccount()).stream()
        .takeWhile(it -> it.getRef().getId() != ref.getId())
        .forEach(it -> query.addLaterJobs(it.getRef().getId()));
    return query.build();
  }

  /** Follows the databases that have moved since. */
  private CompletableFuture<List<JobTarget>> lostOf(
      MigrationsQuery query, List<JobTarget> targets, int movesLeft) {
    if (targets.isEmpty()) {
      return completedFuture(List.of());
    }
    if (movesLeft < 0) {
      return failedFuture(Code.UNAVAILABLE.because("a database of the job is out of reach"));
    }
    var asked =
        Multimaps.index(targets, it -> it.getRoute().getShard()).asMap().entrySet().stream()
            .map(it -> ask(query, it.getKey(), it.getValue()))
            .toList();
    return Futures.all(asked)
        .thenCompose(_ -> {
          var byState =
              Multimaps.index(
                  asked.stream().flatMap(it -> it.join().stream()).toList(), JobTarget::getState);
          return lostOf(query, byState.get(TargetState.STARTED), movesLeft - 1)
              .thenApply(more ->
                  Stream.concat(byState.get(TargetState.FAILED).stream(), more.stream()).toList());
        });
  }

  private CompletableFuture<List<JobTarget>> ask(
      MigrationsQuery query, int shard, Collection<JobTarget> targets) {
    MigrationsQuery.Builder asked = query.toBuilder().setShard(shard).addAllTargets(targets);
    return shards
        .read(
            shard,
            JobCalls.MIGRATIONS,
            asked.setEra(shards.directory().era(shard)).build(),
            TIMEOUT)
        .thenCompose(
            answer -> catalog.locate(query.getRef().getAccount(), answer.getTargetsList()));
  }
}
