package dev.flotilla.job;

import static dev.flotilla.storage.Space.STATE;

import com.google.common.collect.Iterables;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.job.JobCommand;
import dev.flotilla.wire.job.JobRecord;
import dev.flotilla.wire.job.JobRef;
import dev.flotilla.wire.job.JobStatus;
import dev.flotilla.wire.job.JobTarget;
import dev.flotilla.wire.job.JobTargets;
import dev.flotilla.wire.job.Marked;
import dev.flotilla.wire.job.RefusedKeys;
import dev.flotilla.wire.job.TargetPage;
import dev.flotilla.wire.job.TargetState;
import java.util.List;

/**
 * How each log entry changes a ledger shard's jobs. An entry that no longer fits its job's state
 * changes nothing, so a leader need not know what is ahead of its own entries in the log.
 */
public record JobChanges(StoredJobs jobs) {
  private static final List<Character> OF_JOB =
      List.of(StoredJobs.ACTIVE, StoredJobs.JOB, StoredJobs.SCRIPT);
  private static final List<Character> OF_TARGETS =
      List.of(StoredJobs.TARGET, StoredJobs.STATES, StoredJobs.NOTE);

  private static final int KEPT_REFUSALS = 1_000;

  public void apply(JobCommand command, Batch batch) {
    JobRef ref = command.getRef();
    if (command.hasDraft()) {
      byte[] script = command.getDraft().getScript().toByteArray();
      batch.put(STATE, jobs.key(StoredJobs.SCRIPT, ref).bytes(), script);
      store(command.getDraft().getJob().toBuilder(), batch);
      return;
    }
    if (command.hasRefuseKey()) {
      refuse(ref.getAccount(), command.getRefuseKey(), batch);
      return;
    }
    JobRecord job = jobs.find(ref).orElse(null);
    if (job == null) {
      return;
    }
    if (job.getStatus() == JobStatus.DRAFT) {
      applyToDraft(job, command, batch);
      return;
    }
    JobRecord.Builder after = job.toBuilder();
    TargetStates states = new TargetStates(jobs, ref);
    switch (command.getKindCase()) {
      case START ->
          command.getStart().getTargetsList().forEach(it -> start(after, states, it, batch));
      case SETTLE -> {
        JobTargets outcomes = command.getSettle();
        outcomes.getTargetsList().forEach(it -> settle(after, states, it, outcomes, batch));
      }
      case LOSE -> lose(after, states, command.getLose(), batch);
      case CHECKED -> onChecked(after, command.getChecked());
      case CANCEL -> {
        if (job.getStatus() == JobStatus.RUNNING) {
          after.setStatus(JobStatus.CANCELLED);
        }
      }
      case RETRY -> {
        if (command.getRetry() == job.getRound() + 1
            && JobRules.refusalOfRetry(job, jobs.ofAccount(ref.getAccount())).isEmpty()) {
          after.setStatus(JobStatus.RUNNING).setRound(command.getRetry());
          after.clearFailed().setDoneBeforeRound(job.getDone());
          after.setByOperator(command.getByOperator());
        }
      }
      case DRAFT, ADD, OPEN, DROP_DRAFT, REFUSE_KEY -> {}
      case KIND_NOT_SET -> throw new IllegalStateException("a command from a newer release");
    }
    states.store(batch);
    store(after, batch);
  }

  /** Drops every job of a deleted account, even those that are under way. */
  public void forget(long account, Batch batch) {
    for (char kind : Iterables.concat(OF_JOB, OF_TARGETS, List.of(StoredJobs.REFUSED))) {
      Records.deleteAll(jobs.store(), STATE, jobs.prefix(kind).int64(account).bytes(), batch);
    }
  }

  private void refuse(long account, String idempotencyKey, Batch batch) {
    List<Long> earlier = jobs.refusedKeys(account);
    RefusedKeys keys =
        RefusedKeys.newBuilder()
            .addAllHashes(Iterables.skip(earlier, earlier.size() < KEPT_REFUSALS ? 0 : 1))
            .addHashes(StoredJobs.hashOf(idempotencyKey))
            .build();
    batch.put(STATE, jobs.prefix(StoredJobs.REFUSED).int64(account).bytes(), keys.toByteArray());
  }

  private void applyToDraft(JobRecord draft, JobCommand command, Batch batch) {
    if (command.getAdd().getCount() > 0) {
      TargetPage page = command.getAdd();
      Key key = jobs.key(StoredJobs.TARGET, draft.getRef()).text(page.getLastName());
      batch.put(STATE, key.bytes(), page.getTargets().toByteArray());
      store(draft.toBuilder().setTotal(draft.getTotal() + page.getCount()), batch);
    } else if (command.hasOpen()) {
      open(draft, batch);
    } else if (command.hasDropDraft()) {
      drop(draft.getRef(), batch);
    }
  }

