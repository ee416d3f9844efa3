package dev.flotilla.sim.fleet.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.OneShard;
import dev.flotilla.wire.catalog.Database;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One shard, whose hosts take up to half a second to fetch a record that is not in memory. */
class ColdStoreTest {
  private static final Duration FETCH_TIME = Duration.ofMillis(500);

  private final OneShard shard = new OneShard();
  private final World world = shard.world;
  private final List<Database> sleepers;

  ColdStoreTest() {
    shard.write(1);
    sleepers = IntStream.range(0, 10).mapToObj(this::branch).toList();
    // A flush leaves a restart no entry to apply, which would bring the records back.
    List.of(shard.a, shard.b, shard.c).forEach(it -> it.disk().flushSoon());
    shard.runSeconds(2);
    List.of(shard.a, shard.b, shard.c).forEach(Machine::restart);
    shard.fleet.awaitHealth();
    shard.write(1);
    List.of(shard.a, shard.b, shard.c).forEach(it -> it.disk().fetchTime = FETCH_TIME);
  }

  @AfterEach
  void close() {
    shard.close();
  }

  @Test
  void aDatabaseThatIsAwakeDoesNotWaitForThoseThatWake() {
    var edge = shard.fleet.edge(shard.client);
    List<CompletableFuture<Long>> waking =
        sleepers.stream().map(it -> Demand.count(edge, it)).toList();
    world.runFor(FETCH_TIME.dividedBy(10));

    assertThat(shard.count()).isEqualTo(2);
    assertThat(waking).anyMatch(it -> !it.isDone());
    assertThat(waking.stream().map(world::await)).containsOnly(1L);
  }

  @Test
  void followersApplyWhatTheyHadToFetchRecordsFor() {
    var edge = shard.fleet.edge(shard.client);
    sleepers.stream().map(it -> Demand.write(edge, it)).toList().forEach(world::await);
    shard.awaitThreeCopies();
    world.machine(shard.replica(shard.a).orElseThrow().getLeader()).restart();
    shard.fleet.awaitHealth();

    assertThat(sleepers.stream().map(it -> world.await(Demand.count(edge, it)))).containsOnly(2L);
  }

  private Database branch(int number) {
    var wanted = NewDatabases.branch("sleeper-" + number, "", "app");
    return world.await(NewDatabases.create(shard.fleet.edge(shard.client), shard.account, wanted));
  }
}
