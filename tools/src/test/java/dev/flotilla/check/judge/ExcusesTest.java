package dev.flotilla.check.judge;

import static dev.flotilla.check.history.Fault.Scope.NODE;
import static dev.flotilla.check.history.Fault.Scope.SITES;
import static dev.flotilla.check.history.Operation.Transaction.Outcome.TURNED_AWAY;
import static dev.flotilla.check.judge.Story.NAME;
import static dev.flotilla.check.judge.Story.ok;
import static dev.flotilla.check.judge.Story.put;
import static dev.flotilla.check.judge.Story.status;

import dev.flotilla.check.history.Fault.Node;
import dev.flotilla.check.history.Operation.Chore;
import dev.flotilla.check.history.Operation.Listing;
import dev.flotilla.check.history.Operation.Location;
import dev.flotilla.check.history.Operation.Move;
import dev.flotilla.check.history.Operation.StatusReading;
import dev.flotilla.check.history.Operation.UsageReading;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** How far a fault's excuse goes. The database is on a shard that "a" leads, and "b" another. */
class ExcusesTest {
  private static final Node A = new Node("a", "one", "");
  private static final Node B = new Node("b", "two", "");
  private static final Node BESIDE_B = new Node("b2", "two", "");
  private static final Node C = new Node("c", "three", "");
  private static final Node OWN_EDGE = new Node("e", "two", Story.EDGE);

  private final Story story = new Story().commit(ok(1), put(1, 10));

  @Test
  void aNodeDoesNotExcuseADatabaseThatAnotherLeads() {
    refusedDuringFaultOf(B).breaks(Judge.AVAILABLE, "503");
  }

  @Test
  void aNodeExcusesWhatItLeads() {
    refusedDuringFaultOf(A).isSound();
  }

  @Test
  void aNodeExcusesNothingThatAnotherHasTakenOver() {
    refusedDuringFaultOf(A).add(ledBy("", 5.2)).add(ledBy("c", 7)).isSound();

    story.add(ledBy("c", 5.4)).breaks(Judge.AVAILABLE, "503");
  }

  @Test
  void aNodeDoesNotExcuseAListAtAnotherEdge() {
    refusedDuringFaultOf(A)
        .add(new Listing(status(7, 503), Story.ACCOUNT, Map.of()))
        .breaks(Judge.AVAILABLE, "Listing");
  }

  @Test
  void aNodeExcusesACallToAnUnknownShardOnlyWhileItLeadsAny() {
    refusedDuringFaultOf(A).add(new Chore(status(9, 503), "fill")).add(ledBy("c", 10)).isSound();

    story.add(ledBy("c", 8)).breaks(Judge.AVAILABLE, "Chore");
  }

  @Test
  void aNodeExcusesItsEdge() {
    refusedDuringFaultOf(OWN_EDGE).isSound();
  }

  @Test
  void aNodeExcusesWhatIsMovingToIt() {
    refusedDuringFaultOf(B).add(new Move(ok(4), NAME, 1001, /* arrived= */ false, "")).isSound();
  }

  @Test
  void twoFollowersExcuseTheirShard() {
    refusedDuringFaultOf(B).faultAt(NODE, 5, 20, C).isSound();
  }

  @Test
  void aFollowerExcusesAShardThatLackedAMember() {
    refusedDuringFaultOf(B).add(statusAt(4, List.of(1000))).isSound();
  }

  @Test
  void oneBrokenSiteDoesNotExcuseLateUsage() {
    story.faultAt(SITES, 1, 20, B, BESIDE_B).add(nothingCounted(7));
    story.breaks(Judge.USAGE_ON_TIME, "writes was at least 1");
  }

  @Test
  void butAtItsOwnEdges() {
    story.faultAt(SITES, 1, 20, B, OWN_EDGE).add(nothingCounted(7)).isSound();
  }

  @Test
  void twoBrokenSitesExcuseLateUsageOnlyUntilTheShardsAreWhole() {
    story.faultAt(NODE, 1, 20, B).faultAt(NODE, 1, 20, C);
    story.add(statusAt(20.5, List.of(1000))).add(statusAt(22, List.of()));
    story.add(nothingCounted(27)).isSound();

    story.add(nothingCounted(28)).breaks(Judge.USAGE_ON_TIME, "writes was at least 1");
  }

  private Story refusedDuringFaultOf(Node node) {
    for (int time : List.of(2, 30)) {
      story.add(statusAt(time, List.of())).add(new Location(ok(time), NAME, 1000));
    }
    return story.faultAt(NODE, 5, 20, node).attempt(status(6, 503), TURNED_AWAY);
  }

  private static StatusReading statusAt(double time, List<Integer> shortShards) {
    return new StatusReading(
        ok(time), shortShards.isEmpty(), shortShards, Map.of(1000, "a", 1001, "b"));
  }

  private static StatusReading ledBy(String leader, double time) {
    return new StatusReading(
        ok(time), /* clean= */ false, List.of(1000, 1001), Map.of(1000, leader, 1001, "b"));
  }

  private static UsageReading nothingCounted(double time) {
    return new UsageReading(ok(time), Story.ACCOUNT, "", 0, 0, 0, 0);
  }
}
