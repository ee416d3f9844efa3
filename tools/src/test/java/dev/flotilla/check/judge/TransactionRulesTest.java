package dev.flotilla.check.judge;

import static dev.flotilla.check.history.Fault.Scope.CLOCK;
import static dev.flotilla.check.history.Fault.Scope.SITES;
import static dev.flotilla.check.history.Micros.NEVER;
import static dev.flotilla.check.history.Micros.SECOND;
import static dev.flotilla.check.history.Operation.Transaction.Outcome.ABORTED;
import static dev.flotilla.check.history.Operation.Transaction.Outcome.COMMITTED;
import static dev.flotilla.check.history.Operation.Transaction.Outcome.UNKNOWN;
import static dev.flotilla.check.judge.Story.BYTES;
import static dev.flotilla.check.judge.Story.ID;
import static dev.flotilla.check.judge.Story.NAME;
import static dev.flotilla.check.judge.Story.exchange;
import static dev.flotilla.check.judge.Story.ok;
import static dev.flotilla.check.judge.Story.put;
import static dev.flotilla.check.judge.Story.saw;
import static dev.flotilla.check.judge.Story.status;

import dev.flotilla.check.history.Fault;
import dev.flotilla.check.history.Operation.Audit;
import dev.flotilla.check.history.Operation.Branch;
import dev.flotilla.check.history.Operation.Export;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.Operation.Transaction;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransactionRulesTest {
  private static final Name BRANCH = new Name(Story.ACCOUNT, "branch");

  private final Story story = new Story().commit(ok(1), put(1, 10));

  @Test
  void overlappingOperationsMayGoInEitherOrder() {
    story
        .commit(exchange(2, 5, 200, ""), put(3, 30))
        .commit(ok(3), put(2, 20))
        .commit(exchange(2, 6, 200, ""), saw(1, 10))
        .audit(9, 10L, 20L, 30L)
        .isSound();
  }

  @Test
  void anUnknownWriteMayLandLateOrNever() {
    story
        .fault(SITES, 2, 3)
        .attempt(status(2, 504), UNKNOWN, 20L)
        .attempt(status(2, 504), UNKNOWN, 21L)
        .commit(ok(4), put(2, 30))
        .audit(9, 10L, 30L, 20L)
        .isSound();
  }

  @Test
  void staleRead() {
    story
        .commit(ok(2), put(2, 20))
        .commit(ok(3), saw(1, 10))
        .breaks(Judge.LINEARIZABLE, "position 2 had been seen");
  }

  @Test
  void readThatGoesBackBehindAnotherRead() {
    story
        .attempt(status(2, 504), UNKNOWN, 20L)
        .commit(ok(3), saw(2, 20))
        .commit(ok(4), saw(1, 10))
        .breaks(Judge.LINEARIZABLE, "position 2 had been seen");
  }

  @Test
  void overwrittenWrite() {
    story
        .commit(ok(2), put(2, 20))
        .commit(ok(2), put(2, 21))
        .breaks(Judge.LINEARIZABLE, "two values at one position");
  }

  @Test
  void lastWriteMissingFromTheAudit() {
    story.commit(ok(2), put(2, 20)).audit(9, 10L).breaks(Judge.LINEARIZABLE, "the log ends at 1");
  }

  @Test
  void writeAppliedTwice() {
    story.audit(9, 10L, 10L).breaks(Judge.LINEARIZABLE, "one value at two positions");
  }

  @Test
  void anotherDatabasesValue() {
    story.commit(ok(2), saw(2, 99)).breaks(Judge.LINEARIZABLE, "nobody wrote");
  }

  @Test
  void readOfAWriteThatHadNotBegun() {
    story
        .commit(ok(2), saw(2, 20))
        .attempt(status(3, 504), UNKNOWN, 20L)
        .breaks(Judge.LINEARIZABLE, "before the write");
  }

  @Test
  void abortedReaderSawDataThatWasThrownAway() {
    story
        .attempt(status(2, 504), UNKNOWN, 20L)
        .transaction(List.of(ok(2), status(3, 503)), ABORTED, saw(2, 20))
        .audit(9, 10L)
        .breaks(Judge.LINEARIZABLE, "the log ends at 1");
  }

  @Test
  void lostUpdate() {
    story
        .transaction(List.of(ok(2), ok(4)), COMMITTED, saw(1, 10), put(3, 30))
        .commit(ok(3), put(2, 20))
        .breaks(Judge.SERIALIZABLE, "changed between the statements");
  }

  @Test
  void readThatDoesNotRepeat() {
    story
        .transaction(List.of(ok(2), ok(4)), COMMITTED, saw(1, 10), saw(2, 20))
        .commit(ok(3), put(2, 20))
        .breaks(Judge.SERIALIZABLE, "changed between the statements");
  }

  @Test
  void readOfHalfATransaction() {
    story
        .commit(ok(2), put(2, 20), put(3, 21))
        .commit(ok(2), saw(2, 20))
        .breaks(Judge.SERIALIZABLE, "saw half");
  }

  @Test
  void halfATransactionSurvives() {
    story
        .attempt(status(2, 504), UNKNOWN, 20L, 21L)
        .audit(9, 10L, 20L)
        .breaks(Judge.SERIALIZABLE, "only a part");
  }

  @Test
  void lostTransactionGoesOnInAutocommit() {
    story
        .transaction(List.of(ok(2), ok(3)), ABORTED, saw(1, 10), put(2, 20))
        .audit(9, 10L, 20L)
        .breaks(Judge.SERIALIZABLE, "aborted");
  }

  @Test
  void unknownCommitLandsOnALaterSnapshot() {
    story
        .transaction(List.of(ok(2), status(3, 504)), UNKNOWN, saw(1, 10), put(2, 20))
        .commit(ok(4), put(2, 30))
        .audit(9, 10L, 30L, 20L)
        .breaks(Judge.SERIALIZABLE, "not where it was written");
  }

  @Test
  void damagedDatabase() {
    story
        .add(new Audit(ok(9), NAME, ID, List.of(10L), List.of("row 1 missing"), BYTES))
        .breaks(Judge.INTACT, "row 1 missing");
  }

  /** Asked for at 3 s, acknowledged at 4 s, and read at 5 s. */
  private Story branchEndingAt(long position, long value) {
    return story.add(
        new Branch(
            ok(5), BRANCH, "branch", ID, NEVER, 3 * SECOND, 4 * SECOND, saw(position, value)));
  }

  /** Of a log that grew at 1, 2 and 4 s, to the time of 3 s. */
  private Story restoreEndingAt(long position, long value) {
    return story
        .commit(ok(2), put(2, 20))
        .commit(ok(4), put(3, 30))
        .add(
            new Branch(
                ok(7),
                BRANCH,
                "branch",
                ID,
                3 * SECOND,
                5 * SECOND,
                6 * SECOND,
                saw(position, value)));
  }

  @Test
  void aRestoreLeavesLaterWritesOut() {
    restoreEndingAt(2, 20).isSound();
  }

  @Test
  void restoreMissesAnEarlierWrite() {
    restoreEndingAt(1, 10).breaks(Judge.RESTORES, "position 2 had been seen");
  }

  @Test
  void restoreHasALaterWrite() {
    restoreEndingAt(3, 30).breaks(Judge.RESTORES, "has the later");
  }

  @Test
  void aRestoreFollowsAWrongClock() {
    restoreEndingAt(1, 10).fault(CLOCK, 1.9, 2.6).isSound();
  }

  private static Audit auditOfBranch(Long... log) {
    return new Audit(ok(9), BRANCH, "branch", List.of(log), List.of(), BYTES);
  }

  @Test
  void aBranchGoesItsOwnWay() {
    branchEndingAt(1, 10)
        .commit(ok(6), put(2, 20))
        .add(
            new Transaction(
                List.of(status(6, 504)), BRANCH, "branch", List.of(30L), 1, List.of(), UNKNOWN))
        .fault(SITES, 6, 7)
        .add(auditOfBranch(10L, 30L))
        .isSound();
  }

  @Test
  void branchMissesAnAcknowledgedWrite() {
    branchEndingAt(1, 10)
        .commit(ok(2), put(2, 20))
        .breaks(Judge.BRANCHES, "position 2 had been seen");
  }

  @Test
  void branchHasHalfATransaction() {
    branchEndingAt(2, 20)
        .commit(ok(3), put(2, 20), put(3, 21))
        .breaks(Judge.BRANCHES, "whole transaction");
  }

  @Test
  void sourceWritesIntoItsBranch() {
    branchEndingAt(1, 10)
        .commit(ok(6), put(2, 20))
        .add(auditOfBranch(10L, 20L))
        .breaks(Judge.LINEARIZABLE, "nobody wrote");
  }

  @Test
  void branchLosesWhatItInherited() {
    branchEndingAt(1, 10).add(auditOfBranch()).breaks(Judge.LINEARIZABLE, "the log ends at 0");
  }

  @Test
  void anExportIsTheBeginningOfTheLog() {
    Story story = new Story().commit(ok(1), put(1, 7)).commit(ok(3), put(2, 8)).audit(9, 7L, 8L);
    story.add(new Export(ok(2), Story.ID, 1, List.of(7L).hashCode(), List.of())).isSound();
    story
        .add(new Export(ok(4), Story.ID, 2, List.of(6L, 8L).hashCode(), List.of()))
        .breaks(Judge.EXPORTS, "not the database's");
  }

  @Test
  void anAuditThatFailedNeitherConvictsNorAcquitsAnExport() {
    Story story = new Story().commit(ok(1), put(1, 7));
    story.add(new Audit(Story.status(9, 503), Story.NAME, Story.ID, List.of(), List.of(), 0));
    story.fault(Fault.Scope.SITES, 8, 10);
    story.add(new Export(ok(2), Story.ID, 1, List.of(7L).hashCode(), List.of())).isSound();
    story
        .audit(7, 7L)
        .add(new Export(ok(4), Story.ID, 1, List.of(6L).hashCode(), List.of()))
        .breaks(Judge.EXPORTS, "not the database's");
  }

  @Test
  void aDamagedExport() {
    new Story()
        .add(new Export(ok(2), Story.ID, 0, 1, List.of("slot 3")))
        .breaks(Judge.EXPORTS, "damaged");
  }
}
