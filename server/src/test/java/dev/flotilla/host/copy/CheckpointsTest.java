package dev.flotilla.host.copy;

import static dev.flotilla.host.HostRig.GRANT;
import static dev.flotilla.host.HostRig.HISTORY;
import static dev.flotilla.host.HostRig.OTHER_SHARD;
import static dev.flotilla.host.HostRig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.flotilla.host.MoveRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.pages.Page;
import dev.flotilla.pages.VolumeCheckpoints;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.protocol.EdgeCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.copy.CheckpointCall;
import dev.flotilla.wire.copy.Requester;
import dev.flotilla.wire.copy.RestoreDatabase;
import dev.flotilla.wire.copy.Snapshot;
import dev.flotilla.wire.copy.TakeSnapshot;
import dev.flotilla.wire.move.Pulled;
import dev.flotilla.wire.pages.Checkpoint;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CheckpointsTest extends OneDatabase {
  private static final String REWRITE = "UPDATE t SET v = randomblob(4000) WHERE rowid <= 100";
  private static final String ORIGINAL = "SELECT count(*) FROM t WHERE typeof(v) = 'text'";

  @BeforeEach
  void fillAndMark() {
    raiseLevel();
    rig.run(database, fill(300));
    world.await(change(CopyCalls.ADD_CHECKPOINT, database, "first"));
  }

  @Test
  void outlivesItsHistoryAFailoverAndMoves() {
    rig.run(database, REWRITE, "DELETE FROM t WHERE rowid > 200", "VACUUM");
    expireHistory();
    world.machine("a").crash();
    world.runFor(Duration.ofSeconds(5));
    world.machine("a").restart();
    MoveRig moves = new MoveRig(rig);
    Database back = moves.move(moves.move(database, OTHER_SHARD), SHARD);

    Database branch = rig.branch(at(back, "first"));
    assertThat(rig.number(branch, ORIGINAL)).isEqualTo(300);
    restore(back, at(back, "first"));
    assertThat(rig.number(back, ORIGINAL)).isEqualTo(300);
  }

  @Test
  void isBilledForThePagesThatItAloneKeeps() {
    long whole = storageBytes();
    world.await(change(CopyCalls.ADD_CHECKPOINT, database, "twin"));
    rig.run(database, REWRITE);
    world.runFor(HISTORY.dividedBy(2));
    assertThat(storageBytes()).isEqualTo(whole);

    expireHistory();
    assertThat(storageBytes()).isEqualTo(whole + 100 * Page.BYTES);
    world.await(change(CopyCalls.REMOVE_CHECKPOINT, database, "twin"));
    expireHistory();
    assertThat(storageBytes()).isEqualTo(whole + 100 * Page.BYTES);
    assertThat(rig.summary("a").getBytes()).isEqualTo(storageBytes());

    int records = rig.pageRecords("b", SHARD);
    world.await(change(CopyCalls.REMOVE_CHECKPOINT, database, "first"));
    assertThat(storageBytes()).isEqualTo(whole);
    world.runUntil(() -> rig.pageRecords("b", SHARD) <= records - 100);
    assertThat(rig.summary("a").getBytes()).isEqualTo(whole);
  }

  @Test
  void aBranchOfItOutlivesIt() {
    rig.run(database, "DELETE FROM t", "VACUUM");
    expireHistory();
    Database branch = rig.branch(at(database, "first"));
    world.await(change(CopyCalls.REMOVE_CHECKPOINT, database, "first"));
    expireHistory();

    assertThat(rig.number(branch, ORIGINAL)).isEqualTo(300);
  }

  @Test
  void usingItKeepsNoHistoryFromExpiring() {
    rig.run(database, REWRITE);
    expireHistory();
    rig.run(database, REWRITE);
    for (int i = 0; i < 10; i++) {
      at(database, "first");
      world.runFor(HISTORY.dividedBy(5));
    }

    assertThat(rig.describe(database).getUsage().getHistoryBytes()).isZero();
  }

  @Test
  void removingItCallsOffAMoveThatIsCopyingItsPages() {
    rig.run(database, REWRITE);
    expireHistory();
    MoveRig moves = new MoveRig(rig);
    world.network().dropIf(it -> it.body() instanceof Pulled);
    Database moving = moves.start(database, OTHER_SHARD);
    world.runFor(Duration.ofSeconds(1));
    world.await(change(CopyCalls.REMOVE_CHECKPOINT, database, "first"));
    world.runFor(Duration.ofSeconds(20));

    assertThat(moves.awaitReport(moving).getObstacle()).contains("called off");
  }

  @Test
  void aTakenNameAFullListAndAnAccountOverItsLimitAreRefused() {
    Checkpoint.Builder rival = Checkpoint.newBuilder().setId(1).setName("first");
    assertThat(world.awaitFailure(send(CopyCalls.ADD_CHECKPOINT, database, rival)).code())
        .isEqualTo(Code.CONFLICT);
    for (int i = 1; i < VolumeCheckpoints.MOST; i++) {
      world.await(change(CopyCalls.ADD_CHECKPOINT, database, "more-" + i));
    }
    assertThat(world.awaitFailure(change(CopyCalls.ADD_CHECKPOINT, database, "last")))
        .hasMessageContaining("100 checkpoints");

    rig.isOverLimit = true;
    world.runFor(Duration.ofSeconds(5));
    world.await(change(CopyCalls.REMOVE_CHECKPOINT, database, "first"));
    assertThat(world.awaitFailure(change(CopyCalls.ADD_CHECKPOINT, database, "last")))
        .hasMessageContaining("storage limit");
  }

  private void expireHistory() {
    world.runFor(HISTORY.multipliedBy(2));
    assertThat(rig.describe(database).getUsage().getHistoryBytes()).isZero();
  }

  private long storageBytes() {
    return rig.describe(database).getUsage().getStorageBytes();
  }

  private Snapshot at(Database of, String name) {
    return world.await(rig.snapshot(of, TakeSnapshot.newBuilder().setCheckpoint(name)));
  }

  private void restore(Database target, Snapshot content) {
    world
        .context("test")
        .network()
        .serve(
            EdgeCalls.RESTORE_AWAITED,
            (_, _) -> CompletableFuture.completedFuture(Empty.getDefaultInstance()));
    RestoreDatabase.Builder restore =
        RestoreDatabase.newBuilder()
            .setRoute(target.getRoute())
            .setGrant(GRANT)
            .setContent(content)
            .setRequester(Requester.newBuilder().setEdge("test"));
    world.await(rig.call(target.getRoute().getShard(), CopyCalls.RESTORE, restore.build()));
  }

  private <A extends MessageLite> CompletableFuture<A> change(
      Method<CheckpointCall, A> method, Database of, String name) {
    return send(method, of, Checkpoint.newBuilder().setId(name.hashCode()).setName(name));
  }

  private <A extends MessageLite> CompletableFuture<A> send(
      Method<CheckpointCall, A> method, Database of, Checkpoint.Builder checkpoint) {
    CheckpointCall.Builder call =
        CheckpointCall.newBuilder()
            .setRoute(of.getRoute())
            .setGrant(GRANT)
            .setCheckpoint(checkpoint);
    return rig.call(of.getRoute().getShard(), method, call.build());
  }
}
