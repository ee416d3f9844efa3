package dev.flotilla.host.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.disk.Quarantine;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.state.MigrationHistory;
import dev.flotilla.job.JobRules;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.protocol.JobVisit;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.job.JobTarget;
import dev.flotilla.wire.job.RenewMigration;
import dev.flotilla.wire.job.RunJob;
import dev.flotilla.wire.job.TargetState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Some of a job's targets on one shard, which its leader visits in order. It belongs to the loop.
 */
final class JobChunk {
  /** No database is started later than this, so that a cancel or a stop soon takes effect. */
  private static final long STARTING_NANOS = Duration.ofMillis(250).toNanos();

  /** A chunk that has waited so long for a place starts none, as its answer might come too late. */
  private static final long WAITING_NANOS = Duration.ofSeconds(5).toNanos();

  private final Loop loop;
  private final Quarantine quarantine;
  private final JobQueries queries;
  private final JobPace pace;
  private final ShardLeader leader;
  private final RunJob job;
  private final JobPipeline pipeline;
  private final List<CompletableFuture<JobTarget>> outcomes = new ArrayList<>();
  private final CompletableFuture<Void> allVisited = new CompletableFuture<>();
  private final long arrivedNanos;
  private @Nullable Long firstNanos;
  private long failures;
  private long rowBytes;

  JobChunk(
      NodeContext context,
      Quarantine quarantine,
      JobQueries queries,
      JobPace pace,
      ShardLeader leader,
      RunJob job) {
    this.loop = context.loop();
    this.quarantine = quarantine;
    this.queries = queries;
    this.pace = pace;
    this.leader = leader;
    this.job = job;
    this.pipeline = new JobPipeline(job.getTerms(), job.getScript());
    this.arrivedNanos = loop.nanoTime();
  }

  /** Gives each target in its new state. */
  CompletableFuture<List<JobTarget>> run() {
    goOn();
    return allVisited
        .thenCompose(_ -> Futures.all(outcomes))
        .thenApply(_ -> outcomes.stream().map(CompletableFuture::join).toList());
  }

  private void goOn() {
    if (outcomes.size() == job.getTargetsCount()) {
      allVisited.complete(null);
    } else {
      pace.enter(job.getRef().getAccount(), this::onPlace);
    }
  }

  private void onPlace(JobPace.Place place) {
    if (mayStart()) {
      var _ = visitNext(target -> start(target, place)).whenComplete((_, _) -> place.leave());
    } else {
      while (outcomes.size() < job.getTargetsCount()) {
        var _ = visitNext(target -> completedFuture(inState(target, TargetState.WAITING)));
      }
      place.leave();
    }
    goOn();
  }

  private boolean mayStart() {
    if (firstNanos == null) {
      firstNanos = loop.nanoTime();
    }
    return failures < job.getFailuresToStop()
        && firstNanos - arrivedNanos < WAITING_NANOS
        && rowBytes < JobPipeline.MAX_ROW_BYTES
        && loop.nanoTime() - firstNanos < STARTING_NANOS;
  }

  private CompletableFuture<JobTarget> visitNext(
      Function<JobTarget, CompletableFuture<JobTarget>> unlessApplied) {
    JobTarget target = job.getTargets(outcomes.size());
    outcomes.add(
        completedFuture(target)
            .thenCompose(_ ->
                isApplied(target.getRoute())
                    ? passOver(target)
                    : unlessForgotten(target, unlessApplied))
            .exceptionally(thrown -> TargetLookup.unreached(target, Failure.of(thrown)))
            .thenApply(this::count));
    return outcomes.getLast();
  }

  private CompletableFuture<JobTarget> passOver(JobTarget target) {
    if (!needsRenewal(target)) {
      return completedFuture(inState(target, TargetState.DONE));
    }
    RenewMigration.Builder renewal =
        RenewMigration.newBuilder()
            .setSequence(target.getRoute().getSequence())
            .setJob(job.getRef().getId())
            .setIncarnation(incarnation());
    return leader
        .propose(DataCommand.newBuilder().setRenewMigration(renewal))
        .thenApply(_ -> doneIfMarked(target));
  }

