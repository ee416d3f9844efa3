package dev.flotilla.check.judge;

import static dev.flotilla.check.history.Fault.Scope.CENTRE;
import static dev.flotilla.check.history.Operation.Roster.GROUPS;
import static dev.flotilla.check.judge.Story.ok;
import static dev.flotilla.check.judge.Story.status;

import dev.flotilla.check.history.Operation.Edit;
import dev.flotilla.check.history.Operation.View;
import dev.flotilla.check.history.RecordedCall;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RosterRulesTest {
  private final Story story = new Story().fault(CENTRE, 0, 20);

  private static Edit add(RecordedCall exchange) {
    return new Edit(exchange, GROUPS, "item", true);
  }

  private static Edit remove(RecordedCall exchange) {
    return new Edit(exchange, GROUPS, "item", false);
  }

  private static View with(double start) {
    return new View(ok(start), GROUPS, Set.of("item"));
  }

  private static View without(double start) {
    return new View(ok(start), GROUPS, Set.of());
  }

  @Test
  void changesInDoubtMayTakeEffectAtAnyLaterTime() {
    story.add(add(status(1, 504))).add(without(2)).add(remove(status(3, 404))).add(with(4));
    story.add(remove(status(5, 504))).add(with(6)).add(without(7)).add(with(7.2)).isSound();
  }

  @Test
  void anAcknowledgedItemIsMissing() {
    story.add(add(ok(1))).add(without(2)).breaks(Judge.ROSTERS, "is missing");
  }

  @Test
  void anAcknowledgedItemCannotBeRemoved() {
    story.add(add(ok(1))).add(remove(status(2, 404))).breaks(Judge.ROSTERS, "is missing");
  }

  @Test
  void anItemThatWasShownIsLost() {
    story.add(add(status(1, 504))).add(with(2)).add(without(3)).breaks(Judge.ROSTERS, "is missing");
  }

  @Test
  void aRemovalThatWasShownIsLost() {
    story.add(add(ok(1))).add(remove(status(2, 504))).add(without(3));
    story.add(with(4)).breaks(Judge.ROSTERS, "is back");
  }

  @Test
  void anAcknowledgedRemovalIsNotShown() {
    story.add(add(ok(1))).add(remove(ok(2))).add(with(3)).breaks(Judge.ROSTERS, "is back");
  }

  @Test
  void aRefusedItemIsShown() {
    story.add(add(status(1, 503))).add(with(2)).breaks(Judge.ROSTERS, "nothing has added");
  }

  @Test
  void listsGoOnWithoutTheCentre() {
    story.add(new View(status(1, 503), GROUPS, Set.of()));
    story.breaks(Judge.AVAILABLE_WITHOUT_CENTRE, "only the centre");
  }
}
