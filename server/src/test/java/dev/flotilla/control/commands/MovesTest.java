package dev.flotilla.control.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.catalog.Changes;
import dev.flotilla.control.CatalogRig;
import dev.flotilla.fleet.Shards;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.protocol.MoveCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.World;
import dev.flotilla.wire.backup.FeedQuery;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.catalog.Seed;
import dev.flotilla.wire.control.ChangeDatabase;
import dev.flotilla.wire.control.CreateDatabase;
import dev.flotilla.wire.move.Departure.Stage;
import dev.flotilla.wire.move.EndMove;
import dev.flotilla.wire.move.MoveDatabase;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The catalog's side of a move. The test reports for the target. */
class MovesTest {
  private final CatalogRig rig = CatalogRig.started();
  private final World world = rig.world;

  @Test
  void anyNumberOfMovesLeavesTwoEntriesAndACopyOfThemAddsUp() {
    Database app = rig.create("app");
    for (int i = 0; i < 12; i++) {
      Database moving = start(app);
      app = i % 3 == 0 ? rotate() : arrive(moving);
    }
    rig.churn(5);
    rig.runSeconds(50);
    assertThat(rig.store.copy().rows().values()).filteredOn(Changes::isLiveDatabase).hasSize(2);

    world.machine("site-2-a").powerLoss();
    world.machine("site-2-a").disk().wipe();
    world.machine("site-2-a").restart();
    rig.runSeconds(20);

    assertThat(rig.list("site-2-a")).containsExactly(app).isEqualTo(rig.shards.objects());
    assertThat(rig.stuck()).isEmpty();
    rig.delete("app");
    rig.runSeconds(50);
    assertThat(rig.store.copy().rows().values()).noneMatch(Changes::isLiveDatabase);
  }

  @Test
  void aCreateThatIsKeptForItsKeyNeverOutlastsTheDeleteOfTheMovedDatabase() {
    CreateDatabase.Builder create = rig.creating("app").setIdempotencyKey("k");
    Database first = world.await(rig.send(create));
    arrive(start(arrive(start(first))));
    rotate();
    rig.delete("app");
    rig.churn(5);
    rig.runSeconds(50);

    world.machine("site-2-a").powerLoss();
    world.machine("site-2-a").disk().wipe();
    world.machine("site-2-a").restart();
    rig.runSeconds(20);

    assertThat(rig.list("site-2-a")).isEmpty();
    assertThat(rig.stuck()).isEmpty();
    assertThat(world.await(rig.send(create))).isEqualTo(first);
  }

  @Test
  void aShardThatIsBeingRestoredIsToldOfTheOpenMovesFromIt() {
    Database moving = start(rig.create("app"));
    assertThat(leaving(moving.getRoute())).containsExactly(moving);
    assertThat(leaving(moving.getMovingTo())).isEmpty();

    Database moved = arrive(moving);
    assertThat(leaving(moving.getRoute())).isEmpty();

    Database again = start(moved);
    assertThat(leaving(moved.getRoute())).containsExactly(again);
    rotate();
    assertThat(leaving(moved.getRoute())).isEmpty();
  }

  @Test
  void aDeleteCallsOffAMoveThatHasNotFrozen() {
    start(rig.create("app"));
    rig.delete("app");
    rig.await(() -> rig.shards.objects().isEmpty());
  }

  @Test
  void aDeleteWaitsForTheTargetOfAFrozenMoveEvenUnderANewSequencer() {
    Database moving = start(rig.create("app"));
    rig.shards.answerToBar = Stage.FROZEN;
    world.machine(rig.sequencer()).crash();
    assertThat(world.awaitFailure(rig.send(rig.deleting("app"))).code())
        .isEqualTo(Code.UNAVAILABLE);

    CompletableFuture<Database> deleted = rig.send(rig.deleting("app"));
    world.runFor(Duration.ofMillis(500));
    report(moving);
    assertThat(world.await(deleted).getRoute()).isEqualTo(moving.getMovingTo());
    rig.await(() -> rig.shards.objects().isEmpty());
  }

  @Test
  void aBranchFollowsASourceThatMovedAfterItsSnapshot() {
    Database app = rig.create("app");
    Seed.Builder seed =
        Seed.newBuilder()
            .setShard(app.getRoute().getShard())
            .setLayer(app.getRoute().getSequence())
            .setParent("app")
            .setSourceId(app.getRoute().getId());
    Database moved = arrive(start(app));

    Database branch = world.await(rig.send(rig.creating("branch").setSeed(seed)));
    assertThat(branch.getRoute().getShard()).isEqualTo(moved.getRoute().getShard());
    assertThat(branch.getSeed().getLayer()).isEqualTo(moved.getRoute().getSequence());
  }

  @Test
  void anOrderMayBeRepeatedButNotContradicted() {
    Database app = rig.create("app");
    Database moving = start(app);
    assertThat(start(app)).isEqualTo(moving);
    assertThat(world.awaitFailure(order(app.getRoute().getShard())).code())
        .isEqualTo(Code.CONFLICT);
    arrive(moving);
    assertThat(world.awaitFailure(order(1)).code()).isEqualTo(Code.BAD_REQUEST);
    assertThat(world.awaitFailure(order(99_999)).code()).isEqualTo(Code.BAD_REQUEST);
  }

  @Test
  void aChangeThatIsRefusedLeavesAMoveAlone() {
    Database moving = start(rig.create("app"));
    ChangeDatabase.Builder change =
        ChangeDatabase.newBuilder().setAccount(moving.getAccount()).setName("app");
    change.getReadRegionsBuilder().addNames("nowhere");

    assertThat(
            world
                .awaitFailure(
                    rig.call(rig.sequencer(), ControlCalls.CHANGE_DATABASE, change.build()))
                .code())
        .isEqualTo(Code.BAD_REQUEST);

    MoveDatabase watch =
        MoveDatabase.newBuilder().setAccount(moving.getAccount()).setName("app").build();
    assertThat(rig.manage(MoveCalls.WATCH, watch)).isEqualTo(moving);
  }

  private List<Database> leaving(Route from) {
    rig.runSeconds(1);
    FeedQuery query = FeedQuery.newBuilder().setShard(from.getShard()).build();
    var network = world.context("site-2-a").network();
    return world
        .await(network.call(rig.sequencer(), BackupCalls.FEED, query, Duration.ofSeconds(5)))
        .getLeavingList();
  }

  private Database start(Database database) {
    int shard =
        rig.placements().stream()
            .map(Placement::getShard)
            .filter(it -> !Shards.isLedger(it) && it != database.getRoute().getShard())
            .findFirst()
            .orElseThrow();
    return world.await(order(shard));
  }

  private CompletableFuture<Database> order(int shard) {
    return rig.call(rig.sequencer(), MoveCalls.START, aboutApp().setShard(shard).build());
  }

  private Database arrive(Database moving) {
    report(moving);
    return rig.manage(MoveCalls.WATCH, aboutApp().build());
  }

  private void report(Database moving) {
    Database.Builder there = moving.toBuilder().setRoute(moving.getMovingTo());
    rig.world.await(
        rig.call(rig.sequencer(), MoveCalls.END, EndMove.newBuilder().setDatabase(there).build()));
  }

  private Database rotate() {
    var change = ChangeDatabase.newBuilder().setAccount(rig.account.getId()).setName("app");
    return rig.manage(ControlCalls.CHANGE_DATABASE, change.setRotateTokens(true).build());
  }

  private MoveDatabase.Builder aboutApp() {
    return MoveDatabase.newBuilder().setAccount(rig.account.getId()).setName("app");
  }
}
