package dev.flotilla.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.flotilla.catalog.Quorums;
import dev.flotilla.control.store.MemoryCatalogStore;
import dev.flotilla.fleet.Role;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Voters;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The catalog while whole regions are away. A layout gives the sites of each region, and every site
 * has two routing replicas. The client and its databases are in the first region.
 */
class LostRegionsTest {
  private static final String FORTY_SITES = "5 5 5 5 5 5 5 5";
  private static final String UNEVEN = "3 14 9 6 4 2 1 1";
  private static final String FIVE_REGIONS = "3 2 2 2 2";

  private final List<Database> created = new ArrayList<>();
  private CatalogRig rig;
  private World world;

  @ParameterizedTest(name = "sites {0}, without regions {1}")
  @CsvSource({FORTY_SITES + ", 3 6", UNEVEN + ", 2 3", "3 6 5 1 1, 2 3", "3 9 1, 2", "3 7 1 1, 2"})
  void everythingWorksAtOnceAndUnderTheNextSequencer(String layout, String away) {
    start(layout);
    machines(numbers(away)).forEach(Machine::powerLoss);
    rig.runSeconds(2);
    assertServes();

    replaceSequencer();
    assertServes();
  }

  @ParameterizedTest(name = "sites {0}")
  @CsvSource({UNEVEN, "3 6 1 1 1"})
  void everythingWorksAfterAPowerCutThatTheLargestRegionDoesNotSurvive(String layout) {
    start(layout);
    MemoryCatalogStore.Image older = rig.store.copy();
    assertServes();
    machines(2).forEach(Machine::uninstall);
    world.machines().stream()
        .filter(machine -> !machine.name().equals(CatalogRig.CLIENT))
        .forEach(LostRegionsTest::reboot);
    rig.store.restore(older);
    rig.runSeconds(20);

    assertServes();
  }

  @Test
  void aVoterMayRebootWhileTwoRegionsAreAway() {
    start(FIVE_REGIONS);
    machines(2, 3).forEach(Machine::powerLoss);
    Machine voter = machines(4).getFirst();
    assertThat(voters().getCurrent().getVotersList()).contains(voter.name());
    voter.powerLoss();
    rig.runSeconds(2);
    assertServes();

    voter.restart();
    rig.runSeconds(5);
    assertThat(rig.status(voter.name()).getStuckList()).isEmpty();
  }

  @Test
  void twoRegionsMayLeaveAtTheMomentThatTwoOthersReturn() {
    start(FIVE_REGIONS);
    cutOff(2, 3);
    rig.runSeconds(19);
    world.network().heal();
    cutOff(4, 5);
    replaceSequencer();

    assertServes();
  }

  @ParameterizedTest(name = "sites {0}")
  @CsvSource({"3 1 1", "3 3 3", "3 9 1"})
  void oneOfThreeRegionsMayBeLostAfterAnotherHasReturnedInACentralOutage(String layout) {
    start(layout);
    assertAReturnedRegionStandsIn();
  }

  private void assertAReturnedRegionStandsIn() {
    machines(2).forEach(Machine::crash);
    rig.runSeconds(20);
    List<Machine> controls = rig.controls.stream().map(world::machine).toList();
    controls.forEach(Machine::crash);
    machines(2).forEach(Machine::restart);
    rig.runSeconds(10);

    machines(3).forEach(Machine::powerLoss);
    controls.forEach(Machine::restart);
    rig.runSeconds(6);

    assertServes();
  }

  @Test
  @ExpectedToFail("to contain a value")
  void soMayOneOfThreeRegionsWithOneReplicaEach() {
    start(1, "1 1 1");
    assertAReturnedRegionStandsIn();
  }

  @ParameterizedTest(name = "sites {0}")
  @CsvSource({"3 1 1", "3 3 3", "3 9 1"})
  void twoOfThreeRegionsStillOutlastAPowerCut(String layout) {
    start(layout);
    machines(2).forEach(Machine::uninstall);
    rig.runSeconds(20);

    world.machines().stream()
        .filter(machine -> !machine.name().equals(CatalogRig.CLIENT))
        .forEach(LostRegionsTest::reboot);
    rig.runSeconds(20);

    assertServes();
  }

