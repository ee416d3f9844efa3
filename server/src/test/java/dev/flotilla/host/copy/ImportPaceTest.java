package dev.flotilla.host.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.sim.World;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An import that could send 200 parts of 512 KiB a second. */
class ImportPaceTest {
  private final World world =
      new World(
          1, new Topology(List.of(new Topology.Node("a", "s", "r", EnumSet.allOf(Role.class)))));
  private long sent;
  private long backedUp;
  private final ImportPace pace = new ImportPace(world.context("a").loop(), () -> backedUp);

  @Test
  void itStaysWithinSecondsOfSlowBackup() {
    send();
    for (int tick = 0; tick < 300; tick++) {
      world.runFor(Duration.ofMillis(100));
      assertThat(sent - backedUp).isBetween(1L, 25L);
      backedUp++;
    }
  }

  @Test
  void aBackupThatMakesNoProgressHoldsItUpOnlyOnce() {
    send();
    world.runFor(Duration.ofSeconds(15));
    assertThat(sent).isGreaterThan(1_900);
  }

  private void send() {
    pace.after(++sent, 512 << 10).thenRun(() -> world.after(Duration.ofMillis(5), this::send));
  }
}
