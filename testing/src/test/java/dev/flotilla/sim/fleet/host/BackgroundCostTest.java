package dev.flotilla.sim.fleet.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.fleet.Role;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.sim.SimNetwork.Message;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.OneShard;
import dev.flotilla.wire.catalog.Database;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a fleet of seven hosts and its centre spend beside queries, in counts that do not vary. */
class BackgroundCostTest {
  private static final int RUNS = 20;

  private final OneShard shard = new OneShard();
  private long messages;
  private long witnessMessages;
  private long syncsBefore;

  @BeforeEach
  void startCounting() {
    shard.runSeconds(5);
    shard.world.network().observe(_ -> messages++);
    syncsBefore = syncs();
  }

  @AfterEach
  void close() {
    shard.close();
  }

  @Test
  void anIdleSecond() {
    shard.world.network().observe(it -> witnessMessages += isOfRoutingWitness(it) ? 1 : 0);
    shard.runSeconds(RUNS);

    assertThat((messages - witnessMessages) / RUNS).isLessThanOrEqualTo(900);
    assertThat(witnessMessages / RUNS).as("four that poll seven hosts").isLessThanOrEqualTo(56);
    assertThat((syncs() - syncsBefore) / RUNS).isLessThanOrEqualTo(10);
  }

  @Test
  void aCreateAWriteAndADelete() {
    Edge edge = shard.fleet.edge(shard.a);
    for (int run = 0; run < RUNS; run++) {
      Database brief =
          shard.world.await(NewDatabases.create(edge, shard.account, NewDatabases.empty("brief")));
      shard.world.await(Demand.write(edge, brief));
      shard.world.await(NewDatabases.delete(edge, shard.account, "brief", ""));
    }

    assertThat(messages / RUNS).as("with that time's heartbeats").isLessThanOrEqualTo(150);
    assertThat((syncs() - syncsBefore) / RUNS).isLessThanOrEqualTo(28);
  }

  private boolean isOfRoutingWitness(Message message) {
    return message.method().equals(FleetCalls.POLL_HOSTS)
        && Stream.of(message.from(), message.to())
            .noneMatch(node -> shard.world.machine(node).node().has(Role.CONTROL));
  }

  private long syncs() {
    return shard.world.machines().stream().mapToLong(it -> it.disk().syncs()).sum();
  }
}
