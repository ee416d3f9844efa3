package dev.flotilla.job;

import static dev.flotilla.storage.Space.STATE;
import static java.util.Objects.requireNonNullElse;

import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.job.JobRef;
import dev.flotilla.wire.job.JobTarget;
import dev.flotilla.wire.job.JobTargetOrBuilder;
import java.util.Map;
import java.util.TreeMap;

/**
 * The states of one job's targets, for the time of one log entry or one scan. Most targets of a
 * migration have nothing but a state, which takes one byte in a block. Only the others have a
 * record, their <em>note</em>.
 */
public final class TargetStates {
  private static final int BLOCK = 256;

  /** In place of a state's number. */
  private static final byte SEE_NOTE = -1;

  private final StoredJobs jobs;
  private final JobRef job;
  private final Map<Integer, byte[]> blocks = new TreeMap<>();

  TargetStates(StoredJobs jobs, JobRef job) {
    this.jobs = jobs;
    this.job = job;
  }

  /** The target as a log entry has it: whole if it needs a note, and else its index and state. */
  public static JobTarget logged(JobTarget target) {
    return needsNote(target)
        ? target
        : JobTarget.newBuilder().setIndex(target.getIndex()).setState(target.getState()).build();
  }

  private static boolean needsNote(JobTargetOrBuilder target) {
    return target.getMoved()
        || target.hasError()
        || target.hasKept()
        || !target.getRows().isEmpty();
  }

  /** The target's note, or else the target in its stored state. */
  JobTarget current(JobTarget target) {
    byte state = blockOf(target)[target.getIndex() % BLOCK];
    if (state != SEE_NOTE) {
      return state == target.getStateValue()
          ? target
          : target.toBuilder().setStateValue(state).build();
    }
    // A scan can meet the dropping of its job.
    return requireNonNullElse(
        Records.get(jobs.store(), STATE, noteKey(target), JobTarget.parser()), target);
  }

  /** Call {@link #store} after the last one. */
  void put(JobTarget.Builder target, Batch batch) {
    byte state = (byte) target.getStateValue();
    if (needsNote(target)) {
      state = SEE_NOTE;
      batch.put(STATE, noteKey(target), target.build().toByteArray());
    }
    blockOf(target)[target.getIndex() % BLOCK] = state;
  }

  void store(Batch batch) {
    blocks.forEach((number, block) -> batch.put(STATE, blockKey(number), block));
  }

  private byte[] blockOf(JobTargetOrBuilder target) {
    return blocks.computeIfAbsent(
        target.getIndex() / BLOCK,
        number -> {
          byte[] stored = jobs.store().get(STATE, blockKey(number));
          return stored == null ? new byte[BLOCK] : stored.clone();
        });
  }

  private byte[] blockKey(int number) {
    return jobs.key(StoredJobs.STATES, job).int32(number).bytes();
  }

  private byte[] noteKey(JobTargetOrBuilder target) {
    return jobs.key(StoredJobs.NOTE, job).int32(target.getIndex()).bytes();
  }
}
