package dev.flotilla.sim.fleet.host;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.manage.FleetStatus;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.wire.status.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HungDiskTest {
  @Test
  void theStatusNamesItWhileNothingIsWritten() {
    try (Fleet fleet = new Globe(1, 3, 1).boot(1)) {
      World world = fleet.world();
      fleet.awaitHealth();
      world.machine("site-2-a").disk().setSyncTime(ofHours(1));
      world.runFor(ofSeconds(11));

      assertThat(status(fleet).stuck())
          .anyMatch(line -> line.matches("site-2-a.*finished a sync.*"));
    }
  }

  @Test
  void theOthersRecoverFromAPowerCutWithoutIt() {
    try (Fleet fleet = new Globe(1, 3, 1).boot(1)) {
      World world = fleet.world();
      fleet.awaitHealth();
      world.machine("site-2-a").disk().setSyncTime(ofHours(1));
      world.runFor(ofSeconds(30));

      for (String node : List.of("site-1-a", "site-3-a")) {
        world.machine(node).powerLoss();
        world.machine(node).restart();
      }
      world.runFor(ofSeconds(10));

      FleetStatus status = status(fleet);
      assertThat(status.ready()).as("%s", status.stuck()).isTrue();
    }
  }

  @Test
  void theOthersHaveASequencerAfterAPowerCutThoughTheCatalogWasQuiet() {
    try (Fleet fleet = new Globe(1, 3, 1).boot(1)) {
      World world = fleet.world();
      fleet.awaitHealth();
      world.runFor(ofSeconds(30));
      world.machine("site-2-a").disk().setSyncTime(ofHours(1));
      world.runFor(ofSeconds(50));

      for (String node : List.of("site-1-a", "site-3-a")) {
        world.machine(node).powerLoss();
        world.machine(node).restart();
      }
      world.runFor(ofSeconds(45));

      FleetStatus status = status(fleet);
      assertThat(status.sequencer()).as("%s", status.stuck()).isNotNull();
    }
  }

  @Test
  void thePlacerReplacesIt() {
    try (Fleet fleet = new Globe(1, 3, 2).boot(1)) {
      fleet.awaitHealth();
      fleet.world().machine("site-2-a").disk().setSyncTime(ofHours(1));
      fleet.world().runFor(ofMinutes(7));

      assertThat(leaders(fleet))
          .allMatch(it -> it.getMembersCount() == 3 && !it.getMembersList().contains("site-2-a"));
    }
  }

  @Test
  void itLosesItsVotesWithNoFailedWriteAndGetsThemBackWithItsDisk() {
    try (Fleet fleet = new Globe(1, 3, 1).boot(1)) {
      World world = fleet.world();
      Demand demand = new Demand(fleet, 2, 20);
      demand.start(0, 20);
      stall(world.machine("site-2-a"), ofSeconds(80));
      world.runFor(ofSeconds(35));
      assertThat(leaders(fleet)).noneMatch(it -> it.getMembersList().contains("site-2-a"));

      world.runFor(ofSeconds(50));
      demand.stop();
      fleet.awaitHealth();
      assertThat(leaders(fleet)).allMatch(it -> it.getMembersCount() == 3);
      assertThat(demand.failures).isEmpty();
    }
  }

  /** Nobody could take over, and reads need no disk. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void leadersStayWhileEveryDiskStalls(int hosts) {
    try (Fleet fleet = new Globe(1, hosts, 1).boot(1)) {
      World world = fleet.world();
      fleet.awaitHealth();
      List<String> before = offices(fleet);
      world.machines().forEach(machine -> stall(machine, ofSeconds(80)));
      world.runFor(ofSeconds(35));
      assertThat(offices(fleet)).isEqualTo(before);

      world.runFor(ofSeconds(50));
      fleet.awaitHealth();
      assertThat(leaders(fleet))
          .hasSameSizeAs(before)
          .allMatch(it -> it.getMembersCount() == hosts);
    }
  }

  @Test
  void neitherSlowSyncsNorAPauseCountAsOne() {
    try (Fleet fleet = new Globe(1, 3, 1).boot(1)) {
      World world = fleet.world();
      Machine slow = world.machine("site-2-a");
      new Demand(fleet, 2, 20).start(0, 20);
      slow.disk().setSyncTime(ofSeconds(2));
      world.checkAlways(() ->
          assertThat(fleet.reports().get(slow.name()).getStuckList())
              .noneMatch(line -> line.contains("finished a sync")));
      world.runFor(ofSeconds(12));
      slow.pause();
      world.runFor(ofSeconds(12));
      slow.resume();
      world.runFor(ofSeconds(3));
    }
  }

  /** One sync takes between half of {@code most} and all of it. */
  private static void stall(Machine machine, Duration most) {
    machine.disk().setSyncTime(most);
    machine
        .context()
        .loop()
        .schedule(ofSeconds(6), () -> machine.disk().setSyncTime(ofNanos(400_000)));
  }

  private static FleetStatus status(Fleet fleet) {
    World world = fleet.world();
    return world.await(fleet.edge(world.machine("site-1-a")).management().fleet().status());
  }

  private static List<ReplicaStatus> leaders(Fleet fleet) {
    List<ReplicaStatus> leaders =
        fleet.reports().values().stream()
            .flatMap(report -> report.getReplicasList().stream())
            .filter(replica -> replica.getRole().equals("leader"))
            .toList();
    assertThat(leaders).isNotEmpty();
    return leaders;
  }

  private static List<String> offices(Fleet fleet) {
    return leaders(fleet).stream().map(it -> it.getShard() + " in term " + it.getTerm()).toList();
  }
}
