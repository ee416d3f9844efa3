package dev.flotilla.sim.fleet.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Image;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.OneShard;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.placer.HostPoll;
import dev.flotilla.wire.raft.Envelope;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two of a shard's disks go back to just before a create, which the third had missed. The centre is
 * lost at that moment, so no witness has seen it, and the catalog has not noted its delivery.
 */
class YoungDatabaseTest {
  private final OneShard shard = new OneShard();
  private final List<Machine> members = List.of(shard.a, shard.b, shard.c);

  @AfterEach
  void close() {
    shard.close();
  }

  /** With the pause, the routing replicas know the create to be published, and offer it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 300})
  void itGets503ThroughRestartsAndFailovers(int pauseMillis) {
    shard.write(3);
    shard.runSeconds(2);
    Image oldA = shard.a.disk().synced();
    Image oldB = shard.b.disk().synced();
    shard
        .world
        .network()
        .dropIf(it ->
            it.body() instanceof HostPoll
                || (it.body() instanceof Envelope && it.to().equals(shard.c.name())));
    Database young = createOnTheShard();
    shard.world.await(Demand.write(edge(), young));
    shard.world.runFor(Duration.ofMillis(pauseMillis));
    shard.world.machine("control-1").crash();
    shard.world.machine("control-2").crash();
    members.forEach(Machine::crash);
    shard.world.network().dropIf(_ -> false);
    shard.a.disk().restore(oldA);
    shard.b.disk().restore(oldB);
    members.forEach(Machine::restart);
    shard.runSeconds(15);

    assertOnlyTheYoungOneIsRefused(young);
    for (Machine member : members) {
      member.restart();
      shard.runSeconds(5);
      assertOnlyTheYoungOneIsRefused(young);
    }
  }

  private Database createOnTheShard() {
    for (int i = 0; ; i++) {
      assertThat(i).as("creates on other shards").isLessThan(200);
      Edge home = shard.fleet.edge(shard.a);
      Database made =
          shard.world.await(
              NewDatabases.create(home, shard.account, NewDatabases.empty("young-" + i)));
      if (made.getRoute().getShard() == shard.number) {
        return made;
      }
    }
  }

  private void assertOnlyTheYoungOneIsRefused(Database young) {
    assertThat(shard.count()).isEqualTo(3);
    assertThat(shard.world.awaitFailure(Demand.write(edge(), young)).code())
        .isEqualTo(Code.UNAVAILABLE);
    var described = edge().management().databases().describe(shard.account, young.getName());
    assertThat(shard.world.awaitFailure(described).code()).isEqualTo(Code.UNAVAILABLE);
  }

  private Edge edge() {
    return shard.fleet.edge(shard.client);
  }
}
