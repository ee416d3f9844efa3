package dev.flotilla.edge.manage;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.EdgeRig;
import dev.flotilla.edge.FakePeers;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.catalog.Seed;
import dev.flotilla.wire.order.Receipt;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DatabasesTest {
  private final EdgeRig rig = new EdgeRig();
  private final World world = rig.world;
  private final FakePeers peers = rig.peers;
  private final Databases databases = rig.edge.management().databases();

  @Test
  void aCreateFindsTheSequencerAndIsQueryableWithNoLookup() {
    Database app = world.await(create());
    assertThat(world.await(rig.query(rig.groupToken(), "app"))).isEqualTo(app.getRoute().getId());
    assertThat(peers.lookups).isEmpty();
  }

  @Test
  void withTheCentreDownACreateIsRefusedAndAMintWorks() {
    Database old = peers.create("old", 1000);
    world.machine("standby").crash();
    world.machine("sequencer").crash();
    world.runFor(Duration.ofSeconds(1));
    assertFailsInTime(create(), Code.UNAVAILABLE);
    assertThat(world.await(databases.describe(EdgeRig.ORG, "old")).getDatabase()).isEqualTo(old);
  }

  @Test
  void inALongOutageEachCallAsksOnceUntilTheCentreIsBack() {
    peers.createRefusal = Optional.of(Code.NOT_READY.because("the store is down"));
    for (int i = 0; i < 3; i++) {
      assertFailsInTime(create(), Code.UNAVAILABLE);
    }
    int before = peers.refusedCreates;
    assertThat(world.awaitFailure(create())).hasMessage("the store is down");
    assertThat(peers.refusedCreates).isEqualTo(before + 1);

    peers.createRefusal = Optional.empty();
    world.await(create());
    peers.createRefusal = Optional.of(Code.NOT_READY.because("a hiccup"));
    world.after(Duration.ofSeconds(1), () -> peers.createRefusal = Optional.empty());
    world.await(create());
    assertThat(peers.creates).hasSize(2);
  }

  @Test
  void aLedgerThatIsBrieflyOutOfReachCostsACreateOnlyTime() {
    rig.ledgerAnswer = () -> failedFuture(Code.UNAVAILABLE.because("no leader yet"));
    world.after(Duration.ofMillis(1_500), () -> rig.ledgerAnswer = () -> completedFuture(false));
    assertThat(world.await(create()).getName()).isEqualTo("app");
  }

  @Test
  void aLedgerThatNeverAnswersHasACreateRefusedInTime() {
    rig.ledgerAnswer = CompletableFuture::new;
    assertFailsInTime(create(), Code.UNAVAILABLE);
    assertThat(peers.creates).isEmpty();
  }

  @Test
  void aRefusalOfTheCreateItselfIsNotAskedAgain() {
    peers.createRefusal = Optional.of(Code.UNAVAILABLE.because("the disks are full"));
    assertThat(world.awaitFailure(create())).hasMessage("the disks are full");
    assertThat(peers.refusedCreates).isOne();
  }

  @Test
  void aCreateWhoseAnswerIsLostIsUnknownAndIsNotResent() {
    world
        .network()
        .dropIf(message -> message.body() instanceof Receipt receipt && receipt.hasAnswer());
    assertFailsInTime(create(), Code.OUTCOME_UNKNOWN);
    assertThat(peers.creates).hasSize(1);
  }

  @Test
  void aBranchOfAnUnreachableSourceIsRefusedInTime() {
    peers.create("main", 1001);
    peers.leaderless.add(1001);
    assertFailsInTime(branch("preview", "key"), Code.UNAVAILABLE);
    assertThat(peers.objects).hasSize(1);
  }

  @Test
  void aRepeatedBranchGivesItsFirstAnswerAfterTheSourceIsGone() {
    Database source = peers.create("main", 1001);
    Database first = world.await(branch("preview", "key"));
    assertThat(peers.creates.getFirst().getSeed())
        .extracting(Seed::getShard, Seed::getLayer, Seed::getParent)
        .containsExactly(1001, source.getRoute().getSequence(), "main");
    peers.delete(source);
    assertThat(world.await(branch("preview", "key"))).isEqualTo(first);
    assertThat(world.awaitFailure(branch("other", "other key")))
        .hasMessage("there is no database named main");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCopyForAPinnedGroupFollowsItsSource(boolean isForwarded) {
    Database source = beginSlowCopy();
    Route from = source.getRoute();
    Route to = peers.record("main", 1001).getRoute().toBuilder().setId(from.getId()).build();
    peers.delete(source);
    peers.gone.put(
        from.getSequence(), isForwarded ? Forwarding.to(to) : Forwarding.deletedOrMoved());
    peers.objects.put(to.getSequence(), source.toBuilder().setRoute(to).build());
    peers.published.add(peers.objects.get(to.getSequence()));
    world.runFor(Duration.ofSeconds(5));

    world.await(branch("preview", "key"));

    assertThat(peers.creates.getLast().getSeed().getRevision().getVersion()).isOne();
  }

  @Test
  void aRepeatThatComesMuchLaterTakesANewSnapshot() {
    beginSlowCopy();
    world.runFor(Duration.ofMinutes(3));

    world.await(branch("preview", "key"));

    assertThat(peers.creates.getLast().getSeed().getRevision().getVersion()).isEqualTo(2);
  }

  /** Gives the source, which has had another commit by the time of the 504. */
  private Database beginSlowCopy() {
    Database source = peers.create("main", 1001);
    peers.pinnedTo = 1000;
    peers.copyTime = Duration.ofSeconds(3);
    assertFailsInTime(branch("preview", "key"), Code.OUTCOME_UNKNOWN);
    peers.copyTime = Duration.ZERO;
    peers.sourceVersion = 2;
    return source;
  }

  @Test
  void aTemplateSpreadsOverShardsUntilItsSourceChanges() {
    peers.create("main", 1001);
    for (int i = 0; i < 40; i++) {
      world.await(branch("app-" + i, ""));
    }
    List<Integer> shards =
        peers.creates.stream().map(create -> create.getSeed().getShard()).toList();
    assertThat(shards.subList(0, 15)).containsOnly(1001);
    assertThat(Collections.frequency(shards.subList(20, 40), 1000)).isEqualTo(10);

    peers.sourceVersion = 2;
    for (int i = 0; i < 2; i++) {
      world.await(branch("later-" + i, ""));
      assertThat(peers.creates.getLast().getSeed().getRevision().getVersion()).isEqualTo(2);
    }
  }

  @Test
  void itSpreadsAsSoonAsTheEdgeHearsOfANewGroup() {
    peers.create("main", 1001);
    Group group = peers.defaultGroup;
    peers.defaultGroup = group.toBuilder().setName("other").build();
    for (int i = 0; i < 60; i++) {
      peers.defaultGroup = i < 20 ? peers.defaultGroup : group;
      world.await(branch("app-" + i, ""));
      world.runFor(Duration.ofMillis(100));
    }

    List<Integer> shards =
        peers.creates.stream().map(create -> create.getSeed().getShard()).toList();
    assertThat(shards.subList(0, 20)).containsOnly(1001);
    assertThat(shards.subList(50, 60)).contains(1000);
  }

  @Test
  void aTemplateOfALostCommitDoesNotServeTheNextOfItsVersion() {
    peers.create("main", 1001);
    for (int i = 0; i < 40; i++) {
      world.await(branch("app-" + i, ""));
    }

    peers.sourceTimeMillis = 9;
    for (int i = 0; i < 2; i++) {
      world.await(branch("later-" + i, ""));
      assertThat(peers.creates.getLast().getSeed().getRevision().getTimeMillis()).isEqualTo(9);
    }
  }

  @Test
  void branchesShareOnlyASnapshotThatIsTakenAfterTheyAsk() {
    peers.create("main", 1001);
    CompletableFuture<Database> early = branch("early", "");
    world.runUntil(() -> peers.snapshots == 1);
    peers.sourceVersion = 2;
    IntStream.range(0, 10).mapToObj(i -> branch("late-" + i, "")).toList().forEach(world::await);
    world.await(early);
    assertThat(peers.snapshots).isEqualTo(2);
    assertThat(peers.creates)
        .filteredOn(create -> create.getName().startsWith("late"))
        .extracting(create -> create.getSeed().getRevision().getVersion())
        .containsOnly(2L);
  }

  @Test
  void aChangeIsNotSentAfterItsEdgeHasSleptThroughItsTime() {
    CompletableFuture<Boolean> overLimit = new CompletableFuture<>();
    rig.ledgerAnswer = () -> overLimit;
    CompletableFuture<Database> late = create();
    Machine edge = world.machine(rig.edge.context().name());
    edge.suspend();
    world.runFor(Duration.ofSeconds(10));
    edge.resume();
    world.runFor(Duration.ofSeconds(1));
    overLimit.complete(false);

    assertThat(world.awaitFailure(late).code()).isEqualTo(Code.UNAVAILABLE);
    assertThat(peers.creates).isEmpty();
  }

  private CompletableFuture<Database> create() {
    return NewDatabases.create(rig.edge, EdgeRig.ORG, NewDatabases.empty("app"));
  }

  private CompletableFuture<Database> branch(String name, String key) {
    return NewDatabases.create(rig.edge, EdgeRig.ORG, NewDatabases.branch(name, key, "main"));
  }

  private void assertFailsInTime(CompletableFuture<?> call, Code code) {
    long start = world.nanos();
    assertThat(world.awaitFailure(call).code()).isEqualTo(code);
    assertThat(Duration.ofNanos(world.nanos() - start)).isLessThan(Duration.ofSeconds(3));
  }
}
