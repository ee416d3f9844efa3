package dev.flotilla.job;

import static dev.flotilla.storage.Space.STATE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.protobuf.Parser;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.View;
import dev.flotilla.wire.job.JobRecord;
import dev.flotilla.wire.job.JobRef;
import dev.flotilla.wire.job.JobScript;
import dev.flotilla.wire.job.JobStatus;
import dev.flotilla.wire.job.JobTarget;
import dev.flotilla.wire.job.JobTargets;
import dev.flotilla.wire.job.RefusedKeys;
import dev.flotilla.wire.job.ResultsQuery;
import dev.flotilla.wire.job.TargetState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/**
 * Reads a ledger shard's jobs, on any thread. After the shard's number and a {@code J}, the keys
 * are:
 *
 * <pre>
 * a account id        the JobRef of a draft, or of a job that is under way
 * j account id        JobRecord
 * n account id index  a target's note; see {@link TargetStates}
 * p account id block  the states of a block of targets
 * r account           RefusedKeys
 * s account id        JobScript
 * t account id name   JobTargets as they were listed, of which the last has this name
 * </pre>
 */
public record StoredJobs(View store, int shard) {
  static final char ACTIVE = 'a';
  static final char JOB = 'j';
  static final char NOTE = 'n';
  static final char STATES = 'p';
  static final char REFUSED = 'r';
  static final char SCRIPT = 's';
  static final char TARGET = 't';

  private static final int PAGE_BYTES = 2 << 20;

  Key key(char kind, JobRef ref) {
    return prefix(kind).int64(ref.getAccount()).int64(ref.getId());
  }

  Key prefix(char kind) {
    return new Key().int32(shard).tag('J').tag(kind);
  }

  /** The job may be a draft. */
  public Optional<JobRecord> find(JobRef ref) {
    return Optional.ofNullable(
        Records.get(store, STATE, key(JOB, ref).bytes(), JobRecord.parser()));
  }

  /** Throws {@code NOT_FOUND} unless the account has such a job. */
  public JobRecord require(JobRef ref) {
    return find(ref).filter(it -> it.getStatus() != JobStatus.DRAFT).orElseThrow(JobKeys::notFound);
  }

  public JobScript script(JobRef ref) {
    return requireNonNull(Records.get(store, STATE, key(SCRIPT, ref).bytes(), JobScript.parser()));
  }

  /** Newest first, and without drafts. */
  public List<JobRecord> ofAccount(long account) {
    return all(prefix(JOB).int64(account), JobRecord.parser()).stream()
        .filter(it -> it.getStatus() != JobStatus.DRAFT)
        .sorted(Comparator.comparingLong(JobRecord::getNumber).reversed())
        .toList();
  }

  public Optional<JobRecord> withKey(long account, String idempotencyKey) {
    return idempotencyKey.isEmpty()
        ? Optional.empty()
        : ofAccount(account).stream()
            .filter(it -> it.getIdempotencyKey().equals(idempotencyKey))
            .findFirst();
  }

  public boolean wasRefused(long account, String idempotencyKey) {
    return !idempotencyKey.isEmpty() && refusedKeys(account).contains(hashOf(idempotencyKey));
  }

  List<Long> refusedKeys(long account) {
    RefusedKeys keys =
        Records.get(store, STATE, prefix(REFUSED).int64(account).bytes(), RefusedKeys.parser());
    return keys == null ? List.of() : keys.getHashesList();
  }

  static long hashOf(String idempotencyKey) {
    return Hashing.sha256().hashString(idempotencyKey, UTF_8).asLong();
  }

  /** The drafts, and the jobs that are under way. */
  public List<JobRef> active() {
    return all(prefix(ACTIVE), JobRef.parser());
  }

  /** Gives the targets after a name, in order of name, for as long as the visitor returns true. */
  public void visit(JobRecord job, String afterName, Predicate<JobTarget> visitor) {
    byte[] from = Key.next(key(TARGET, job.getRef()).text(afterName).bytes());
    byte[] until = Key.after(key(TARGET, job.getRef()).bytes());
    try (View.Scan scan = store.stream(STATE, from, until)) {
      while (scan.next()) {
        TargetStates states = new TargetStates(this, job.getRef());
        for (JobTarget listed : Records.parse(JobTargets.parser(), scan.value()).getTargetsList()) {
          if (listed.getName().compareTo(afterName) > 0
              && !visitor.test(JobRules.inRoundOf(job, states.current(listed)))) {
            return;
          }
        }
      }
    }
  }

  /**
   * One page of the targets that have an outcome. Those that a {@code doubted} shard has called
   * done show as started. It may read all of them.
   */
  public JobTargets results(JobRecord job, ResultsQuery query, Set<Integer> doubted) {
    JobTargets.Builder page = JobTargets.newBuilder();
    AtomicLong bytes = new AtomicLong();
    visit(
        job,
        query.getAfterName(),
        stored -> {
          boolean isUnsure =
              stored.getState() == TargetState.DONE
                  && doubted.contains(stored.getRoute().getShard());
          JobTarget target =
              isUnsure ? stored.toBuilder().setState(TargetState.STARTED).build() : stored;
          if (!isSettled(stored) || (query.hasState() && query.getState() != target.getState())) {
            return true;
          }
          if (page.getTargetsCount() == query.getLimit() || bytes.get() > PAGE_BYTES) {
            page.setNext(page.getTargets(page.getTargetsCount() - 1).getName());
            return false;
          }
          page.addTargets(target);
          bytes.addAndGet(target.getSerializedSize() + (long) target.getKept().getRowBytes());
          return true;
        });
    return page.build();
  }

  public static boolean isSettled(JobTarget target) {
    return target.getState() != TargetState.WAITING && target.getState() != TargetState.STARTED;
  }

  <T> List<T> all(Key prefix, Parser<T> parser) {
    List<T> records = new ArrayList<>();
    try (View.Scan scan = store.scanPrefix(STATE, prefix.bytes())) {
      while (scan.next()) {
        records.add(Records.parse(parser, scan.value()));
      }
    }
    return records;
  }
}
