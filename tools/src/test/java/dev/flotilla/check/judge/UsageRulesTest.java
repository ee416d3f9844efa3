package dev.flotilla.check.judge;

import static dev.flotilla.check.history.Fault.Scope.CENTRE;
import static dev.flotilla.check.history.Fault.Scope.SITES;
import static dev.flotilla.check.history.Operation.Transaction.Outcome.UNKNOWN;
import static dev.flotilla.check.judge.Story.ACCOUNT;
import static dev.flotilla.check.judge.Story.BYTES;
import static dev.flotilla.check.judge.Story.ID;
import static dev.flotilla.check.judge.Story.ok;
import static dev.flotilla.check.judge.Story.put;
import static dev.flotilla.check.judge.Story.status;

import dev.flotilla.check.history.Fault;
import dev.flotilla.check.history.Operation.UsageReading;
import org.junit.jupiter.api.Test;

class UsageRulesTest {
  private final Story story = new Story().commit(ok(1), put(1, 10), put(2, 11));

  private static UsageReading reading(double start, long writes, long rows) {
    return new UsageReading(ok(start), ACCOUNT, "", writes, rows, BYTES, 1);
  }

  private Story withUnknownWrite() {
    return story.fault(SITES, 2, 3).attempt(status(2, 504), UNKNOWN, 20L);
  }

  @Test
  void countingMayLagByFiveSeconds() {
    story.add(reading(6, 0, 0)).add(reading(7, 1, 2)).isSound();
  }

  @Test
  void aFaultInTheSitesMayDelayCounting() {
    story.fault(SITES, 1, 20).add(reading(25, 0, 0)).add(reading(40, 1, 2)).isSound();
  }

  @Test
  void anUnknownWriteMayCountUntilAnAuditSettlesIt() {
    withUnknownWrite().add(reading(30, 1, 2)).add(reading(31, 2, 3)).isSound();
  }

  @Test
  void lateCountWithOneNodeDown() {
    story
        .fault(Fault.Scope.NODE, 1, 20)
        .add(reading(7, 0, 0))
        .breaks(Judge.USAGE_ON_TIME, "writes was at least 1");
  }

  @Test
  void twoNodesThatAreDownMayDelayCounting() {
    story
        .fault(Fault.Scope.NODE, 1, 20)
        .fault(Fault.Scope.NODE, 2, 9)
        .add(reading(7, 0, 0))
        .isSound();
  }

  @Test
  void lateCountWithTheCentreDown() {
    story
        .fault(CENTRE, 1, 20)
        .add(reading(7, 0, 0))
        .breaks(Judge.USAGE_ON_TIME, "writes was at least 1");
  }

  @Test
  void lateCountOfOneDatabase() {
    story
        .add(new UsageReading(ok(7), ACCOUNT, ID, 1, 1, BYTES, 0))
        .breaks(Judge.USAGE_ON_TIME, "rows_written was at least 2");
  }

  @Test
  void unknownWriteThatLandedIsNotCounted() {
    withUnknownWrite()
        .audit(20, 10L, 11L, 20L)
        .add(reading(30, 1, 2))
        .breaks(Judge.USAGE_ON_TIME, "writes was at least 2");
  }

  @Test
  void unknownWriteThatWasLostIsCounted() {
    withUnknownWrite()
        .add(reading(4, 2, 3))
        .audit(20, 10L, 11L)
        .breaks(Judge.USAGE_EXACT, "writes can be 1 at most");
  }

  @Test
  void doubleCount() {
    story.add(reading(2, 1, 4)).breaks(Judge.USAGE_EXACT, "rows_written can be 2 at most");
  }

  @Test
  void countGoesDown() {
    story.add(reading(2, 1, 2)).add(reading(3, 0, 0)).breaks(Judge.USAGE_EXACT, "fell from 1");
  }

  @Test
  void orphanObject() {
    story
        .audit(2, 10L, 11L)
        .add(new UsageReading(ok(9), ACCOUNT, "", 1, 2, BYTES, 2))
        .breaks(Judge.USAGE_EXACT, "in 1 databases");
  }

  @Test
  void wrongSize() {
    story
        .audit(2, 10L, 11L)
        .add(new UsageReading(ok(9), ACCOUNT, "", 1, 2, 2 * BYTES, 1))
        .breaks(Judge.USAGE_EXACT, "found 4096 bytes");
  }
}
