package dev.flotilla.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.catalog.feed.FeedCalls;
import dev.flotilla.catalog.feed.FeedReader;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Shards;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.routing.ShardDirectory;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.sim.Disk;
import dev.flotilla.sim.Image;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.catalog.Seed;
import dev.flotilla.wire.control.ChangeDatabase;
import dev.flotilla.wire.feed.Append;
import dev.flotilla.wire.feed.Segment;
import dev.flotilla.wire.feed.Stretch;
import dev.flotilla.wire.routing.AccountQuery;
import dev.flotilla.wire.routing.Candidates;
import dev.flotilla.wire.routing.PlacementsQuery;
import dev.flotilla.wire.shard.Follow;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What routing replicas answer when they have missed entries, or lost them. */
class RoutingTest {
  private final CatalogRig rig = CatalogRig.started();
  private final World world = rig.world;

  @Test
  void aSiteThatMissedACreateFindsItAfterTheCentreDiesAtTheAcknowledgement() {
    rig.controls.forEach(control -> world.network().cut(control, "site-3-a"));
    Database app = rig.create("app");
    rig.controls.forEach(control -> world.machine(control).powerLoss());
    world.machine("site-1-a").powerLoss();

    assertThat(rig.lookUp("site-3-a", "app").getDatabasesList()).containsExactly(app);
    assertThat(rig.list("site-3-a")).containsExactly(app);
  }

  @Test
  void anEmptiedReplicaTakesALargeCatalogFromAPeerAndGivesNoRoutesFromHalfOfIt() {
    rig.fillLog();
    Database app = rig.create("app");
    AtomicInteger fromCentre = new AtomicInteger();
    world
        .network()
        .observe(message -> {
          if (message.body() instanceof Append append && message.to().equals("site-3-a")) {
            fromCentre.addAndGet(
                Records.parse(Stretch.parser(), append.getStretch()).getEntriesCount());
          }
        });
    empty(world.machine("site-3-a"));

    world.runUntil(() -> rig.status("site-3-a").getFeedSequence() > 1_000);
    assertThat(world.awaitFailure(rig.askAfterRound("site-3-a", "app")).code())
        .isEqualTo(Code.UNREACHABLE);
    rig.awaitHealth();
    assertThat(rig.lookUp("site-3-a", "app").getDatabasesList()).containsExactly(app);
    assertThat(fromCentre).hasValueLessThanOrEqualTo(FeedReader.FAR_BEHIND);
  }

  @Test
  void aLongCopyComesFromTheOwnSiteThoughOthersAnswerFirst() {
    CatalogRig paired = new CatalogRig(1, Topologies.fleet(3, 2, 1), 3_000).withAccount();
    paired.fillLog();
    Set<String> sources = new HashSet<>();
    paired
        .world
        .network()
        .observe(message -> {
          if (message.body() instanceof Segment page
              && page.getMore()
              && message.to().equals("site-3-a")) {
            sources.add(message.from());
          }
        });
    paired.world.machine("site-3-b").pause();
    empty(paired.world.machine("site-3-a"));
    paired.world.runFor(Duration.ofMillis(500));
    paired.world.machine("site-3-b").resume();
    paired.awaitHealth();

    assertThat(sources).containsExactly("site-3-b");
  }

