package dev.flotilla.sim.fleet.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.backup.upload.UploadSizes;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.fleet.Limits;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.FleetBackup;
import dev.flotilla.sim.fleet.Globe;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The third region is lost, and the hosts report disks of 100 MiB, of which 10 must stay free. */
class RegionRoomTest {
  private final Fleet fleet = new Globe(3, 3, 1).switchOn(1, Set.of(), Limits.DEFAULT);
  private final World world = fleet.world();
  private final FleetBackup backup =
      new FleetBackup(fleet, Duration.ofDays(7), /* isBucket= */ true, UploadSizes.DEFAULT);
  private long freeBytes = (10 << 20) + 100;

  @AfterEach
  void close() {
    backup.close();
    fleet.close();
  }

  @Test
  void itIsRestoredOnlyWhereItsBackupFits() {
    fleet.onStart((_, roles) ->
        roles.describeWith(
            it -> it.getLoadBuilder().setDiskBytes(100 << 20).setDiskFreeBytes(freeBytes)));
    world.machines().forEach(Machine::restart);
    fleet.awaitHealth();
    world.runFor(Duration.ofSeconds(10));
    fleet.expectTrouble();
    world.machines().stream()
        .filter(it -> it.node().region().equals("region-3"))
        .forEach(Machine::crash);
    world.runFor(Duration.ofSeconds(20));

    assertThat(world.awaitFailure(restore()))
        .hasMessageContainingAll("have room for 0", "nothing was changed");

    freeBytes = 50 << 20;
    assertThat(world.await(restore())).isNotEmpty();
  }

  private CompletableFuture<List<Integer>> restore() {
    Edge edge = fleet.edge(world.machine("site-1-a"));
    return edge.management()
        .regionRestores()
        .begin(
            "region-3", "region-2", /* acceptOlder= */ false, new Deadline(edge.context().loop()));
  }
}
