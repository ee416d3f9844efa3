package dev.flotilla.sim.fleet.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.sim.fleet.OneShard;
import dev.flotilla.wire.move.ShardLoad;
import dev.flotilla.wire.placer.HostPoll;
import dev.flotilla.wire.placer.HostSummary;
import dev.flotilla.wire.status.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LedgerReportsTest {
  @Test
  void thePlacerHearsOfEachLedgerShardOnce() {
    try (OneShard rig = new OneShard()) {
      rig.runSeconds(5);
      List<Integer> ledgers =
          rig.fleet.reports().values().stream()
              .flatMap(it -> it.getReplicasList().stream())
              .map(ReplicaStatus::getShard)
              .filter(Shards::isLedger)
              .distinct()
              .toList();
      HostPoll.Builder poll = HostPoll.newBuilder();
      rig.world.topology().with(Role.HOST).forEach(host -> poll.addHosts(host.name()));

      var answer =
          rig.client
              .context()
              .network()
              .call(rig.a.name(), FleetCalls.POLL_HOSTS, poll.build(), Duration.ofSeconds(2));

      assertThat(rig.world.await(answer).getHostsList())
          .flatExtracting(HostSummary::getLedgersList)
          .extracting(ShardLoad::getShard)
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(ledgers);
    }
  }
}
