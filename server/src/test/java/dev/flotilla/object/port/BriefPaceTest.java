package dev.flotilla.object.port;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.sim.World;
import dev.flotilla.sql.resource.NeedsWorker;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BriefPaceTest {
  private final World world =
      new World(1, new Topology(List.of(new Topology.Node("a", "a", "r", Set.of(Role.HOST)))));
  private final BriefPace pace = new BriefPace(world.context("a").loop(), _ -> Runnable::run);

  @Test
  void aSlowTurnStaysOnTheLoopForLongerIfWritersWaitForIt() {
    assertThat(slowStepsAllowed(pace.start())).isEqualTo(4);
    assertThat(slowStepsAllowed(pace.start(/* isAwaited= */ true))).isEqualTo(16);
  }

  private int slowStepsAllowed(BriefPace started) {
    for (int steps = 0; ; steps++) {
      try {
        started.onProgress();
      } catch (NeedsWorker _) {
        return steps;
      }
      world.runFor(Duration.ofMillis(1));
    }
  }
}
