package dev.flotilla.check.judge;

import static dev.flotilla.check.history.Fault.Scope.CENTRE;
import static dev.flotilla.check.history.Fault.Scope.SITES;
import static dev.flotilla.check.history.Operation.Setting.BLOCK_WRITES;
import static dev.flotilla.check.history.Operation.Setting.STORAGE_LIMIT;
import static dev.flotilla.check.judge.Story.NAME;
import static dev.flotilla.check.judge.Story.exchange;
import static dev.flotilla.check.judge.Story.ok;
import static dev.flotilla.check.judge.Story.status;

import dev.flotilla.check.history.Operation.Change;
import dev.flotilla.check.history.Operation.SettingProbe;
import dev.flotilla.check.history.RecordedCall;
import org.junit.jupiter.api.Test;

class SettingRulesTest {
  private final Story story = new Story().add(block(ok(10), true));

  private static Change block(RecordedCall exchange, boolean on) {
    return new Change(exchange, NAME, BLOCK_WRITES, on);
  }

  private static SettingProbe write(RecordedCall exchange) {
    return new SettingProbe(exchange, NAME, BLOCK_WRITES);
  }

  private static RecordedCall blocked(double start) {
    return exchange(start, start + 0.5, 200, "BLOCKED");
  }

  @Test
  void aSettingHoldsFromItsAnswerWhateverIsBroken() {
    story.fault(SITES, 0, 20).add(write(ok(11))).breaks(Judge.SETTINGS, "is on");
  }

  @Test
  void aBlockThatOutlivesItsSetting() {
    story.add(block(ok(12), false)).add(write(blocked(13))).breaks(Judge.SETTINGS, "is off");
  }

  @Test
  void aRefusedChangeThatTookEffect() {
    story.add(block(status(12, 503), false)).add(write(ok(13))).breaks(Judge.SETTINGS, "is on");
  }

  @Test
  void aChangeInDoubtMayOvertakeOthersUntilTheFaultIsOver() {
    story.fault(CENTRE, 11, 20).add(block(status(12, 504), false));
    story.add(block(ok(16), true)).add(write(ok(21))).isSound();
    story.add(block(ok(31), true)).add(write(ok(32))).breaks(Judge.SETTINGS, "is on");
  }

  @Test
  void aNewLimitMayLagByFiveSeconds() {
    story.add(new Change(ok(20), NAME, STORAGE_LIMIT, true));
    story.add(new SettingProbe(ok(25), NAME, STORAGE_LIMIT)).isSound();
    story.add(new SettingProbe(ok(26), NAME, STORAGE_LIMIT)).breaks(Judge.SETTINGS, "is on");
  }
}
