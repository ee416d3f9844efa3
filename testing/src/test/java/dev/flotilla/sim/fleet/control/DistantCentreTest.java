package dev.flotilla.sim.fleet.control;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Census;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Creates and deletes where every two sites, and each site and the centre, are far apart. */
class DistantCentreTest {
  private final Fleet fleet = new Globe(1, 3, 1).boot(1);
  private final World world = fleet.world();
  private final Demand demand = new Demand(fleet, 1, 0);

  @AfterEach
  void close() {
    fleet.close();
  }

  @Test
  void aCreateTakesThreeRoundTrips() {
    setRoundTripMillis(100);
    demand.start(5, 0);
    world.runFor(ofSeconds(10));

    assertThat(demand.failures).isEmpty();
    assertThat(demand.createMillis.getMean()).isBetween(200.0, 310.0);
  }

  @Test
  void itTakesNoMoreAfterARestOrUnderANewSequencer() {
    setRoundTripMillis(100);
    demand.start(5, 0);
    world.runFor(ofSeconds(10));
    demand.stop();
    assertThat(millisOfCreateAfterRest()).isBetween(200L, 340L);

    fleet.handOver(world.machine("control-1"));
    assertThat(millisOfCreateAfterRest()).isBetween(200L, 340L);
    assertThat(demand.failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 250})
  void aPlannedHandoverFailsNoCreateOrDelete(int roundTripMillis) {
    setRoundTripMillis(roundTripMillis);
    demand.start(100, 0);
    world.runFor(ofSeconds(3));

    Machine sequencer = world.machine("control-1");
    world.await(fleet.handOver(sequencer));
    sequencer.crash();
    world.runFor(ofSeconds(4));

    assertThat(Census.kinds(fleet).get("sequencer")).containsExactly("control-2");
    assertThat(demand.failures).isEmpty();
  }

  private long millisOfCreateAfterRest() {
    world.runFor(ofSeconds(30));
    demand.start(1, 0);
    demand.stop();
    world.runFor(ofSeconds(3));
    return demand.createMillis.getMaxValue();
  }

  /** That is the mean. The network adds up to half to each message's least delay. */
  private void setRoundTripMillis(int millis) {
    long least = ofMillis(millis).toNanos() * 2 / 5;
    world.network().setLatency((from, to) -> from.site().equals(to.site()) ? 100_000 : least);
    world.runFor(ofSeconds(10));
  }
}