  @Test
  void theVotesOfLostRegionsAreTakenSoThatMoreMayBeLostLater() {
    start("3 2 2 2 2 2 2");
    machines(2, 3).forEach(Machine::powerLoss);
    rig.runSeconds(19);
    machines(4, 5).forEach(Machine::powerLoss);
    replaceSequencer();

    assertServes();
  }

  @Test
  void whatTheFewestRegionsPublishedOutlivesTwoOfThemAndTheCentre() {
    start(FIVE_REGIONS);
    MemoryCatalogStore.Image older = rig.store.copy();
    cutOff(4, 5);
    Database app = rig.create("app");
    machines(1, 2).forEach(Machine::uninstall);
    List<Machine> controls = rig.controls.stream().map(world::machine).toList();
    controls.forEach(Machine::crash);
    controls.forEach(control -> control.disk().wipe());
    rig.store.restore(older);
    rig.runSeconds(3);
    world.network().heal();
    rig.runSeconds(2);

    assertThat(rig.lookUp(rig.replicas.getLast(), "app").getDatabasesList()).containsExactly(app);
    controls.forEach(Machine::restart);
    rig.sequencer();
    assertThat(rig.store.copy().rows().values())
        .anyMatch(it -> it.getDatabaseCreated().equals(app));
  }

  @Test
  void aLargeRegionPublishesNothingAloneEvenAfterAnotherHasLostItsVotes() {
    start("9 1 1");
    cutOff(2);
    rig.runSeconds(19);
    assertServes();
    cutOff(2, 3);

    CompletableFuture<Database> create = rig.send(rig.creating("app"));
    world.runUntil(create::isDone);

    assertThat(create).isCompletedExceptionally();
  }

  @Test
  void regionsThatMayLackAnEntryDenyNothing() {
    start("3 2 2 2 2 2 2 2");
    cutOff(4, 5, 6, 7, 8);
    rig.create("app");
    machines(1, 2, 3).forEach(Machine::powerLoss);
    rig.controls.forEach(control -> world.machine(control).powerLoss());
    rig.runSeconds(3);
    world.network().heal();
    rig.runSeconds(2);

    assertThat(rig.lookUp(rig.replicas.getLast(), "missing").getComplete()).isFalse();
  }

  /** Release 0.3.0 left every replica a voter, which is also how a new fleet begins. */
  @Test
  void votersThatWereChosenBySitesHandOverInAJointEntry() {
    start(FIVE_REGIONS);

    assertThat(voters().getPrevious())
        .isEqualTo(Quorums.among(world.topology().with(Role.ROUTING)));
    assertThat(voters().getCurrent().getVotersCount()).isEqualTo(15);
    assertThat(voters().getNomineesCount()).isEqualTo(7);
    assertThat(rig.status(rig.sequencer()).getChangesList()).noneMatch(it -> it.contains("vote"));
  }

  private void start(String layout) {
    start(2, layout);
  }

  private void start(int perSite, String layout) {
    rig = new CatalogRig(1, Topologies.regions(perSite, numbers(layout)), 3_000).withAccount();
    world = rig.world;
    rig.runSeconds(3);
  }

  private void assertServes() {
    assertThat(rig.findSequencer()).isPresent();
    created.add(rig.create("app-" + created.size()));
    rig.churn(1);
    for (Machine replica : List.of(machines(1).getFirst(), machines(1).getLast())) {
      assertThat(rig.list(replica.name())).isEqualTo(created);
      assertThat(rig.lookUp(replica.name(), "missing").getComplete()).isTrue();
    }
  }

  private void replaceSequencer() {
    world.machine(rig.sequencer()).powerLoss();
    rig.runSeconds(6);
  }

  private Voters voters() {
    return rig.store.copy().rows().values().stream()
        .filter(Entry::hasVoters)
        .toList()
        .getLast()
        .getVoters();
  }

  private void cutOff(int... regions) {
    world.network().partition(machines(regions).stream().map(Machine::name).toList());
  }

  private List<Machine> machines(int... regions) {
    List<String> names = Arrays.stream(regions).mapToObj(it -> "region-" + it).toList();
    return rig.replicas.stream()
        .map(world::machine)
        .filter(machine -> names.contains(machine.node().region()))
        .toList();
  }

  private static void reboot(Machine machine) {
    machine.powerLoss();
    machine.restart();
  }

  private static int[] numbers(String text) {
    return Splitter.on(' ').splitToStream(text).mapToInt(Integer::parseInt).toArray();
  }
}