  /** Otherwise it stays started, and is asked for again. */
  private JobTarget doneIfMarked(JobTarget target) {
    return isApplied(target.getRoute()) && !needsRenewal(target)
        ? inState(target, TargetState.DONE)
        : target;
  }

  private boolean needsRenewal(JobTarget target) {
    return MigrationHistory.needsRenewal(
        TargetLookup.recordOf(leader, target.getRoute()), job.getRef().getId(), incarnation());
  }

  private CompletableFuture<JobTarget> unlessForgotten(
      JobTarget target, Function<JobTarget, CompletableFuture<JobTarget>> visit) {
    if (job.getIsSetBack()
        && MigrationHistory.mayHaveForgotten(
            TargetLookup.recordOf(leader, target.getRoute()),
            job.getIncarnation(),
            job.getEarlierJobsList())) {
      return completedFuture(
          JobPipeline.failed(
              target,
              "MIGRATION_UNKNOWN",
              "the job's record was restored or overridden, and the database has had too many"
                  + " migrations since to tell whether it has had this one"));
    }
    return visit.apply(target);
  }

  private JobTarget count(JobTarget outcome) {
    failures += outcome.getState() == TargetState.FAILED ? 1 : 0;
    rowBytes += outcome.getRows().size();
    return outcome;
  }

  private CompletableFuture<JobTarget> start(JobTarget target, JobPace.Place place) {
    try {
      quarantine.check(target.getRoute().getId());
    } catch (Failure refusal) {
      return completedFuture(JobPipeline.failed(target, refusal));
    }
    long sequence = target.getRoute().getSequence();
    boolean wasAsleep = leader.awake(sequence).isEmpty();
    JobVisit.Commit commit =
        JobRules.isMigration(job.getTerms()) ? JobVisit.Commit.MARKED : JobVisit.Commit.DROPPED;
    JobVisit visit =
        new JobVisit(
            job.getRef().getId(),
            incarnation(),
            commit,
            job.getByOperator(),
            wasAsleep,
            place::leave,
            leader::checkLeading);
    return queries
        .send(job, target.getRoute(), pipeline.requests(), visit)
        .handleAsync(
            (answer, thrown) -> {
              if (wasAsleep) {
                // It would otherwise take the place of a database that clients use.
                leader.awake(sequence).ifPresent(DatabaseObject::sleepIfIdle);
              }
              return thrown == null
                  ? pipeline.outcome(target, answer)
                  : refused(target, Failure.of(thrown));
            },
            loop);
  }

  private long incarnation() {
    return leader.state().summary().getFormat() < MigrationHistory.LASTING_UNDO_LEVEL
        ? 0
        : job.getIncarnation();
  }

  /** Whether the database has had the job. It throws if this shard cannot tell now. */
  private boolean isApplied(Route route) {
    long id = job.getRef().getId();
    if (MigrationHistory.has(TargetLookup.recordOf(leader, route), id, incarnation())) {
      return true;
    }
    if (leader.awake(route.getSequence()).filter(it -> it.mayYetCommitJob(id)).isPresent()) {
      throw Code.UNAVAILABLE.because("an earlier commit may still be in the log");
    }
    return false;
  }

  private JobTarget refused(JobTarget target, Failure failure) {
    if (isApplied(target.getRoute())) {
      return doneIfMarked(target);
    }
    return switch (failure.code()) {
      case BAD_REQUEST, SQLITE_INTERRUPT, BLOCKED, FORBIDDEN, QUOTA_EXCEEDED, TOO_LARGE, INTERNAL ->
          JobPipeline.failed(target, failure);
      default -> target;
    };
  }

  private static JobTarget inState(JobTarget target, TargetState state) {
    return target.toBuilder().setState(state).build();
  }
}
