package dev.flotilla.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.known.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** A change of the program can give these seeds other runs, which then pass. */
class KnownBugsTest {
  @Test
  @ExpectedToFail("WORKS_WITHOUT_CENTRE")
  void aFleetsOnlyHostServesAfterARebootInACentralOutage() {
    assertThat(Simulation.run(1234).successes()).isPositive();
  }
}