  @Test
  void aDeleteThatIsNeverPublishedHidesNothingFromAList() {
    Database app = rig.create("app");
    Database other = rig.create("other");
    rig.runSeconds(1);
    world
        .network()
        .dropIf(message -> message.body() instanceof Append && !message.to().equals("site-1-a"));
    CompletableFuture<Database> delete = rig.send(rig.deleting("app"));
    world.runFor(Duration.ofMillis(100));
    rig.controls.forEach(control -> world.machine(control).powerLoss());

    assertThat(world.awaitFailure(delete).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(rig.shards.holds(app)).isTrue();
    assertThat(rig.list("site-1-a")).containsExactly(app, other);
  }

  @Test
  void aListShowsNoDeletedDatabaseThoughItsShardCannotTellItFromOneThatMoved() {
    rig.shards.absence = Forwarding.deletedOrMoved();
    rig.create("app");
    Database other = rig.create("other");
    rig.delete("app");
    rig.controls.forEach(control -> world.machine(control).powerLoss());

    assertThat(rig.list("site-1-a")).containsExactly(other);
  }

  @Test
  void aListShowsNoCreateOrChangeThatIsNeverPublished() {
    Database app = rig.create("app");
    Database last = rig.create("last");
    rig.runSeconds(1);
    world.machine("site-2-a").disk().setSyncTime(Duration.ofSeconds(2));
    world.machine("site-3-a").disk().setSyncTime(Duration.ofSeconds(2));
    // They fill more than a page.
    IntStream.range(0, 50).forEach(i -> rig.send(rig.creating("ghost-" + i)));
    ChangeDatabase.Builder change = ChangeDatabase.newBuilder().setAccount(app.getAccount());
    rig.call(
        rig.sequencer(),
        ControlCalls.CHANGE_DATABASE,
        change.setName("app").setBlockWrites(true).build());
    world.runFor(Duration.ofMillis(100));
    rig.controls.forEach(control -> world.machine(control).powerLoss());

    assertThat(rig.lookUp("site-1-a", "ghost-49").getDatabasesList()).isNotEmpty();
    assertThat(rig.list("site-1-a")).containsExactly(app, last);
  }

  @Test
  void aListShowsNoBranchThatItsShardCannotMake() {
    Database source = rig.create("source");
    Seed.Builder lost =
        Seed.newBuilder().setShard(source.getRoute().getShard()).setLayer(FakeShards.LOST_SOURCE);
    world.network().dropIf(message -> message.body() instanceof Follow);
    rig.send(rig.creating("branch").setSeed(lost));
    world.runFor(Duration.ofMillis(500));

    assertThat(rig.lookUp("site-1-a", "branch").getDatabasesList()).isNotEmpty();
    assertThat(rig.list("site-1-a")).containsExactly(source);
  }

  @Test
  void aReplicaAloneGivesWhatItHasAndNeverClaimsThatANameIsFree() {
    Database app = rig.create("app");
    rig.runSeconds(1);
    world.network().isolate("site-3-a", CatalogRig.CLIENT);

    assertThat(rig.lookUp("site-3-a", "app").getDatabasesList()).containsExactly(app);
    assertThat(rig.lookUp("site-3-a", "other").getComplete()).isFalse();
    AccountQuery unknown = AccountQuery.newBuilder().setSlug("other").build();
    assertThat(world.awaitFailure(rig.call("site-3-a", RoutingCalls.ACCOUNT, unknown)).code())
        .isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void aReplicaWithAnOldDiskDoesNotCountWhileTheOnlyOtherCopyIsDown() {
    Machine restored = world.machine("site-2-a");
    Image backup = restored.disk().copy();
    world.machine("site-3-a").crash();
    Database app = rig.create("app");
    rig.controls.forEach(control -> world.machine(control).crash());
    world.machine("site-1-a").crash();
    restored.crash();
    restored.disk().restore(backup);
    restored.restart();
    world.machine("site-3-a").restart();
    rig.runSeconds(3);

    assertThat(rig.lookUp("site-2-a", "app")).isEqualTo(Candidates.getDefaultInstance());
    assertThat(rig.lookUp("site-3-a", "app")).isEqualTo(Candidates.getDefaultInstance());
    assertThat(rig.stuck()).singleElement().asString().contains("disk is new or may be old");

    world.machine("site-1-a").restart();
    rig.await(() -> rig.stuck().isEmpty());
    world.machine("site-1-a").crash();
    assertThat(rig.list("site-3-a")).containsExactly(app);
  }

  @Test
  void replicasThatKnowTheirDisksToBeOldAreSureOfNothingUntilTheyAreRefilled() {
    assertUnsureUntilRefilled(Disk::restoreUnderMark);
  }

  @Test
  void soAreThoseWhoseMachinesHaveRebooted() {
    assertUnsureUntilRefilled(Disk::restore);
  }

  @Test
  void andEmptyOnesThatCopyAnOldOne() {
    Disk old = world.machine("site-1-a").disk();
    assertUnsureUntilRefilled((disk, copy) -> {
      if (disk == old) {
        disk.restoreUnderMark(copy);
      } else {
        disk.wipe();
      }
    });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyTellAHostOfPlacementsUnlessTheirMarksShowOldDisks(boolean keepsMarks) {
    List<Machine> replicas =
        Stream.of("site-1-a", "site-2-a", "site-3-a").map(world::machine).toList();
    rig.runSeconds(1);
    List<Image> backups = replicas.stream().map(it -> it.disk().copy()).toList();
    rig.create("app");
    rig.controls.forEach(control -> world.machine(control).crash());
    replicas.forEach(Machine::crash);
    BiConsumer<Disk, Image> setBack = keepsMarks ? Disk::restoreUnderMark : Disk::restore;
    replicas.forEach(it -> setBack.accept(it.disk(), backups.get(replicas.indexOf(it))));
    replicas.forEach(Machine::restart);
    rig.runSeconds(3);

    var query = PlacementsQuery.newBuilder().setAfterRound(true).setForEras(true).build();
    assertThat(world.await(rig.call("site-1-a", RoutingCalls.PLACEMENTS, query)).getComplete())
        .isEqualTo(!keepsMarks);
  }

  private void assertUnsureUntilRefilled(BiConsumer<Disk, Image> setBack) {
    List<Machine> replicas =
        Stream.of("site-1-a", "site-2-a", "site-3-a").map(world::machine).toList();
    List<Image> backups = replicas.stream().map(it -> it.disk().copy()).toList();
    Database app = rig.create("app");
    rig.controls.forEach(control -> world.machine(control).crash());
    replicas.forEach(Machine::crash);
    replicas.forEach(it -> setBack.accept(it.disk(), backups.get(replicas.indexOf(it))));
    replicas.forEach(Machine::restart);
    rig.runSeconds(3);
    replicas.forEach(Machine::crash);
    replicas.forEach(Machine::restart);
    rig.runSeconds(3);

    assertThat(rig.lookUp("site-1-a", "other").getComplete())
        .as("sure of a missing name")
        .isFalse();

    rig.controls.forEach(control -> world.machine(control).restart());
    rig.awaitHealth();
    rig.runSeconds(3);
    rig.controls.forEach(control -> world.machine(control).crash());
    assertThat(rig.list("site-1-a")).containsExactly(app);
    assertThat(rig.lookUp("site-1-a", "other").getComplete()).isTrue();
  }

  @Test
  void anAcknowledgementFromADiskThatIsThenLostPublishesNothing() {
    Set<String> starved = new HashSet<>(Set.of("site-2-a", "site-3-a"));
    world
        .network()
        .dropIf(message ->
            message.body() instanceof Append it
                && !it.getStretch().isEmpty()
                && starved.contains(message.to()));
    CompletableFuture<Database> create = rig.send(rig.creating("app"));
    world.runFor(Duration.ofMillis(100));

    starved.add("site-1-a");
    world.machine("site-1-a").crash();
    world.machine("site-1-a").disk().wipe();
    world.machine("site-1-a").restart();
    world.runUntil(() -> rig.status("site-1-a").getStuckCount() == 0);
    starved.remove("site-2-a");

    assertThat(world.awaitFailure(create).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
  }

  @Test
  void theFleetComesBackFromAPowerCutEverywhereWithoutItsCentre() {
    Database app = rig.create("app");
    rig.controls.forEach(control -> world.machine(control).powerLoss());
    rig.replicas.forEach(replica -> world.machine(replica).powerLoss());
    rig.replicas.forEach(replica -> world.machine(replica).restart());
    rig.runSeconds(3);
    assertThat(rig.stuck()).isNotEmpty().allMatch(it -> it.contains("cannot rule out old disks"));

    // They cannot tell this from disks that were set back, so they vouch only for what they have.
    for (String replica : rig.replicas) {
      assertThat(rig.lookUp(replica, "app").getDatabasesList()).containsExactly(app);
    }
    assertThatThrownBy(() -> rig.list("site-2-a")).hasMessageContaining("to be sure of the answer");

    rig.controls.forEach(control -> world.machine(control).restart());
    rig.awaitHealth();
    rig.runSeconds(3);
    rig.controls.forEach(control -> world.machine(control).powerLoss());
    assertThat(rig.list("site-2-a")).containsExactly(app);
  }

  @Test
  void oneReplicaThatRebootsWithoutTheCentreIsSureAgain() {
    Database app = rig.create("app");
    rig.controls.forEach(control -> world.machine(control).powerLoss());
    for (String replica : rig.replicas) {
      world.machine(replica).powerLoss();
      world.machine(replica).restart();
      rig.runSeconds(3);
    }

    assertThat(rig.list("site-2-a")).containsExactly(app);
  }

  @Test
  void aReplicaThatIsBehindTheTrimmedEntriesCopiesAPeer() {
    rig.create("deleted-meanwhile");
    rig.runSeconds(1);
    world.machine("site-3-a").crash();
    rig.delete("deleted-meanwhile");
    List<CompletableFuture<Database>> creates =
        IntStream.range(0, 1_200).mapToObj(i -> rig.send(rig.creating("app-" + i))).toList();
    creates.forEach(world::await);
    rig.runSeconds(45);
    rig.controls.forEach(control -> world.machine(control).crash());

    world.machine("site-3-a").restart();
    rig.runSeconds(3);
    world.machine("site-1-a").crash();

    assertThat(rig.list("site-3-a")).containsExactlyInAnyOrderElementsOf(rig.shards.objects());
    assertThat(rig.stuck()).isEmpty();
  }

  @Test
  void aFloodOfUnknownNamesSharesItsRoundsAndNeverReachesTheCentre() {
    AtomicInteger inquiries = new AtomicInteger();
    world
        .network()
        .observe(message -> {
          if (message.from().equals("site-1-a")
              && message.method() == FeedCalls.INQUIRE
              && !rig.controls.contains(message.to())) {
            inquiries.incrementAndGet();
          }
        });
    long operationsBefore = rig.store.operations();

    List<CompletableFuture<Candidates>> answers =
        IntStream.range(0, 5_000).mapToObj(i -> rig.askAfterRound("site-1-a", "no-" + i)).toList();

    assertThat(answers.stream().map(world::await))
        .allMatch(it -> it.getComplete() && it.getDatabasesCount() == 0);
    assertThat(inquiries).hasValueBetween(1, 50);
    assertThat(rig.store.operations() - operationsBefore).isLessThanOrEqualTo(1);
  }

  @Test
  void theDirectoryFindsAShardThatOnlyAnotherSiteKnowsAndThenKeepsIt() {
    CatalogRig fresh = new CatalogRig(1, Topologies.fleet(3, 1, 1), 3_000);
    fresh.sequencer();
    fresh.world.runFor(Duration.ofMillis(250));
    fresh
        .world
        .network()
        .dropIf(message -> message.method() == FeedCalls.APPEND && message.to().equals("site-1-a"));
    fresh.awaitHealth();
    fresh.world.runFor(Duration.ofMillis(150));
    NodeContext client = fresh.world.context(CatalogRig.CLIENT);
    ShardDirectory directory = new ShardDirectory(client, new RoutingClient(client));

    Placement placement = fresh.world.await(directory.placement(Shards.FIRST_DATA_SHARD));
    assertThat(fresh.world.awaitFailure(directory.placement(9_999)).code())
        .isEqualTo(Code.UNAVAILABLE);

    directory.start();
    fresh.replicas.forEach(replica -> fresh.world.machine(replica).crash());
    fresh.runSeconds(5);
    assertThat(directory.known()).contains(placement);
  }

  @Test
  void theDirectoryWaitsForNoRoundIfTheNearestReplicaKnowsTheShard() {
    CatalogRig fresh = CatalogRig.started();
    fresh
        .world
        .network()
        .setLatency((from, to) ->
            fresh.replicas.containsAll(List.of(from.name(), to.name())) ? 30_000_000 : 1_000_000);
    NodeContext client = fresh.world.context(CatalogRig.CLIENT);
    ShardDirectory directory = new ShardDirectory(client, new RoutingClient(client));

    var placement = directory.placement(Shards.FIRST_DATA_SHARD);
    fresh.world.runFor(Duration.ofMillis(20));

    assertThat(placement).isCompleted();
  }

  private static void empty(Machine machine) {
    machine.powerLoss();
    machine.disk().wipe();
    machine.restart();
  }
}
