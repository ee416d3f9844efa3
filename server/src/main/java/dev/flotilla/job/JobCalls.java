package dev.flotilla.job;

import com.google.protobuf.Empty;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.job.ChunkRef;
import dev.flotilla.wire.job.JobList;
import dev.flotilla.wire.job.JobRecord;
import dev.flotilla.wire.job.JobRef;
import dev.flotilla.wire.job.JobTargets;
import dev.flotilla.wire.job.KeptQuery;
import dev.flotilla.wire.job.MigrationsQuery;
import dev.flotilla.wire.job.NewJob;
import dev.flotilla.wire.job.ReduceBill;
import dev.flotilla.wire.job.ReduceQuery;
import dev.flotilla.wire.job.ResultsQuery;
import dev.flotilla.wire.job.RunJob;

/** The calls about jobs. The leader of the account's ledger shard serves all that name no other. */
public final class JobCalls {
  public static final Method<NewJob, JobRecord> CREATE =
      new Method<>(800, "job.create", Lane.REQUEST, NewJob.parser(), JobRecord.parser());

  /** The account's jobs, newest first. It ignores the id. */
  public static final Method<JobRef, JobList> LIST =
      new Method<>(801, "job.list", Lane.REQUEST, JobRef.parser(), JobList.parser());

  public static final Method<JobRef, JobRecord> GET =
      new Method<>(802, "job.get", Lane.REQUEST, JobRef.parser(), JobRecord.parser());

  public static final Method<ResultsQuery, JobTargets> RESULTS =
      new Method<>(803, "job.results", Lane.BULK, ResultsQuery.parser(), JobTargets.parser());

  public static final Method<JobRef, JobRecord> CANCEL =
      new Method<>(804, "job.cancel", Lane.REQUEST, JobRef.parser(), JobRecord.parser());

  public static final Method<JobRef, JobRecord> RETRY =
      new Method<>(805, "job.retry", Lane.REQUEST, JobRef.parser(), JobRecord.parser());

  public static final Method<ReduceQuery, StmtResult> REDUCE =
      new Method<>(806, "job.reduce", Lane.BULK, ReduceQuery.parser(), StmtResult.parser());

  /**
   * To a data shard. It can be repeated. Each target comes back in its new state: {@code WAITING}
   * if it was not reached and is unchanged, and {@code STARTED} if it must be asked for again, at
   * the route that it now has.
   */
  public static final Method<RunJob, JobTargets> RUN =
      new Method<>(807, "job.run", Lane.BULK, RunJob.parser(), JobTargets.parser());

  /** To a data shard, for the outcomes that some stubs stand for. See {@link PinnedOutcomes}. */
  public static final Method<KeptQuery, JobTargets> KEPT =
      new Method<>(808, "job.kept", Lane.BULK, KeptQuery.parser(), JobTargets.parser());

  /**
   * To a data shard, with targets that are done. One that never had the job comes back {@code
   * FAILED}, and one that must be asked for again {@code STARTED}.
   */
  public static final Method<MigrationsQuery, JobTargets> MIGRATIONS =
      new Method<>(809, "job.marks", Lane.BULK, MigrationsQuery.parser(), JobTargets.parser());

  /**
   * From a data shard that is about to run a chunk. It fails unless the job's driver still leads,
   * and still waits for that chunk's answer.
   */
  public static final Method<ChunkRef, Empty> CONFIRM_CHUNK =
      new Method<>(1800, "job.confirm_chunk", Lane.REQUEST, ChunkRef.parser(), Empty.parser());

  /** To a data shard, since only those count usage. It must not be repeated. */
  public static final Method<ReduceBill, Empty> BILL =
      new Method<>(1801, "job.bill", Lane.REQUEST, ReduceBill.parser(), Empty.parser());

  /** A retry that no suspension holds up. */
  public static final Method<JobRef, JobRecord> OPERATORS_RETRY =
      new Method<>(1802, "job.operators_retry", Lane.REQUEST, JobRef.parser(), JobRecord.parser());

  private JobCalls() {}
}
