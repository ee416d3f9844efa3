package dev.flotilla.job;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.job.JobRecord;
import dev.flotilla.wire.job.JobRecordOrBuilder;
import dev.flotilla.wire.job.JobStatus;
import dev.flotilla.wire.job.JobTarget;
import dev.flotilla.wire.job.JobTerms;
import dev.flotilla.wire.job.TargetState;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a job may do next, and which jobs an account may have. Replicas apply entries by these
 * rules, so a change of one needs a new format.
 */
public final class JobRules {
  /**
   * A migration can run only while it is among so many of its account's latest. While that holds,
   * fewer than twice as many others can run, which bounds the migration records that a database
   * must keep.
   */
  public static final int LIVE_MIGRATIONS = 16;

  static final int MAX_RUNNING = 8;
  static final int KEPT_JOBS = 100;
  public static final long MAX_ROW_BYTES = 32 << 20;
  static final long KEPT_ROW_BYTES = 256 << 20;

  private static final long INCARNATIONS_OF_NUMBER = 1 << 24;

  private JobRules() {}

  /** Whether the job commits to its databases. */
  public static boolean isMigration(JobTerms terms) {
    return !terms.getReadOnly() && !terms.getDryRun();
  }

  /**
   * Tells apart the jobs that have had one id, since a keyed migration whose record is gone is made
   * again under it. A later job's is higher, unless the ledger has lost the earlier one.
   */
  public static long incarnationOf(JobRecord job) {
    // A ledger that has lost entries gives numbers out again, so the time has a part in it.
    return job.getNumber() * INCARNATIONS_OF_NUMBER
        + job.getCreatedAtMillis() % INCARNATIONS_OF_NUMBER;
  }

  /** Whether the job has work for a driver. A cancelled one may still have to learn outcomes. */
  public static boolean isUnderWay(JobRecordOrBuilder job) {
    return job.getStatus() == JobStatus.RUNNING || job.getStarted() > 0;
  }

  /** How many more failures stop the job. It is 0 once no more targets may be run. */
  public static long failuresToStop(JobRecordOrBuilder job) {
    if (job.getStatus() != JobStatus.RUNNING || job.getRowBytes() > MAX_ROW_BYTES) {
      return 0;
    }
    JobTerms terms = job.getTerms();
    long allowed = terms.hasMaxFailures() ? terms.getMaxFailures() : job.getTotal();
    long bearable = canariesLeft(job) > 0 ? 0 : Math.min(allowed, job.getTotal());
    return Math.max(0, bearable + 1 - job.getFailed());
  }

  /**
   * How many more targets may be started now. The room grows with each one that does not fail, so a
   * script that fails everywhere stops right at its limit, and a sound one soon runs at full speed.
   */
  public static long room(JobRecord job) {
    long toStop = failuresToStop(job);
    if (toStop == 0) {
      return 0;
    }
    long canaries = canariesLeft(job);
    return (canaries > 0 ? canaries : toStop + job.getDone() + job.getSkipped()) - job.getStarted();
  }

  private static long canariesLeft(JobRecordOrBuilder job) {
    return job.getTerms().getCanary() - (job.getDone() - job.getDoneBeforeRound());
  }

  /** A job ends only once every started target has its outcome, so its counts are then final. */
  static JobStatus statusOf(JobRecordOrBuilder job) {
    if (job.getStatus() != JobStatus.RUNNING || job.getStarted() > 0) {
      return job.getStatus();
    }
    if (failuresToStop(job) == 0) {
      return JobStatus.STOPPED;
    }
    long settled = job.getDone() + job.getFailed() + job.getSkipped();
    return settled == job.getTotal() ? JobStatus.FINISHED : JobStatus.RUNNING;
  }

  /** A retry makes the job's failed targets wait again, without rewriting each. */
  static JobTarget inRoundOf(JobRecordOrBuilder job, JobTarget target) {
    boolean isRetried =
        target.getState() == TargetState.FAILED && target.getRound() < job.getRound();
    return isRetried
        ? target.toBuilder().setState(TargetState.WAITING).clearError().clearKept().build()
        : target;
  }

  /** Why the account, whose jobs are given newest first, may not have a new one. */
  public static Optional<Failure> refusalOfNew(JobTerms terms, List<JobRecord> jobs) {
    Stream<JobRecord> displaced = jobs.stream().skip(KEPT_JOBS - 1L);
    if (isMigration(terms)) {
      displaced = Stream.concat(displaced, migrations(jobs).skip(LIVE_MIGRATIONS - 1L));
    }
    return displaced
        .filter(job -> job.getStatus() == JobStatus.RUNNING)
        .findFirst()
        .map(job ->
            Code.CONFLICT.because(
                "too many jobs have followed job %s, which still runs; wait for it, or cancel it"
                    .formatted(JobKeys.text(job.getRef().getId()))))
        .or(() -> refusalToRun(jobs));
  }

  /** Why one of these jobs may not be retried. */
  public static Optional<Failure> refusalOfRetry(JobRecord job, List<JobRecord> jobs) {
    if (isUnderWay(job)) {
      return Optional.of(Code.CONFLICT.because("the job is still running on some databases"));
    }
    long later = migrations(jobs).filter(it -> it.getNumber() > job.getNumber()).count();
    if (isMigration(job.getTerms()) && later >= LIVE_MIGRATIONS) {
      return Optional.of(
          Code.CONFLICT.because(
              "only the latest %s migrations can be retried".formatted(LIVE_MIGRATIONS)));
    }
    return refusalToRun(jobs);
  }

  private static Optional<Failure> refusalToRun(List<JobRecord> jobs) {
    return jobs.stream().filter(it -> it.getStatus() == JobStatus.RUNNING).count() < MAX_RUNNING
        ? Optional.empty()
        : Optional.of(
            Code.OVERLOADED.because(
                "an organization may run at most %s jobs at once".formatted(MAX_RUNNING)));
  }

  private static Stream<JobRecord> migrations(List<JobRecord> jobs) {
    return jobs.stream().filter(it -> isMigration(it.getTerms()));
  }
}
