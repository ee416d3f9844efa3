package dev.flotilla.check.judge;

import static dev.flotilla.check.history.Fault.Scope.CENTRE;
import static dev.flotilla.check.history.Fault.Scope.CLOCK;
import static dev.flotilla.check.history.Fault.Scope.SITES;
import static dev.flotilla.check.history.Operation.Transaction.Outcome.COMMITTED;
import static dev.flotilla.check.history.Operation.Transaction.Outcome.TURNED_AWAY;
import static dev.flotilla.check.history.Operation.Transaction.Outcome.UNKNOWN;
import static dev.flotilla.check.judge.Story.EDGE;
import static dev.flotilla.check.judge.Story.ID;
import static dev.flotilla.check.judge.Story.NAME;
import static dev.flotilla.check.judge.Story.exchange;
import static dev.flotilla.check.judge.Story.ok;
import static dev.flotilla.check.judge.Story.put;
import static dev.flotilla.check.judge.Story.saw;
import static dev.flotilla.check.judge.Story.status;

import dev.flotilla.check.history.Operation.Lookup;
import dev.flotilla.check.history.Operation.Move;
import dev.flotilla.check.history.Operation.Transaction;
import dev.flotilla.client.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;

class LivenessRulesTest {
  private final Story story = new Story().commit(ok(1), put(1, 10));

  @Test
  void faultsExcuseWhatTheyTouch() {
    story
        .fault(CENTRE, 10, 20)
        .delete(status(15, 503), 0, "key")
        .fault(SITES, 40, 90, EDGE)
        .delete(exchange(41, 81, Reply.LOST, "LOST"), 0, "key")
        .attempt(status(99, 503), TURNED_AWAY)
        .isSound();
  }

  @Test
  void noRecovery() {
    story
        .fault(SITES, 2, 10)
        .attempt(status(21, 503), TURNED_AWAY)
        .breaks(Judge.AVAILABLE, "nothing broken");
  }

  @Test
  void lockIsNeverReleased() {
    story
        .attempt(exchange(2, 32, 200, "SQLITE_BUSY"), UNKNOWN, 20L)
        .breaks(Judge.AVAILABLE, "SQLITE_BUSY");
  }

  @Test
  void anUploadExcusesRefusalsOnlyWhileItRuns() {
    Story uploading =
        new Story()
            .add(
                new Transaction(
                    List.of(ok(1)), NAME, ID, List.of(10L), 0, List.of(put(1, 10)), COMMITTED))
            .add(new Lookup(status(1.2, 503), NAME, Lookup.Way.QUERY, ""));
    uploading.isSound();

    uploading
        .add(new Lookup(status(2, 503), NAME, Lookup.Way.QUERY, ""))
        .breaks(Judge.AVAILABLE, "503");
  }

  @Test
  void aClockJumpExcusesNothing() {
    story
        .fault(CLOCK, 2, 10)
        .delete(status(5, 503), 0, "key")
        .breaks(Judge.AVAILABLE, "nothing broken");
  }

  @Test
  void queryFailsWithoutTheCentre() {
    story
        .fault(CENTRE, 2, 10)
        .attempt(status(5, 503), TURNED_AWAY, 20L)
        .breaks(Judge.AVAILABLE_WITHOUT_CENTRE, "503");
  }

  @Test
  void readWaitsForTheCentre() {
    story
        .fault(CENTRE, 2, 10)
        .commit(exchange(5, 10, 200, ""), saw(1, 10))
        .breaks(Judge.AVAILABLE_WITHOUT_CENTRE, "5000 ms");
  }

  @Test
  void slowDeleteWhateverIsDown() {
    story
        .fault(SITES, 2, 10, "another:1")
        .delete(exchange(3, 6.1, 504, "OUTCOME_UNKNOWN"), 0, "key")
        .breaks(Judge.MANAGEMENT_DEADLINE, "over 3 s");
  }

  @Test
  void hungQuery() {
    story
        .fault(SITES, 2, 60)
        .attempt(exchange(3, 43, Reply.LOST, "LOST"), UNKNOWN)
        .breaks(Judge.NO_HUNG_CALL, "hung");
  }

  @Test
  void almostEveryWriteIsRefused() {
    story.fault(SITES, 0, 200);
    for (long i = 2; i < 100; i++) {
      story.attempt(status(i, 503), TURNED_AWAY, 100 + i);
    }
    story.breaks(Judge.PROGRESS, "only 1 of 99 writes");
  }

  @Test
  void fourOfFiveReadsAreRefused() {
    story.fault(SITES, 0, 200);
    for (long i = 2; i < 102; i++) {
      story.attempt(status(i, i < 22 ? 200 : 503), i < 22 ? COMMITTED : TURNED_AWAY);
    }
    story.breaks(Judge.PROGRESS, "only 20 of 100 reads");
  }

  @Test
  void onlyReadsThatFindADeletedDatabaseGoneAreNoFailures() {
    story
        .attempt(status(2, 404), TURNED_AWAY)
        .delete(ok(3), 0, "delete")
        .attempt(status(4, 404), TURNED_AWAY)
        .attempt(status(5, 503), TURNED_AWAY)
        .breaks(Judge.PROGRESS, "only 0 of 2 reads");
  }

  @Test
  void noMoveEverEnds() {
    for (int i = 2; i < 100; i++) {
      story.add(new Move(ok(i), NAME, 1000, /* arrived= */ false, ""));
    }
    story.breaks(Judge.MOVES, "no database arrived");

    story.add(new Move(ok(100), NAME, 1000, /* arrived= */ true, "")).isSound();
  }

  @Test
  void databaseIsNeverReadAgain() {
    story.breaks(Judge.PROGRESS, "could not be read at the end");
  }
}
