package dev.flotilla.sim.fleet.control;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Limits;
import dev.flotilla.runtime.Release;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.wire.status.NodeStatus;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Only a fleet that has never known an older release takes the newest level by itself. */
class NewFleetTest {
  private static final int OLDEST = Release.THIS.oldestLevel();
  private static final int NEWEST = Release.THIS.newestLevel();
  private static final Release OLD = new Release("old", OLDEST, OLDEST);

  private final Fleet fleet = new Globe(1, 3, 3).switchOn(1, Set.of(), Limits.DEFAULT);
  private final World world = fleet.world();
  private final Machine latecomer = world.machine("site-3-c");

  @AfterEach
  void close() {
    fleet.close();
  }

  @Test
  void aLaterSequencerRaisesTheLevelIfTheFirstDidNotLast() {
    startWithoutLatecomer();
    fleet.sequencer().restart();
    latecomer.restart();
    assertAllAt(NEWEST);
  }

  @Test
  void soDoesOneAfterAPowerCutEverywhere() {
    startWithoutLatecomer();
    world.machines().forEach(Machine::powerLoss);
    world.machines().forEach(Machine::restart);
    assertAllAt(NEWEST);
  }

  @Test
  void aPollThatNoNodeAnswersInTimeIsRepeated() {
    startWithoutLatecomer();
    long until = world.nanos() + ofSeconds(4).toNanos();
    world.network().dropIf(it -> it.body() instanceof NodeStatus && world.nanos() < until);
    world.runFor(ofSeconds(4));
    latecomer.restart();
    assertAllAt(NEWEST);
  }

  @Test
  void soIsOneThatMeetsANodeWhichIsStopping() {
    startWithoutLatecomer();
    Machine stopping = world.machine("site-2-c");
    world.await(fleet.handOver(stopping));
    latecomer.restart();
    assertAllAt(OLDEST);
    stopping.restart();
    assertAllAt(NEWEST);
  }

  @Test
  void aFleetThatTheOlderReleaseFoundedWaitsForItsOperator() {
    world.machines().forEach(machine -> machine.restartAs(OLD));
    startWithoutLatecomer();
    world.machines().forEach(machine -> machine.restartAs(Release.THIS));
    assertAllAt(OLDEST);
  }

  @Test
  void soDoesOneThatBeganWithANodeOfTheOlderRelease() {
    startWithoutLatecomer();
    latecomer.restartAs(OLD);
    assertAllAt(OLDEST);
    world.machines().forEach(machine -> machine.restartAs(Release.THIS));
    assertAllAt(OLDEST);
  }

  @Test
  void andOneThatHasHadASequencerOfTheOlderRelease() {
    startWithoutLatecomer();
    // Both releases are this code, but the real older one does not poll the nodes.
    world.network().dropIf(it -> it.body() instanceof NodeStatus);
    world.machines().forEach(machine -> machine.restartAs(OLD));
    assertAllAt(OLDEST);
    world.network().dropIf(_ -> false);
    world.machines().forEach(machine -> machine.restartAs(Release.THIS));
    assertAllAt(OLDEST);
  }

  private void startWithoutLatecomer() {
    latecomer.crash();
    assertAllAt(OLDEST);
  }

  private void assertAllAt(int level) {
    world.runFor(ofSeconds(15));
    assertThat(fleet.reports().values()).anyMatch(NodeStatus::hasSequencerEpoch);
    assertThat(fleet.reports().values()).extracting(NodeStatus::getLevel).containsOnly(level);
  }
}