  private void open(JobRecord draft, Batch batch) {
    long account = draft.getRef().getAccount();
    List<JobRecord> earlier = jobs.ofAccount(account);
    if (jobs.withKey(account, draft.getIdempotencyKey()).isPresent()
        || jobs.wasRefused(account, draft.getIdempotencyKey())
        || JobRules.refusalOfNew(draft.getTerms(), earlier).isPresent()) {
      drop(draft.getRef(), batch);
      return;
    }
    long number = earlier.isEmpty() ? 1 : earlier.getFirst().getNumber() + 1;
    store(draft.toBuilder().setStatus(JobStatus.RUNNING).setNumber(number), batch);
    dropOldest(earlier, batch);
  }

  /** No job outlives a later one, so counting a job's successors in the store misses none. */
  private void dropOldest(List<JobRecord> newestFirst, Batch batch) {
    int count = newestFirst.size();
    long rowBytes = newestFirst.stream().mapToLong(JobRecord::getRowBytes).sum();
    for (JobRecord oldest : newestFirst.reversed()) {
      boolean fits = count < JobRules.KEPT_JOBS && rowBytes <= JobRules.KEPT_ROW_BYTES;
      if (fits || oldest.getStatus() == JobStatus.RUNNING) {
        return;
      }
      drop(oldest.getRef(), batch);
      count--;
      rowBytes -= oldest.getRowBytes();
    }
  }

  private static void start(
      JobRecord.Builder job, TargetStates states, JobTarget target, Batch batch) {
    if (JobRules.failuresToStop(job) > 0
        && JobRules.inRoundOf(job, states.current(target)).getState() == TargetState.WAITING) {
      job.setStarted(job.getStarted() + 1);
      states.put(target.toBuilder().setState(TargetState.STARTED), batch);
    }
  }

  private static void settle(
      JobRecord.Builder job,
      TargetStates states,
      JobTarget outcome,
      JobTargets chunk,
      Batch batch) {
    if (states.current(outcome).getState() != TargetState.STARTED) {
      return;
    }
    switch (outcome.getState()) {
      case DONE -> countDone(job, chunk.getShard(), 1, chunk.getEra(), chunk.getLosses());
      case FAILED -> job.setFailed(job.getFailed() + 1);
      case SKIPPED -> job.setSkipped(job.getSkipped() + 1);
      case WAITING -> {}
      case STARTED, UNRECOGNIZED -> throw new IllegalStateException("a target has no outcome");
    }
    int rowBytes = outcome.getRows().size() + outcome.getKept().getRowBytes();
    job.setStarted(job.getStarted() - 1).setRowBytes(job.getRowBytes() + rowBytes);
    states.put(outcome.toBuilder().setRound(job.getRound()), batch);
  }

  private static void lose(
      JobRecord.Builder job, TargetStates states, JobCommand.Lose lose, Batch batch) {
    for (JobTarget lost : lose.getTargetsList()) {
      if (states.current(lost).getState() == TargetState.DONE) {
        countDone(job, lose.getShard(), -1, Integer.MAX_VALUE, Long.MAX_VALUE);
        // The canaries that have succeeded in this round still count.
        job.setFailed(job.getFailed() + 1).setDoneBeforeRound(job.getDoneBeforeRound() - 1);
        states.put(lost.toBuilder().setRound(job.getRound()), batch);
      }
    }
  }

  private static void countDone(
      JobRecord.Builder job, int shard, int change, int era, long losses) {
    job.setDone(job.getDone() + change);
    if (JobRules.isMigration(job.getTerms())) {
      Marked before =
          job.getMarkedOrDefault(shard, Marked.newBuilder().setEra(era).setLosses(losses).build());
      Marked.Builder after = Marked.newBuilder().setCount(before.getCount() + change);
      after.setLosses(Math.min(losses, before.getLosses()));
      job.putMarked(shard, after.setEra(Math.min(era, before.getEra())).build());
    }
  }

  /** If the counts differ, more were settled than the check has seen, and it must run again. */
  private static void onChecked(JobRecord.Builder job, JobCommand.Checked check) {
    if (job.containsMarked(check.getShard())
        && job.getMarkedOrThrow(check.getShard()).getCount() == check.getFound().getCount()) {
      job.putMarked(check.getShard(), check.getFound());
    }
  }

  private void store(JobRecord.Builder job, Batch batch) {
    JobRef ref = job.getRef();
    job.setStatus(JobRules.statusOf(job));
    batch.put(STATE, jobs.key(StoredJobs.JOB, ref).bytes(), job.build().toByteArray());
    byte[] active = jobs.key(StoredJobs.ACTIVE, ref).bytes();
    if (job.getStatus() == JobStatus.DRAFT || JobRules.isUnderWay(job)) {
      batch.put(STATE, active, ref.toByteArray());
    } else {
      batch.delete(STATE, active);
    }
  }

  private void drop(JobRef ref, Batch batch) {
    for (char kind : OF_JOB) {
      batch.delete(STATE, jobs.key(kind, ref).bytes());
    }
    for (char kind : OF_TARGETS) {
      byte[] first = jobs.key(kind, ref).bytes();
      batch.deleteRange(STATE, first, Key.after(first));
    }
  }
}
