package dev.flotilla.check.judge;

import dev.flotilla.check.history.Fault;
import dev.flotilla.check.history.Operation.StatusReading;
import dev.flotilla.check.history.Operation.Transaction.Outcome;
import dev.flotilla.check.history.RecordedCall;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StatusRulesTest {
  private final Story story = new Story().fault(Fault.Scope.NODE, 10, 22);

  private static RecordedCall refused(String edge, double start) {
    RecordedCall at = Story.status(start, 503);
    return new RecordedCall(edge, at.start(), at.end(), 503, "UNAVAILABLE", "", "", true);
  }

  private Story withStatus(boolean clean) {
    return story.add(new StatusReading(Story.ok(9.2), clean, List.of(), Map.of()));
  }

  private static Story failing(Story story, double start, String... edges) {
    for (String edge : edges) {
      story.attempt(refused(edge, start), Outcome.TURNED_AWAY);
    }
    return story;
  }

  @Test
  void readsMayFailAtOneEdgeAndDuringTheFailover() {
    failing(failing(withStatus(true), 11, "a:1", "b:1"), 16, "a:1").isSound();
  }

  @Test
  void aStatusThatIsNotCleanPromisesNothing() {
    failing(withStatus(false), 16, "a:1", "b:1").isSound();
  }

  @Test
  void aSecondFaultVoidsThePromise() {
    failing(withStatus(true).fault(Fault.Scope.NODE, 12, 18), 16, "a:1", "b:1").isSound();
  }

  @Test
  void oneStopAfterACleanStatusFailsReads() {
    failing(withStatus(true).fault(Fault.Scope.NODE, 2, 9), 16, "a:1", "b:1")
        .breaks(Judge.CLEAN_STATUS, "reads failed");
  }

  @Test
  void cleanThoughAMemberIsMissing() {
    story
        .add(new StatusReading(Story.ok(5), true, List.of(1000), Map.of()))
        .breaks(Judge.CLEAN_STATUS, "lack a member");
  }
}
