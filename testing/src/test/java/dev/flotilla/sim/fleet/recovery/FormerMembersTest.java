package dev.flotilla.sim.fleet.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.runtime.Release;
import dev.flotilla.sim.Image;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.fleet.OneShard;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.catalog.Placement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A shard has left a, b and c. They return on an old disk, an empty one, and one that missed it.
 */
class FormerMembersTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyServeNothingOfTheirOwn(boolean areCutOff) {
    try (OneShard shard = new OneShard()) {
      Image old = moveAway(shard);

      assertThat(shard.fleet.edge(shard.client).shards().directory().known())
          .as("the placements that edges poll")
          .noneMatch(Placement::hasSettled);
      assertThatTheyRetire(shard, old, areCutOff);
    }
  }

  @Test
  void norIfTheMoveWasBeforeLevel6() {
    try (OneShard shard = new OneShard(OneShard.GLOBE.bootAs(1, new Release("0.5.0", 5, 5)))) {
      Image old = moveAway(shard);
      shard.world.machines().stream()
          .filter(Machine::isUp)
          .forEach(it -> it.restartAs(Release.THIS));
      shard.c.restartAs(Release.THIS);
      shard.c.crash();
      shard.runSeconds(15);
      Edge edge = shard.fleet.edge(shard.client);
      Deadline now = new Deadline(edge.context().loop());
      assertThat(shard.world.await(edge.management().fleet().finalizeUpgrade(now)).getLevel())
          .isEqualTo(Release.THIS.newestLevel());
      shard.runSeconds(5);

      assertThatTheyRetire(shard, old, /* areCutOff= */ true);
    }
  }

  /** Returns a's disk from before the move. */
  private static Image moveAway(OneShard shard) {
    shard.write(3);
    shard.runSeconds(2);
    Image old = shard.a.disk().synced();
    shard.c.crash();
    List.of(shard.c, shard.b, shard.a).forEach(host -> drain(shard, host));
    for (int i = 0; shard.replica(shard.a).or(() -> shard.replica(shard.b)).isPresent(); i++) {
      assertThat(i).as("seconds of the drain").isLessThan(120);
      shard.runSeconds(1);
    }
    shard.write(5);
    shard.runSeconds(5);
    return old;
  }

  private static void assertThatTheyRetire(OneShard shard, Image old, boolean areCutOff) {
    List<Machine> former = List.of(shard.a, shard.b, shard.c);
    former.forEach(Machine::crash);
    shard.a.disk().restore(old);
    shard.b.disk().wipe();
    if (areCutOff) {
      shard.world.network().isolate(shard.a.name(), shard.b.name(), shard.c.name());
    }
    former.forEach(Machine::restart);
    shard.runSeconds(20);

    long count = shard.world.await(shard.countAt(shard.a).exceptionally(_ -> 8L));
    assertThat(count).as("the rows that a's edge reads").isEqualTo(8);
    shard.world.network().heal();
    shard.runSeconds(20);
    assertThat(shard.count()).isEqualTo(8);
    former.forEach(it -> assertThat(shard.replica(it)).isEmpty());
  }

  private static void drain(OneShard shard, Machine host) {
    Edge edge = shard.fleet.edge(shard.client);
    NodeRecord record =
        edge.context().topology().records().stream()
            .filter(it -> it.getName().equals(host.name()))
            .findFirst()
            .orElseThrow();
    NodeRecord draining = record.toBuilder().setState(NodeRecord.State.DRAINING).build();
    Deadline now = new Deadline(edge.context().loop());
    shard.world.await(edge.management().fleet().putNode(draining, now));
    shard.runSeconds(3);
  }
}
