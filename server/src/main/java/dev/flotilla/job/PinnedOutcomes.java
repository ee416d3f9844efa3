package dev.flotilla.job;

import static dev.flotilla.storage.Space.STATE;
import static java.util.Objects.requireNonNullElse;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.View;
import dev.flotilla.wire.job.JobRef;
import dev.flotilla.wire.job.JobTarget;
import dev.flotilla.wire.job.PinnedChunk;
import java.util.List;

/**
 * The rows and the errors of pinned databases. The data shard that ran the job keeps them, since
 * the ledger shard may lie in another region. After the shard's number and a {@code J}, the keys
 * are:
 *
 * <pre>
 * r account id            the JobRef of a job that has outcomes here
 * o account id chunk name   JobTarget
 * </pre>
 */
public final class PinnedOutcomes {
  private static final char REF = 'r';
  private static final char OUTCOME = 'o';

  private final View store;
  private final int shard;

  /** The last look found no job, and none has come since. For the loop. */
  private boolean isEmpty;

  public PinnedOutcomes(View store, int shard) {
    this.store = store;
    this.shard = shard;
  }

  /** Whether the outcome may show data that must not leave its region. */
  public static boolean mustStay(JobTarget outcome) {
    return outcome.getPinned() && (outcome.hasError() || !outcome.getRows().isEmpty());
  }

  /** What the ledger keeps in place of an outcome that is stored here. */
  public JobTarget stub(JobTarget outcome, long chunk) {
    JobTarget.Builder stub = outcome.toBuilder().clearRows();
    stub.getKeptBuilder().setShard(shard).setChunk(chunk).setRowBytes(outcome.getRows().size());
    if (outcome.hasError()) {
      stub.getErrorBuilder().setMessage("the shard that kept this error's text has lost it");
    }
    return stub.build();
  }

  public void keep(PinnedChunk chunk, Batch batch) {
    isEmpty = false;
    batch.put(STATE, key(REF, chunk.getRef()).bytes(), chunk.getRef().toByteArray());
    for (JobTarget outcome : chunk.getOutcomesList()) {
      batch.put(STATE, key(chunk.getRef(), chunk.getChunk(), outcome), outcome.toByteArray());
    }
  }

  public void drop(JobRef job, Batch batch) {
    batch.delete(STATE, key(REF, job).bytes());
    byte[] outcomes = key(OUTCOME, job).bytes();
    batch.deleteRange(STATE, outcomes, Key.after(outcomes));
  }

  /** The outcome that a stub stands for. */
  public JobTarget find(JobRef job, JobTarget stub) {
    JobTarget outcome =
        Records.get(store, STATE, key(job, stub.getKept().getChunk(), stub), JobTarget.parser());
    if (outcome == null && stub.getKept().getRowBytes() > 0) {
      throw Code.CONFLICT.because(
          "shard %s has lost the job's rows of %s; make the job again"
              .formatted(shard, stub.getName()));
    }
    return requireNonNullElse(outcome, stub);
  }

  /** While there are none, the store is not read again. */
  public List<JobRef> jobs() {
    StoredJobs keys = new StoredJobs(store, shard);
    List<JobRef> jobs = isEmpty ? List.of() : keys.all(keys.prefix(REF), JobRef.parser());
    isEmpty = jobs.isEmpty();
    return jobs;
  }

  private byte[] key(JobRef job, long chunk, JobTarget target) {
    return key(OUTCOME, job).int64(chunk).text(target.getName()).bytes();
  }

  private Key key(char kind, JobRef job) {
    return new StoredJobs(store, shard).key(kind, job);
  }
}
