package dev.flotilla.control.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.control.CatalogRig;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Topologies;
import dev.flotilla.wire.catalog.Database;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardProbesTest {
  private static final int SITES = 3;

  @Test
  void everyIdleShardTakesChangesAsSoonAsItIsBackFromAnOutage() {
    CatalogRig rig = new CatalogRig(1, Topologies.fleet(SITES, 16, 2), 3_000).withAccount();
    List<Database> databases =
        IntStream.range(0, 90)
            .mapToObj(i -> rig.creating("app-" + i).setNearSite("site-" + (1 + i % SITES)))
            .map(create -> rig.world.await(rig.send(create)))
            .toList();
    assertThat(rig.shards.shards).as("more than a second's turns").hasSizeGreaterThan(80);

    rig.shards.shards.values().forEach(shard -> shard.leaderless = true);
    rig.runSeconds(8);
    assertThat(rig.world.awaitFailure(rig.send(rig.deleting("app-0"))).code())
        .isEqualTo(Code.UNAVAILABLE);
    rig.shards.shards.values().forEach(shard -> shard.leaderless = false);
    rig.world.runFor(Duration.ofMillis(300));

    databases.stream()
        .map(database -> rig.send(rig.deleting(database.getName())))
        .toList()
        .forEach(rig.world::await);
    assertThat(rig.shards.objects()).isEmpty();
  }
}
