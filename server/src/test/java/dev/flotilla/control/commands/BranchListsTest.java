package dev.flotilla.control.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.control.CatalogRig;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.catalog.Seed;
import dev.flotilla.wire.routing.DatabasePage;
import dev.flotilla.wire.routing.ListDatabases;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BranchListsTest {
  private static final String REPLICA = "site-1-a";

  private final CatalogRig rig = CatalogRig.started();
  private final Database parent = rig.create("parent");

  @Test
  void manyQuickOnesAreAllServed() {
    ask(parent.getAccount(), 256).forEach(list -> assertThat(rig.world.await(list)).isNotNull());
  }

  @Test
  void anAccountsBacklogIsRefusedAndHoldsUpNoOther() {
    rig.world.machine(REPLICA).setBackgroundTime(Duration.ofMillis(100));
    long other = rig.createAccount("other").getId();

    var many = ask(parent.getAccount(), 256);
    var one = ask(other, 1);
    rig.world.runFor(Duration.ofMillis(500));
    assertThat(one.getFirst()).isCompleted();

    rig.runSeconds(1);
    assertThat(many).allMatch(CompletableFuture::isDone);
    assertThat(many)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .hasSizeBetween(200, 250)
        .allMatch(list -> Failure.of(list.exceptionNow()).code() == Code.OVERLOADED);
  }

  @Test
  void thoseThatWaitForAShardHoldUpNoOther() {
    long other = rig.createAccount("other").getId();
    List<Long> waiting = List.of(parent.getAccount(), rig.createAccount("third").getId());
    rig.shards.areHung = true;
    Route source = parent.getRoute();
    Seed seed = Seed.newBuilder().setShard(source.getShard()).setParentId(source.getId()).build();
    waiting.forEach(it -> rig.send(rig.creating("branch").setAccount(it).setSeed(seed)));
    rig.runSeconds(1);

    var stuck = waiting.stream().map(it -> ask(it, 1).getFirst()).toList();
    rig.world.runFor(Duration.ofMillis(100));
    var one = ask(other, 1).getFirst();
    rig.world.runFor(Duration.ofMillis(300));

    assertThat(stuck).noneMatch(CompletableFuture::isDone);
    assertThat(one).as("the other's list").isCompleted();
  }

  private List<CompletableFuture<DatabasePage>> ask(long account, int times) {
    ListDatabases branches =
        ListDatabases.newBuilder()
            .setAccount(account)
            .setParentId(parent.getRoute().getId())
            .build();
    return Stream.generate(() -> rig.call(REPLICA, RoutingCalls.LIST, branches))
        .limit(times)
        .toList();
  }
}
