package dev.flotilla.sim.fleet.control;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.FleetStatus;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Release;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.wire.catalog.NodeRecord.State;
import dev.flotilla.wire.control.Finalized;
import dev.flotilla.wire.status.NodeStatus;
import dev.flotilla.wire.status.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Finalizing, under faults. Both releases are this code: upgrade.alone.ts runs two real builds. */
class UpgradeTest {
  private static final Release OLD = Release.THIS;
  private static final int BEFORE = OLD.newestLevel();
  private static final int AFTER = BEFORE + 1;
  private static final Release NEXT = new Release("next", BEFORE, AFTER);
  private static final String EDGE = "site-1-a";

  private final Fleet fleet = new Globe(1, 3, 2).boot(1);
  private final World world = fleet.world();
  private final Demand demand = new Demand(fleet, 3, 12);

  @AfterEach
  void close() {
    fleet.close();
  }

  @Test
  void followingTheAdviceUpgradesTheFleetInAFewWavesAndNeverCostsAQuorum() {
    int waves = 0;
    while (waves == 0 || !status().upgrade().obstacles().isEmpty()) {
      List<Machine> wave =
          status().upgrade().restartTogether().stream().map(world::machine).toList();
      wave.forEach(Machine::crash);
      world.runFor(ofSeconds(8));
      assertThat(status().ready()).isTrue();
      assertThat(++waves).isLessThanOrEqualTo(4);

      wave.forEach(machine -> machine.restartAs(NEXT));
      fleet.awaitHealth();
    }

    assertAllAt(BEFORE);
    assertThat(world.await(finalizing()).getLevel()).isEqualTo(AFTER);
    assertAllAt(AFTER);
    assertThat(world.await(finalizing()).getLevel()).isEqualTo(AFTER);
  }

  @Test
  void whileOneMemberOfAShardIsDownTheOthersMayNotRestart() {
    List<String> members = status().shards().getFirst().members();
    world.machine(members.getLast()).crash();
    world.runFor(ofSeconds(3));

    FleetStatus status = status();

    assertThat(status.upgrade().restartTogether()).doesNotContainAnyElementsOf(members);
    assertThat(status.nodes())
        .filteredOn(node -> node.reachable() && members.contains(node.name()))
        .hasSize(2)
        .allSatisfy(node -> assertThat(node.restartObstacle()).endsWith("would have no quorum"));
  }

  @Test
  void aControlNodeMayNotRestartUntilTheOtherCanTakeOver() {
    List<String> controls =
        world.topology().with(Role.CONTROL).stream().map(Topology.Node::name).toList();
    String standby =
        controls.stream()
            .filter(it -> !fleet.reports().get(it).hasSequencerEpoch())
            .findAny()
            .orElseThrow();
    fleet.store().setHung(true);
    world.machine(standby).restartAs(NEXT);
    world.runFor(Duration.ofMillis(100));

    assertThat(status().nodes())
        .filteredOn(node -> controls.contains(node.name()) && !node.name().equals(standby))
        .singleElement()
        .satisfies(node -> assertThat(node.restartObstacle()).endsWith("ready to take over"));

    fleet.store().setHung(false);
    fleet.awaitHealth();
    assertThat(status().upgrade().restartTogether()).containsAnyElementsOf(controls);
  }

  @Test
  void aDeadNodeHoldsTheFinalizeUpUntilItIsDrained() {
    upgradeAll();
    world.machine("site-3-b").uninstall();
    world.runFor(ofSeconds(3));
    assertRefused("site-3-b does not answer");

    var drain = world.topology().node("site-3-b").toRecord().setState(State.DRAINING).build();
    world.await(edge().management().fleet().putNode(drain, new Deadline(edge().context().loop())));
    world.runFor(ofSeconds(60));

    assertThat(world.await(finalizing()).getLevel()).isEqualTo(AFTER);
  }

  @Test
  void aNodeThatIsStoppingHoldsItUp() {
    upgradeAll();
    world.await(fleet.handOver(world.machine("site-3-b")));

    assertRefused("site-3-b is stopping");
  }

  @Test
  void withoutTheCentralStoreNodesRollButNothingIsFinalized() {
    upgradeAll();
    fleet.store().setDown(true);
    world.runFor(ofSeconds(5));

    assertThat(world.awaitFailure(finalizing()).code()).isNotEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(status().upgrade().restartTogether()).contains(EDGE);
    world.machine(EDGE).restartAs(OLD);
    fleet.store().setDown(false);

    assertAllAt(BEFORE);
  }

  /** The finalize takes about 80 ms, so these fall between all of its steps. */
  @ParameterizedTest
  @ValueSource(ints = {5, 20, 30, 35, 40, 50, 60, 80})
  void aPowerCutEverywhereLeavesItDoneOrNotDone(int millis) {
    upgradeAll();
    CompletableFuture<Finalized> finalizing = finalizing();
    world.runFor(Duration.ofMillis(millis));
    world.machines().forEach(Machine::powerLoss);
    world.machines().forEach(Machine::restart);
    fleet.awaitHealth();

    int level = finalizing.isDone() ? AFTER : status().upgrade().level();
    assertAllAt(level);
    world.await(finalizing());
    assertAllAt(AFTER);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 20, 30, 40, 50, 80})
  void aNodeThatGoesBackMeanwhileEitherStopsItOrIsLeftOut(int millis) {
    upgradeAll();
    Machine returner = world.machine("site-2-a");
    CompletableFuture<Boolean> finalized = finalizing().handle((done, _) -> done != null);
    world.runFor(Duration.ofMillis(millis));
    returner.restartAs(OLD);
    demand.start(5, 20);
    world.runFor(ofSeconds(5));
    demand.stop();

    if (returner.isUp()) {
      assertThat(fleet.reports().get(returner.name()).getReplicasList())
          .allMatch(replica -> replica.getLevel() <= BEFORE);
    }
    returner.restartAs(NEXT);
    assertAllAt(finalized.join() ? AFTER : BEFORE);
  }

  private void upgradeAll() {
    world.machines().forEach(machine -> machine.restartAs(NEXT));
    fleet.awaitHealth();
    world.runFor(ofSeconds(3));
  }

  private void assertRefused(String reason) {
    Failure refusal = world.awaitFailure(finalizing());
    assertThat(refusal).hasMessageContaining(reason);
    assertThat(refusal.code()).isEqualTo(Code.CONFLICT);
    world.runFor(ofSeconds(3));
    assertThat(world.machines()).allMatch(machine -> machine.markedLevel() == BEFORE);
  }

  private void assertAllAt(int level) {
    fleet.awaitHealth();
    world.runFor(ofSeconds(2));
    assertThat(world.machines()).extracting(Machine::markedLevel).containsOnly(level);
    assertThat(fleet.reports().values())
        .flatMap(NodeStatus::getReplicasList)
        .extracting(ReplicaStatus::getLevel)
        .containsOnly(level);
  }

  private CompletableFuture<Finalized> finalizing() {
    return edge().management().fleet().finalizeUpgrade(new Deadline(edge().context().loop()));
  }

  private FleetStatus status() {
    return world.await(edge().management().fleet().status());
  }

  private Edge edge() {
    return fleet.edge(fleet.edges().stream().filter(Machine::isUp).findFirst().orElseThrow());
  }
}
