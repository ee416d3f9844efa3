package dev.flotilla.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.known.ExpectedToFail;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class KnownBugsTest {
  /** For how long an edge asks again before it refuses a create. */
  private static final Duration PATIENCE = Duration.ofMillis(1_800);

  @Test
  @ExpectedToFail("time with no sequencer")
  void aPlannedHandoverRefusesNoCreateWhereTheSitesAreFarAway() {
    CatalogRig rig = CatalogRig.started();
    long oneWay = Duration.ofMillis(250).toNanos();
    rig.world.network().setLatency((from, to) -> from.site().equals(to.site()) ? 100_000 : oneWay);
    rig.runSeconds(10);
    assertThat(rig.sequencer()).isEqualTo(rig.controls.getFirst());

    long start = rig.world.nanos();
    rig.stop(rig.controls.getFirst());
    rig.world.runUntil(() -> rig.findSequencer().equals(Optional.of(rig.controls.getLast())));

    assertThat(Duration.ofNanos(rig.world.nanos() - start))
        .as("time with no sequencer")
        .isLessThan(PATIENCE);
  }
}
