package dev.flotilla.check.judge;

import static dev.flotilla.check.history.Fault.Scope.CENTRE;
import static dev.flotilla.check.history.Fault.Scope.SITES;
import static dev.flotilla.check.judge.Story.ACCOUNT;
import static dev.flotilla.check.judge.Story.NAME;
import static dev.flotilla.check.judge.Story.exchange;
import static dev.flotilla.check.judge.Story.ok;

import dev.flotilla.check.history.Fault;
import dev.flotilla.check.history.Operation.Create;
import dev.flotilla.check.history.Operation.LimitProbe;
import dev.flotilla.check.history.Operation.LimitProbe.Action;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.RecordedCall;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LimitRulesTest {
  private final Story story = new Story().add(probe(ok(10), Action.FILL));

  private static LimitProbe probe(RecordedCall exchange, Action action) {
    return new LimitProbe(exchange, NAME, action);
  }

  private static RecordedCall blocked(double start) {
    return exchange(start, start + 0.5, 200, "BLOCKED");
  }

  @Test
  void enforcementAndReliefMayLagByFiveSeconds() {
    story
        .add(probe(ok(15), Action.GROW))
        .add(probe(blocked(16), Action.GROW))
        .add(probe(ok(20), Action.FREE))
        .add(probe(blocked(25), Action.GROW))
        .add(probe(ok(26), Action.GROW))
        .isSound();
  }

  @Test
  void aFaultInTheSitesMayDelayEnforcement() {
    story.fault(SITES, 10, 20).add(probe(ok(25), Action.GROW)).isSound();
  }

  @Test
  void lateEnforcementWithTheCentreDown() {
    story.fault(CENTRE, 0, 30).add(probe(ok(16), Action.GROW)).breaks(Judge.STORAGE_LIMITS, "grew");
  }

  @Test
  void fullDisksExcuseRefusedGrowth() {
    new Story().fault(Fault.Scope.ROOM, 0, 30).add(probe(blocked(16), Action.GROW)).isSound();
  }

  @ParameterizedTest
  @EnumSource(names = {"READ", "SHRINK", "FREE"})
  void butNoRefusedReadOrDelete(Action action) {
    story
        .fault(Fault.Scope.ROOM, 0, 30)
        .add(probe(blocked(16), action))
        .breaks(Judge.STORAGE_LIMITS, "adds nothing");
  }

  @Test
  void growthThroughADelete() {
    story.add(probe(ok(16), Action.GROW_BY_DELETE)).breaks(Judge.STORAGE_LIMITS, "grew");
  }

  @Test
  void lateEnforcementWithOneNodeDown() {
    story
        .fault(Fault.Scope.NODE, 0, 30)
        .add(probe(ok(16), Action.GROW))
        .breaks(Judge.STORAGE_LIMITS, "grew");
  }

  @Test
  void createOverTheLimit() {
    story
        .add(new Create(ok(16), new Name(ACCOUNT, "extra"), 0, "key", "second"))
        .breaks(Judge.STORAGE_LIMITS, "grew");
  }

  @Test
  void lateRelief() {
    story
        .add(probe(ok(20), Action.FREE))
        .add(probe(blocked(26), Action.GROW))
        .breaks(Judge.STORAGE_LIMITS, "under the limit");
  }

  @Test
  void blockedRead() {
    story.add(probe(blocked(16), Action.READ)).breaks(Judge.STORAGE_LIMITS, "adds nothing");
  }

  @Test
  void blockedDelete() {
    story.add(probe(blocked(16), Action.FREE)).breaks(Judge.STORAGE_LIMITS, "adds nothing");
  }
}
