package dev.flotilla.host.usage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.sim.MemoryStore;
import dev.flotilla.wire.move.ShardLoad;
import dev.flotilla.wire.placer.HostPoll;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LoadMeterTest extends OneDatabase {
  @Test
  void thePlacerHearsOfSharedPagesOnlyOnce() {
    rig.run(database, fill(500));
    for (int i = 0; i < 20; i++) {
      rig.branch(rig.snapshot(database));
    }
    long sizes = rig.summary("a").getBytes();

    assertThat(bytesWithTablesOf(2 << 20)).isLessThan(sizes * 6 / 10);
    assertThat(bytesWithTablesOf(sizes * 6 / 10)).isEqualTo(sizes);
  }

  private long bytesWithTablesOf(long bytes) {
    ((MemoryStore) world.context("a").store()).setTableBytes(bytes);
    world.runFor(Duration.ofSeconds(10));
    var poll =
        world
            .context("b")
            .network()
            .call("a", FleetCalls.POLL_HOSTS, HostPoll.getDefaultInstance(), Duration.ofSeconds(1));
    return world.await(poll).getHosts(0).getShardsList().stream()
        .filter(it -> it.getShard() == HostRig.SHARD)
        .mapToLong(ShardLoad::getBytes)
        .sum();
  }
}
