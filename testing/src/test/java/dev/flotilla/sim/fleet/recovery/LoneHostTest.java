package dev.flotilla.sim.fleet.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.auth.Claims;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Client;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.sim.fleet.Notebook;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.NodeRecord;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fleet's only host has no other member that could tell it what it has lost. */
class LoneHostTest {
  private static final List<String> JOINERS = List.of("site-2-a", "site-3-a");

  private final Fleet fleet = new Globe(1, 3, 1).boot(1, Set.copyOf(JOINERS));
  private final World world = fleet.world();
  private final Machine host = world.machine("site-1-a");
  private final Database database = create();

  @AfterEach
  void close() {
    fleet.close();
  }

  @Test
  void itServesOnTheWordOfTheControlNodes() {
    fleet.store().setDown(true);
    rebootHost();

    world.await(Demand.write(fleet.edge(host), database));
  }

  @ParameterizedTest
  @ValueSource(strings = {"control-1", "control-2"})
  void aControlNodeThatMayHaveForgottenANewHostVouchesForNothing(String control) {
    fleet.store().setDown(true);
    world.machine(control).crash();
    world.machine(control).disk().wipe();
    world.machine(control).restart();
    rebootHost();
    assertThat(fleet.reports().get(host.name()).getStuckList())
        .anyMatch(line -> line.contains("waits to hear from the sequencer"));

    fleet.store().setDown(false);
    fleet.awaitHealth();
    world.await(Demand.write(fleet.edge(host), database));
  }

  @Test
  void withNoCentreAnOverrideIsRefusedAndChangesNothing() {
    List<Machine> centre = List.of(world.machine("control-1"), world.machine("control-2"));
    centre.forEach(Machine::crash);
    rebootHost();
    var api = fleet.edge(host).management().fleet();

    var answer = api.override(database.getRoute().getShard(), new Deadline(host.context().loop()));

    assertThat(world.awaitFailure(answer))
        .hasMessageContaining("the central region is out of reach, so nothing was changed");
    centre.forEach(Machine::restart);
    fleet.awaitHealth();
    assertThat(fleet.reports().get(host.name()).getReplicasList())
        .allMatch(replica -> replica.getTerm() >>> 32 == 0);
  }

  @Test
  void itHaltsOnTheDiskAndMarkThatItLeftUntilTheLaterMembersReturn() {
    Notebook notebook = new Notebook(fleet, new Client(fleet), host, "notes");
    host.crash();
    Runnable moveBack = host.disk().moveElsewhere();
    host.restart();
    grow();
    assertThat(world.await(notebook.write(host))).isTrue();
    world.runFor(ofSeconds(2));
    host.crash();
    JOINERS.forEach(name -> world.machine(name).crash());

    moveBack.run();
    host.restart();
    world.runFor(ofSeconds(20));
    assertThat(notebook.read(host).failure()).hasMessageContaining("has lost confirmed writes");

    JOINERS.forEach(name -> world.machine(name).restart());
    fleet.awaitHealth();
    assertThat(notebook.read(host).value()).containsExactly(1L);
  }

  private void grow() {
    for (String name : JOINERS) {
      fleet.awaitHealth();
      NodeRecord record =
          world.topology().records().stream()
              .filter(it -> it.getName().equals(name))
              .findFirst()
              .orElseThrow();
      Deadline deadline = new Deadline(host.context().loop());
      world.await(fleet.edge(host).management().fleet().putNode(record, deadline));
      world.machine(name).install();
      world.runFor(ofSeconds(30));
    }
    assertThat(fleet.reports().get(host.name()).getReplicasList())
        .allMatch(replica -> replica.getMembersCount() == 3);
  }

  private void rebootHost() {
    host.powerLoss();
    world.runFor(ofSeconds(10));
    host.restart();
    world.runFor(ofSeconds(6));
  }

  private Database create() {
    Deadline deadline = new Deadline(host.context().loop());
    Account made =
        world.await(
            fleet
                .edge(host)
                .management()
                .accounts()
                .create("acme", OptionalLong.empty(), OptionalLong.empty(), deadline));
    Claims.Api account = new Claims.Api(made.getId(), "acme", made.getLedgerShard());
    return world.await(NewDatabases.create(fleet.edge(host), account, NewDatabases.empty("app")));
  }
}
