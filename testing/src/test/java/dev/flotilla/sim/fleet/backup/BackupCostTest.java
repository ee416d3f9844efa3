package dev.flotilla.sim.fleet.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.backup.MemoryBlobs;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.backup.upload.UploadSizes;
import dev.flotilla.fleet.Limits;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.FleetBackup;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three hosts with 15 shards, and a bucket with production's settings. */
class BackupCostTest {
  private static final int HOSTS = 3;

  /** A minute has 15 rounds, and the catalog's makes three requests. */
  private static final int ROUNDS = 15;

  private static final int OF_CATALOG = 3 * ROUNDS;

  private final Fleet fleet = new Globe(1, HOSTS, 1).switchOn(1, Set.of(), Limits.DEFAULT);
  private final World world = fleet.world();
  private final FleetBackup backup =
      new FleetBackup(fleet, Duration.ofDays(7), /* isBucket= */ true, UploadSizes.DEFAULT);

  BackupCostTest() {
    world.machines().forEach(Machine::restart);
    fleet.awaitHealth();
  }

  @AfterEach
  void close() {
    backup.close();
    fleet.close();
  }

  @Test
  void requestsGrowWithHostsAndNotWithShards() {
    Demand demand = new Demand(fleet, 3, 60);
    world.runFor(Duration.ofSeconds(40));
    assertThat(requestsInMinute()).isLessThan(OF_CATALOG + HOSTS * ROUNDS * 6);

    // A bundle with entries is followed by one with their marks, which takes a put and a delete.
    demand.start(0, 20);
    assertThat(requestsInMinute()).isLessThan(OF_CATALOG + HOSTS * ROUNDS * 9);
    assertThat(backup.main.objects().names("/bundles/")).hasSizeLessThan(HOSTS * 10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"fleet/", "/shard-1003/"})
  void whatWasEmptiedIsFilledAgainLongBeforeItsReview(String folder) {
    new Demand(fleet, 1, 10).start(0, 5);
    world.runFor(Duration.ofSeconds(20));
    backup.main.objects().names(folder).forEach(backup.main.objects().objects::remove);
    world.runFor(Duration.ofSeconds(40));

    for (int shard = 1000; shard < 1012; shard++) {
      assertThat(backup.stored().shard(shard).latest().completeAsOf())
          .isAfter(World.wallTime(world.nanos()).minus(Chain.MAX_LAG));
    }
  }

  /** One object of a busy shard goes, and a later one is there to hide that. */
  @ParameterizedTest
  @ValueSource(strings = {"/parts/", "/snapshots/", "/log/", "/pointers/", "/bundles/"})
  void oneLostObjectIsMadeGoodWithinTwentySeconds(String kind) {
    new Demand(fleet, 1, 1).start(0, 5);
    world.runFor(Duration.ofSeconds(60));
    Archive busy =
        IntStream.range(1000, 1012)
            .mapToObj(backup.stored()::shard)
            .max(Comparator.comparingLong(it -> it.latest().logBytes()))
            .orElseThrow();
    MemoryBlobs store = backup.main.objects();
    List<String> names = store.names(kind.equals("/bundles/") ? kind : busy.root() + kind);
    (kind.equals("/bundles/") ? names : names.subList(0, 1)).forEach(store.objects::remove);
    world.runFor(Duration.ofSeconds(20));

    assertThat(isWholeAndCurrent(busy)).isTrue();
  }

  private boolean isWholeAndCurrent(Archive archive) {
    long due = World.wallTime(world.nanos()).minus(Chain.MAX_LAG).toEpochMilli();
    return archive
        .listFromNewest()
        .fromNewest()
        .filter(it -> archive.isWhole(it.snapshot()) && it.completeMillis() > due)
        .isPresent();
  }

  @Test
  void aSlowBucketKeepsWithinTheLag() {
    new Demand(fleet, 1, 30).start(0, 10);
    world.runFor(Duration.ofSeconds(20));
    backup.main.setDelay(Duration.ofMillis(500));
    var _ = requestsInMinute();
  }

  private long requestsInMinute() {
    long before = backup.main.requests();
    for (int i = 0; i < 240; i++) {
      world.runFor(Duration.ofMillis(250));
      assertThat(fleet.reports().values())
          .extracting(NodeStatus::getBackupLagMillis)
          .allMatch(lag -> lag < Chain.MAX_LAG.toMillis());
    }
    return backup.main.requests() - before;
  }
}
