package dev.flotilla.check.judge;

import static dev.flotilla.check.history.Fault.Scope.SITES;
import static dev.flotilla.check.judge.Story.NAME;
import static dev.flotilla.check.judge.Story.exchange;
import static dev.flotilla.check.judge.Story.ok;

import dev.flotilla.check.history.Operation.QuotaChange;
import dev.flotilla.check.history.Operation.QuotaRead;
import dev.flotilla.check.history.Operation.QuotaWrite;
import dev.flotilla.check.history.RecordedCall;
import org.junit.jupiter.api.Test;

class QuotaRulesTest {
  private final Story story = new Story().add(new QuotaChange(ok(10), NAME, 2)).add(write(ok(11)));

  @Test
  void enforcementMayLagByFiveSeconds() {
    story.add(write(ok(20))).add(write(ok(24))).isSound();
    story.add(write(ok(26))).breaks(Judge.QUOTAS, "after reaching");
  }

  @Test
  void noFaultExcusesARefusalUnderEveryQuota() {
    story.fault(SITES, 0, 30).add(write(refused(20))).breaks(Judge.QUOTAS, "under the quota");
  }

  @Test
  void aRaiseMayLagByFiveSeconds() {
    story
        .add(write(ok(12)))
        .add(new QuotaChange(ok(20), NAME, 9))
        .add(write(refused(24)))
        .isSound();
    story.add(write(refused(26))).breaks(Judge.QUOTAS, "under the quota of 9");
  }

  @Test
  void aRefusedWriteThatTookEffect() {
    story
        .add(write(ok(12)))
        .add(write(refused(14)))
        .add(new QuotaRead(ok(15), NAME, 3))
        .breaks(Judge.QUOTAS, "from 2 to 2 rows");
  }

  @Test
  void aReadThatIsRefused() {
    story
        .fault(SITES, 0, 30)
        .add(new QuotaRead(refused(15), NAME, 0))
        .breaks(Judge.QUOTAS, "no quota forbids");
  }

  private static QuotaWrite write(RecordedCall exchange) {
    return new QuotaWrite(exchange, NAME);
  }

  private static RecordedCall refused(double start) {
    return exchange(start, start + 0.5, 429, "QUOTA_EXCEEDED");
  }
}
