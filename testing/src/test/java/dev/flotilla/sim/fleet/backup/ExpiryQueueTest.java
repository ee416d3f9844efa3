package dev.flotilla.sim.fleet.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.backup.archive.SnapshotParts;
import dev.flotilla.backup.upload.UploadSizes;
import dev.flotilla.fleet.Limits;
import dev.flotilla.fleet.Shards;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.FleetBackup;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.wire.raft.Position;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One host leads every shard, and the first shard's backup has parts that no snapshot names. */
class ExpiryQueueTest {
  private static final Duration RETENTION = Duration.ofSeconds(20);

  private final Fleet fleet = new Globe(1, 1, 1).switchOn(1, Set.of(), Limits.DEFAULT);
  private final World world = fleet.world();
  private final FleetBackup backup =
      new FleetBackup(fleet, RETENTION, /* isBucket= */ false, UploadSizes.DEFAULT);

  @AfterEach
  void close() {
    backup.close();
    fleet.close();
  }

  @Test
  void aSmallExpiryDelaysNoOtherShards() {
    assertOthersExpireBeside(10);
  }

  @Test
  @ExpectedToFail("old snapshots of shard")
  void aLargeExpiryDelaysNoOtherShards() {
    assertOthersExpireBeside(10_000);
  }

  private void assertOthersExpireBeside(int needlessParts) {
    world.machines().forEach(Machine::restart);
    fleet.awaitHealth();
    new Demand(fleet, 1, 10).start(0, 5);
    world.runFor(Duration.ofSeconds(10));
    Archive first = backup.stored().shard(Shards.FIRST_DATA_SHARD);
    Point start = new Point(Position.getDefaultInstance(), 0);
    for (int i = 0; i < needlessParts; i++) {
      first.store().put(first.root() + "/parts", SnapshotParts.nameOf(start, i), new byte[1]);
    }
    world.runFor(RETENTION);
    long now = World.wallTime(world.nanos()).toEpochMilli();
    world.runFor(RETENTION.multipliedBy(3));

    for (int shard : fleet.placedShards()) {
      if (shard != Shards.FIRST_DATA_SHARD) {
        assertThat(backup.stored().shard(shard).snapshots())
            .filteredOn(it -> it.timeMillis() < now)
            .as("old snapshots of shard %s", shard)
            .hasSizeLessThanOrEqualTo(1);
      }
    }
  }
}
