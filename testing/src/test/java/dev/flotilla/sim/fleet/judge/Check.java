package dev.flotilla.sim.fleet.judge;

import com.google.common.base.Strings;

/** What the simulator demands. A failed run is reported under one of these names. */
public enum Check {
  /** Promise 1. A database that exists is never denied, so a 404 is never a guess. */
  CREATED_IS_FOUND,
  /** Promise 1. One create makes one object, and a name never has two at once. */
  ONE_OBJECT,
  /** Promise 1. Every call is answered, and a create or delete within 3 s. */
  NO_HUNG_CALL,
  /** Promise 2. With only the central region down, every query works. */
  WORKS_WITHOUT_CENTRE,
  /** Promise 3. All answers from a database fit one order of its writes, which only grows. */
  ONE_HISTORY,
  /** Promise 3. A read sees every write that was acknowledged or seen before it was sent. */
  FRESH_READS,
  /** Promise 3. A transaction sees one snapshot, and nobody else sees it before it commits. */
  ISOLATION,
  /**
   * Promise 4. A query that is sent, or that its leader starts, after the delete gets no answer.
   */
  NOTHING_AFTER_DELETE,
  /** Once a rotation is acknowledged, no earlier token of that database works. */
  NOTHING_AFTER_ROTATION,
  /** Promise 5. Counts never go down, never exceed the writes made, and end up equal to them. */
  EXACT_USAGE,
  /** Promise 5. With the sites healthy, counts and limits take effect within 5 s. */
  TIMELY_USAGE,
  /** A call that was refused, with 429 or 503 for example, leaves no trace. */
  REFUSED_MEANS_NOTHING,
  /** A 409 needs a database that may have had the name, and a repeat gives the first answer. */
  HONEST_CONFLICT,
  /** A branch starts as its source was at some time during the create, and stays apart from it. */
  FAITHFUL_BRANCH,
  /** A move's target starts only from the source's freeze, and the catalog records that outcome. */
  ONE_HOME,
  /** The target has every revision that the source had, and the same pages in them. */
  MOVE_KEEPS_HISTORY,
  /** A list shows every acknowledged create and delete. */
  COMPLETE_LIST,
  /** No error is one that this workload cannot deserve, such as a 500. */
  EXPECTED_ERRORS,

  ONE_LEADER_A_TERM,
  /** No replica votes twice in a term, and nothing is promised or applied before it is on disk. */
  DURABLE_PROMISES,
  /** No query is answered unless a follower spoke for its leader while it was under way. */
  ANSWERS_ARE_CONFIRMED,
  /** A follower supports no candidate soon after a heartbeat. */
  VOTES_ARE_HELD,
  /** A replica's move among three sites never makes its shard depend on one of them. */
  OUTLASTS_A_SITE,
  /** The catalog's voters can spare any one of three regions, and any two of five. */
  OUTLASTS_REGIONS,
  /** Every replica makes the same changes for the same log index. */
  APPLIED_ENTRIES_AGREE,
  /** A sequence number always means one entry, and the sequencer acknowledges no other. */
  ONE_FEED,

  /** Scrubs and digests find drift only where it was planted. */
  NO_FALSE_ALARM,
  /** No replica halts unless its shard has lost committed entries or had two leaders in a term. */
  SOUND_SHARDS_GO_ON,
  /** A shard that lacks what it had committed 1.5 s before a set-back stops within 1.5 s. */
  LOSS_IS_LOUD,

  /** Once the faults end, the fleet serves everything again. */
  PROGRESS,
  /** The shards hold just the databases that the catalog lists. */
  NO_ORPHANS,
  /** A node that is declared drained is a member of no shard. */
  DRAINED_IS_IDLE,
  /** With no fault and no load, shards soon stop moving. */
  PLACER_RESTS,
  /** A shard's backup can be restored to every time that a leader has claimed for it. */
  BACKUP_CLAIMS_HOLD,

  /** No part of a snapshot is deleted while that snapshot is listed. */
  NAMED_OBJECTS_STAY,

  /** The backup verifies, and its snapshots and logs give the bytes that the leaders have. */
  BACKUP_RESTORES,

  /** A damaged part is found, and the backup is sound again in time. */
  BACKUP_HEALS,

  /** What no restore within the retention needs is deleted. */
  BACKUP_EXPIRES,

  IDENTICAL_REPLICAS;

  /** A check that failed. */
  public static final class Violation extends AssertionError {
    final Check check;

    private Violation(Check check, String details) {
      super(check + ": " + details);
      this.check = check;
    }
  }

  /** Each {@code %s} in {@code details} takes one argument. */
  public void require(boolean holds, String details, Object... arguments) {
    if (!holds) {
      throw new Violation(this, Strings.lenientFormat(details, arguments));
    }
  }
}
