package dev.flotilla.sim.fleet;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.auth.Claims;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fleet's only host reboots while the central store is down. */
class LoneHostTest {
  private final Fleet fleet = new Globe(1, 1, 1).boot(1);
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
