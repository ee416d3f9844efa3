package dev.flotilla.check.judge;

import static dev.flotilla.check.history.Operation.Overwrite.Means.RESTORE_OF_PAST;
import static dev.flotilla.check.history.Operation.Overwrite.Means.SQL;
import static dev.flotilla.check.judge.Story.ID;
import static dev.flotilla.check.judge.Story.NAME;
import static dev.flotilla.check.judge.Story.exchange;
import static dev.flotilla.check.judge.Story.ok;
import static dev.flotilla.check.judge.Story.status;

import dev.flotilla.check.history.Fault.Scope;
import dev.flotilla.check.history.Operation.Overwrite;
import dev.flotilla.check.history.Operation.Resumption;
import dev.flotilla.check.history.Operation.Sight;
import dev.flotilla.check.history.RecordedCall;
import org.junit.jupiter.api.Test;

class ContentRulesTest {
  /** The database holds 2, is restored to 1, and is read. */
  private static Story restored(int status, long seen, boolean whole) {
    return new Story()
        .fault(Scope.SITES, 2, 3)
        .add(new Overwrite(ok(1), NAME, ID, SQL, 2))
        .add(new Overwrite(status(2, status), NAME, ID, RESTORE_OF_PAST, 1))
        .add(new Sight(ok(3), ID, seen, whole));
  }

  @Test
  void aRestoreHoldsFromItsAcknowledgement() {
    restored(200, 1, true).isSound();
    restored(200, 2, true).breaks(Judge.RESTORES_IN_PLACE, "not one of [1]");
  }

  @Test
  void aRefusedRestoreChangesNothing() {
    restored(503, 2, true).isSound();
    restored(503, 1, true).breaks(Judge.RESTORES_IN_PLACE, "not one of [2]");
  }

  @Test
  void aRestoreInDoubtIsWholeOrAbsent() {
    restored(504, 1, true).isSound();
    restored(504, 2, true).isSound();
    restored(504, 1, false).breaks(Judge.RESTORES_IN_PLACE, "a mixture");
  }

  @Test
  void aWrongClockExcusesTheMoment() {
    restored(200, 2, true).fault(Scope.CLOCK, 1, 2).isSound();
  }

  @Test
  void onlyAStreamWithSomethingToLoseMayEnd() {
    RecordedCall expired = exchange(1, 2, 400, "STREAM_EXPIRED");
    new Story().add(new Resumption(expired, true, false)).isSound();
    new Story().add(new Resumption(expired, false, false)).breaks(Judge.STREAMS, "yet ended");
  }

  @Test
  void aStreamThatGoesOnIsUnchanged() {
    new Story().add(new Resumption(ok(1), false, true)).isSound();
    new Story().add(new Resumption(ok(1), true, false)).breaks(Judge.STREAMS, "changed");
  }
}
