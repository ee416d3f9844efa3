package dev.flotilla.host.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.disk.Quarantine;
import dev.flotilla.host.query.Leadership;
import dev.flotilla.host.query.QueryGates;
import dev.flotilla.host.state.JobMarks;
import dev.flotilla.job.JobKeys;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.EdgeInquiries;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.job.JobRef;
import dev.flotilla.wire.job.JobTarget;
import dev.flotilla.wire.job.JobTargets;
import dev.flotilla.wire.job.RunJob;
import dev.flotilla.wire.job.TargetState;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs lots of a job's targets, on the shards that this host leads. Use it on the loop only. */
public final class JobRunner {
  /** A lot starts no database later than this, so that a cancel or a stop soon takes effect. */
  private static final long STARTING_NANOS = Duration.ofMillis(250).toNanos();

  /** A lot that has waited so long for a place starts none, as its answer might come too late. */
  private static final long WAITING_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long LOT_ROW_BYTES = 512 << 10;

  private record Lane(JobRef job, int shard) {}

  private final Loop loop;
  private final Quarantine quarantine;
  private final JobQueries queries;
  private final JobPace pace;

  /** A lot that is sent again must not overtake the first, which might then undo its verdicts. */
  private final Set<Lane> busy = new HashSet<>();

  public JobRunner(NodeContext context, QueryGates gates, Quarantine quarantine) {
    this.loop = context.loop();
    this.quarantine = quarantine;
    this.queries = new JobQueries(context, gates);
    this.pace = new JobPace(loop, queries::ofClients);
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
    Lot lot = new Lot(leader, job);
    var outcomes = job.getTargetsList().stream().map(lot::inTurn).toList();
    return Futures.all(outcomes)
        .whenComplete((_, _) -> busy.remove(lane))
        // A leader that was deposed unawares may lack a mark that its successor has.
        .thenCompose(_ -> leader.confirmLeadership())
        .thenApply(_ -> {
          leader.checkLeading();
          return JobTargets.newBuilder()
              .addAllTargets(outcomes.stream().map(CompletableFuture::join).toList())
              .build();
        });
  }

  private final class Lot {
    private final Leadership leader;
    private final RunJob job;
    private final JobPipeline pipeline;
    private final long arrivedNanos = loop.nanoTime();
    private @Nullable Long firstNanos;
    private long failures;
    private long rowBytes;

    Lot(Leadership leader, RunJob job) {
      this.leader = leader;
      this.job = job;
      this.pipeline = new JobPipeline(job.getTerms(), job.getScript());
    }

    CompletableFuture<JobTarget> inTurn(JobTarget target) {
      long account = job.getRef().getAccount();
      return pace.enter(account)
          .thenCompose(_ -> visit(target))
          .exceptionally(thrown -> unreached(target, Failure.of(thrown)))
          .thenApply(this::count)
          .whenComplete((_, _) -> pace.leave(account));
    }

    private JobTarget count(JobTarget outcome) {
      failures += outcome.getState() == TargetState.FAILED ? 1 : 0;
      rowBytes += outcome.getRows().size();
      return outcome;
    }

    private CompletableFuture<JobTarget> visit(JobTarget target) {
      if (isApplied(target.getRoute())) {
        return completedFuture(inState(target, TargetState.DONE));
      }
      if (!mayStart()) {
        return completedFuture(inState(target, TargetState.WAITING));
      }
      try {
        quarantine.check(target.getRoute().getId());
      } catch (Failure refusal) {
        return completedFuture(failed(target, refusal));
      }
      long sequence = target.getRoute().getSequence();
      boolean wasAsleep = leader.awake(sequence).isEmpty();
      return queries
          .send(job, target.getRoute(), pipeline.requests())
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

    private boolean mayStart() {
      if (firstNanos == null) {
        firstNanos = loop.nanoTime();
      }
      return failures < job.getFailuresToStop()
          && firstNanos - arrivedNanos < WAITING_NANOS
          && rowBytes < LOT_ROW_BYTES
          && loop.nanoTime() - firstNanos < STARTING_NANOS;
    }

    /** Whether the database has had the job. It throws if this shard cannot tell now. */
    private boolean isApplied(Route route) {
      leader.checkLeading();
      if (leader.isBehind(route.getSequence())) {
        var _ = leader.catchUp();
        throw Code.UNAVAILABLE.because("the database has not reached its shard");
      }
      if (JobMarks.has(leader.state().records.require(route), job.getRef().getId())) {
        return true;
      }
      String key = JobKeys.ofCommit(job.getRef().getId());
      if (leader
          .awake(route.getSequence())
          .flatMap(object -> object.repeats().replyTo(it -> it.idempotencyKey.equals(key)))
          .isPresent()) {
        throw Code.UNAVAILABLE.because("an earlier commit may still be in the log");
      }
      return false;
    }

    private JobTarget refused(JobTarget target, Failure failure) {
      if (isApplied(target.getRoute())) {
        return inState(target, TargetState.DONE);
      }
      return switch (failure.code()) {
        case BAD_REQUEST, BLOCKED, FORBIDDEN, QUOTA_EXCEEDED, TOO_LARGE, INTERNAL ->
            failed(target, failure);
        default -> target;
      };
    }
  }

  private static JobTarget unreached(JobTarget target, Failure failure) {
    if (failure.code() == Code.MOVED) {
      return target.toBuilder().setRoute(Forwarding.follow(target.getRoute(), failure)).build();
    }
    if (failure.code() == Code.NOT_FOUND) {
      return Forwarding.mayBeElsewhere(failure)
          ? target.toBuilder().setAskCatalog(true).build()
          : JobPipeline.deleted(target);
    }
    return Forwarding.isLost(failure) ? failed(target, failure) : target;
  }

  private static JobTarget failed(JobTarget target, Failure failure) {
    return JobPipeline.failed(target, failure.code().forClients().name(), failure.getMessage());
  }

  private static JobTarget inState(JobTarget target, TargetState state) {
    return target.toBuilder().setState(state).build();
  }
}
