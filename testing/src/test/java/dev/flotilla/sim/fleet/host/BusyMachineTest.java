package dev.flotilla.sim.fleet.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.auth.Claims;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.wire.catalog.Account;
import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The only site stands still for a while, as on a machine that is short of CPU. */
class BusyMachineTest {
  @ParameterizedTest
  @ValueSource(ints = {1_300, 1_700, 2_500, 3_500, 6_000})
  void aCreateThatArrivesAsTheSiteWakesIsMade(int stallMillis) {
    try (Fleet fleet = new Globe(1, 1, 1).boot(1)) {
      World world = fleet.world();
      Machine site = world.machine("site-1-a");
      Edge edge = fleet.edge(site);
      Account made =
          world.await(
              edge.management()
                  .accounts()
                  .create(
                      "acme",
                      OptionalLong.empty(),
                      OptionalLong.empty(),
                      new Deadline(edge.context().loop())));
      Claims.Api account = new Claims.Api(made.getId(), "acme", made.getLedgerShard());

      site.pause();
      world.runFor(Duration.ofMillis(stallMillis));
      site.resume();

      assertThat(
              world.await(NewDatabases.create(edge, account, NewDatabases.empty("app"))).getName())
          .isEqualTo("app");
    }
  }
}
