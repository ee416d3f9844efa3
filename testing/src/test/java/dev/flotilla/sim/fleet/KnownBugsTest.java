package dev.flotilla.sim.fleet;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.sim.Machine;
import org.junit.jupiter.api.Test;

class KnownBugsTest {
  @Test
  @ExpectedToFail("UNAVAILABLE")
  void aFleetsOnlyHostServesAfterARebootInACentralOutage() {
    try (Fleet fleet = new Globe(1, 1, 1).boot(1)) {
      Machine host = fleet.world().machine("site-1-a");
      Notebook notebook = new Notebook(fleet, new Client(fleet), host, "notes");
      assertThat(fleet.world().await(notebook.write(host))).isTrue();

      fleet.world().machines().forEach(Machine::powerLoss);
      host.restart();
      fleet.world().runFor(ofSeconds(30));

      var read = notebook.read(host);
      assertThat(read.value()).as("%s", read).containsExactly(1L);
    }
  }
}
