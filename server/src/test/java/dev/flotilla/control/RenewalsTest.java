package dev.flotilla.control;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.locate.AccountCache;
import dev.flotilla.edge.locate.Reads;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.routing.ShardDirectory;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.sim.Machine;
import dev.flotilla.wire.control.RotateGroup;
import dev.flotilla.wire.routing.AccountQuery;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An edge with many busy accounts, whose views one answer renews. */
class RenewalsTest {
  private final CatalogRig rig = CatalogRig.started();
  private final List<Long> accounts =
      IntStream.range(0, 20).mapToObj(i -> rig.createAccount("org-" + i).getId()).toList();
  private final AccountCache cache;

  RenewalsTest() {
    NodeContext edge = rig.world.context(CatalogRig.CLIENT);
    RoutingClient routing = new RoutingClient(edge);
    ShardClient shards = new ShardClient(edge, new ShardDirectory(edge, routing));
    cache = new AccountCache(edge.loop(), new Reads(routing, shards));
    useAllFor(3);
  }

  @Test
  void itAsksOnceASecondForAllOfThem() {
    AtomicInteger calls = new AtomicInteger();
    rig.world.network().observe(it -> calls.addAndGet(it.body() instanceof AccountQuery ? 1 : 0));
    useAllFor(10);

    assertThat(calls).hasValueBetween(9, 11);
  }

  @Test
  void eachRotationIsKnownWithinTwoSeconds() {
    for (long account : accounts) {
      rig.world.await(rotate(account));
      useAllFor(2);
      assertThat(generation(account)).isOne();
    }
  }

  @Test
  void soAreThoseThatTheReplicaNoLongerLists() {
    accounts.stream().map(this::rotate).toList().forEach(rig.world::await);
    IntStream.range(0, 300)
        .mapToObj(_ -> rotate(rig.account.getId()))
        .toList()
        .forEach(rig.world::await);
    useAllFor(2);

    assertThat(accounts).map(this::generation).containsOnly(1);
  }

  @Test
  void soAreThoseFromBeforeTheReplicaRestarted() {
    accounts.stream().map(this::rotate).toList().forEach(rig.world::await);
    rig.world.machine("site-1-a").restart();
    rig.awaitHealth();
    rig.churn(2);
    useAllFor(2);

    assertThat(accounts).map(this::generation).containsOnly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300})
  void rotationsOfIdleAccountsAreKnownOnceNoReplicaCanBeAsked(int otherChanges) {
    rig.runSeconds(60);
    Stream.concat(accounts.stream(), nCopies(otherChanges, rig.account.getId()).stream())
        .map(this::rotate)
        .toList()
        .forEach(rig.world::await);
    rig.runSeconds(5);
    rig.replicas.stream().map(rig.world::machine).forEach(Machine::powerLoss);

    assertThat(accounts).map(this::generation).containsOnly(1);
  }

  @Test
  void anIdleEdgeAsksOneQuestionForAllOfThem() {
    AtomicInteger calls = new AtomicInteger();
    rig.world.network().observe(it -> calls.addAndGet(it.body() instanceof AccountQuery ? 1 : 0));
    rig.runSeconds(60);

    assertThat(calls).hasValueBetween(19, 31);
  }

  private CompletableFuture<?> rotate(long account) {
    RotateGroup rotate = RotateGroup.newBuilder().setAccount(account).setName("default").build();
    return rig.call(rig.sequencer(), ControlCalls.ROTATE_GROUP, rotate);
  }

  private int generation(long account) {
    return rig.world.await(cache.group(account, "default")).getTokenGeneration();
  }

  private void useAllFor(int seconds) {
    for (int turn = 0; turn < seconds * 100; turn++) {
      generation(accounts.get(turn % accounts.size()));
      rig.world.runFor(Duration.ofMillis(10));
    }
  }
}
