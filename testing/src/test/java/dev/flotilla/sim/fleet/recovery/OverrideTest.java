package dev.flotilla.sim.fleet.recovery;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.auth.Claims;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.FleetStatus;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.fleet.Role;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Disk;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.sim.fleet.OneShard;
import dev.flotilla.wire.backup.ShardFeed;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.control.ChangeDatabase;
import dev.flotilla.wire.feed.Inquiry;
import dev.flotilla.wire.placer.SiteSummary;
import dev.flotilla.wire.raft.Envelope;
import dev.flotilla.wire.raft.Fence;
import dev.flotilla.wire.routing.Entries;
import dev.flotilla.wire.routing.HeartbeatReply;
import dev.flotilla.wire.shard.Detour;
import dev.flotilla.wire.shard.Follow;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.status.ReplicaStatus;
import dev.flotilla.wire.usage.BreakdownQuery;
import dev.flotilla.wire.usage.PeriodQuery;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shards of the third region lose committed entries. Clients are in the first, which is sound. */
class OverrideTest {
  private static final String HOME = "site-1-a";
  private static final String BEHIND = "site-9-a";
  private static final List<String> AHEAD = List.of("site-7-a", "site-8-a");
  private static final List<String> CENTRE = List.of("control-1", "control-2");

  private final Fleet fleet = new Globe(3, 3, 1).boot(1);
  private final World world = fleet.world();
  private int accounts;

  @AfterEach
  void close() {
    fleet.close();
  }

  @Test
  void aLostDeleteAndALostBlockHoldBeforeTheFirstAnswer() {
    Claims.Api account = accountWithLedgerOn(HOME, OptionalLong.empty());
    Database deleted = create("site-7-a", account, "deleted");
    Database blocked = create("site-7-a", account, "blocked");
    Database kept = create("site-7-a", account, "kept");
    stopOneMember();
    world.await(NewDatabases.delete(edge(HOME), account, "deleted", ""));
    var block = ChangeDatabase.newBuilder().setBlockReads(true);
    world.await(home().databases().change(account, "blocked", block, now()));
    // The routing replicas are the other way to hear of them, and are too late for the first query.
    world
        .network()
        .dropIf(it ->
            it.method().equals(RoutingCalls.HEARTBEAT)
                || it.method().equals(RoutingCalls.SHARD_FEED));

    loseDisks(AHEAD);
    overrideAndLoseCentre(Stream.of(deleted, blocked, kept));
    // The heir has just restarted, so it may have handed over to the shard's home already.
    assertThat(Stream.concat(Stream.of(BEHIND), AHEAD.stream()))
        .flatMap(node -> fleet.reports().get(node).getStuckList())
        .anyMatch(line -> line.contains("until a sequencer has told it what it missed"));

    // The shard is asked first. Once it has refused, routing may be able to tell of the delete.
    assertThat(world.awaitFailure(Demand.write(edge(HOME), deleted)).code())
        .isIn(Code.UNAVAILABLE, Code.NOT_FOUND);
    assertThat(world.awaitFailure(Demand.write(edge(HOME), blocked)).code())
        .isEqualTo(Code.UNAVAILABLE);
    CENTRE.forEach(node -> world.machine(node).restart());
    world.runFor(ofSeconds(10));
    assertThat(world.awaitFailure(Demand.write(edge(HOME), deleted)).code())
        .isEqualTo(Code.NOT_FOUND);
    assertThat(world.awaitFailure(Demand.write(edge(HOME), blocked)).code())
        .isEqualTo(Code.BLOCKED);
    write(kept, 1);
  }

  @Test
  void theyHoldTooIfOnlyRoutingReplicasAreLeftToTellOfThem() {
    Claims.Api account = accountWithLedgerOn(HOME, OptionalLong.empty());
    Database deleted = create("site-7-a", account, "deleted");
    Database blocked = create("site-7-a", account, "blocked");
    Database kept = create("site-7-a", account, "kept");
    stopOneMember();
    world.await(NewDatabases.delete(edge(HOME), account, "deleted", ""));
    var block = ChangeDatabase.newBuilder().setBlockReads(true);
    world.await(home().databases().change(account, "blocked", block, now()));
    Database lost = create("site-7-a", account, "lost");

    // A lost message breaks its connection, so the asking edge, which is no member, is spared.
    world
        .network()
        .dropIf(it ->
            (it.body() instanceof HeartbeatReply && !it.to().equals(HOME))
                || it.method().equals(BackupCalls.FEED));
    loseDisksAndOverride(AHEAD);
    CENTRE.forEach(node -> world.machine(node).crash());

    write(kept, 1);
    assertThat(world.awaitFailure(Demand.write(edge(HOME), deleted)).code())
        .isEqualTo(Code.NOT_FOUND);
    assertThat(world.awaitFailure(Demand.write(edge(HOME), blocked)).code())
        .isEqualTo(Code.BLOCKED);
    assertThat(world.awaitFailure(Demand.write(edge(HOME), lost))).hasMessageContaining("lost");
  }

  @Test
  void anOverrideThatGivesWritesUpEndsThoughTheCentreIsLost() {
    Claims.Api account = accountWithLedgerOn(HOME, OptionalLong.empty());
    Database kept = create("site-7-a", account, "kept");
    Database deleted = create("site-7-a", account, "deleted");
    stopOneMember();
    world.await(NewDatabases.delete(edge(HOME), account, "deleted", ""));
    Database lost = create("site-7-a", account, "lost");
    loseDisks(AHEAD);

    overrideAndLoseCentre(Stream.of(kept, deleted, lost));

    write(kept, 1);
    assertThat(world.awaitFailure(Demand.write(edge(HOME), deleted)).code())
        .isEqualTo(Code.NOT_FOUND);
    assertThat(world.awaitFailure(Demand.write(edge(HOME), lost))).hasMessageContaining("lost");
  }

  /** The heir's log is then no longer the best, and only a sequencer can name another. */
  @Test
  @ExpectedToFail("has no leader")
  void soDoesOneWhoseShardElectsALeaderJustAfterTheSurvey() {
    Claims.Api account = accountWithLedgerOn(HOME, OptionalLong.empty());
    Database database = create("site-7-a", account, "app");
    List<String> members = List.of("site-7-a", "site-8-a", BEHIND);
    members.forEach(from -> members.forEach(to -> cutUnlessSame(from, to)));
    var _ = Demand.write(edge("site-7-a"), database); // The leader's log becomes the best.
    world.runFor(ofSeconds(4));

    fleet.store().setHung(true);
    var _ = home().fleet().override(database.getRoute().getShard(), now());
    world.runFor(ofMillis(600));
    world.network().mend("site-8-a", BEHIND);
    world.network().mend(BEHIND, "site-8-a");
    world.runFor(ofSeconds(1));
    fleet.store().setHung(false);
    AtomicBoolean isFenced = new AtomicBoolean();
    world.network().observe(it -> isFenced.compareAndSet(false, it.body() instanceof Fence));
    world.runUntil(isFenced::get);
    CENTRE.forEach(node -> world.machine(node).crash());
    world.network().heal();
    world.runFor(ofSeconds(20));

    world.await(Demand.write(edge(HOME), database));
  }

  private void cutUnlessSame(String from, String to) {
    if (!from.equals(to)) {
      world.network().cut(from, to);
    }
  }

  @Test
  void aLostCreateThatOnlyAnEarlierSequencerAcknowledgedIsNotMadeAgainEmpty() {
    Claims.Api account = accountWithLedgerOn(HOME, OptionalLong.empty());
    stopOneMember();
    Database lost = create("site-7-a", account, "lost");
    write(lost, 1);
    Stream.concat(CENTRE.stream(), AHEAD.stream()).forEach(node -> world.machine(node).crash());
    AHEAD.forEach(node -> world.machine(node).disk().wipe());
    Stream.concat(CENTRE.stream(), AHEAD.stream()).forEach(node -> world.machine(node).restart());
    world.machine(BEHIND).restart();
    world.runFor(ofSeconds(15));

    world.await(home().fleet().override(lost.getRoute().getShard(), now()));
    world.runFor(ofSeconds(5));

    assertThat(world.awaitFailure(Demand.write(edge(HOME), lost))).hasMessageContaining("lost");
  }

  @Test
  void aCreateThatAnOverrideMarksAsLostIsNotReportedAsMade() {
    Claims.Api account = accountWithLedgerOn(HOME, OptionalLong.empty());
    stopOneMember();
    var keyed = NewDatabases.empty("app", "key");
    world.await(NewDatabases.create(edge("site-7-a"), account, keyed));

    loseDisksAndOverride(AHEAD);

    assertThat(world.awaitFailure(NewDatabases.create(edge(HOME), account, keyed)))
        .hasMessageContaining("its shard has lost it");
    world.await(NewDatabases.delete(edge(HOME), account, "app", ""));
    write(create("site-7-a", account, "app"), 1);
  }

  @Test
  void norIsABranchOrADatabaseThatWasLostAfterAMove() {
    Claims.Api account = accountWithLedgerOn(HOME, OptionalLong.empty());
    int shard = create("site-7-a", account, "source").getRoute().getShard();
    create("site-7-a", account, "gone");
    var moved = NewDatabases.empty("moved", "key");
    world.await(NewDatabases.create(edge(HOME), account, moved));
    stopOneMember();
    move(account, "moved", shard);
    var branch = NewDatabases.branch("branch", "key", "source");
    var orphan = NewDatabases.branch("orphan", "key", "gone");
    world.await(NewDatabases.create(edge(HOME), account, branch));
    world.await(NewDatabases.create(edge(HOME), account, orphan));
    world.await(NewDatabases.delete(edge(HOME), account, "gone", ""));

    loseDisksAndOverride(AHEAD);

    assertThat(List.of(branch, orphan, moved))
        .allSatisfy(repeat ->
            assertThat(world.awaitFailure(NewDatabases.create(edge(HOME), account, repeat)))
                .hasMessageContaining("its shard has lost it"));
  }

  @Test
  void anOverrideThatLosesNothingMakesTheCreatesThatWereUnderWay() {
    assertACreateOutlastsAnOverrideAfter(() -> {});
  }

  @Test
  void andSoDoesOneThatComesBeforeRebootedMembersHaveRecovered() {
    assertACreateOutlastsAnOverrideAfter(() -> {
      AHEAD.forEach(node -> world.machine(node).powerLoss());
      AHEAD.forEach(node -> world.machine(node).restart());
    });
  }

  @Test
  void andOneThatDoesWithoutAMemberAfterTheOthersHaveRebooted() {
    assertACreateOutlastsAnOverrideAfter(this::stopOneMemberAndRebootTheOthers);
  }

  @Test
  void alsoIfAnotherOverrideFollowsBeforeTheShardHasCaughtUp() {
    List<Integer> shards = shardsOfThirdRegion();
    assertACreateOutlastsAnOverrideAfter(() -> {
      stopOneMemberAndRebootTheOthers();
      world.network().dropIf(it -> it.body() instanceof Envelope || it.body() instanceof ShardFeed);
      world.runFor(ofSeconds(5));
      shards.forEach(shard -> home().fleet().override(shard, now()));
      world.runFor(ofSeconds(3));
      AHEAD.forEach(node -> world.machine(node).powerLoss());
      AHEAD.forEach(node -> world.machine(node).restart());
    });
  }

  /** The second override shows no loss, but the shard has yet to make up for the first. */
  @Test
  void butNotIfThatEarlierOverrideLostIt() {
    Claims.Api account = accountWithLedgerOn(HOME, OptionalLong.empty());
    stopOneMember();
    Database lost = create("site-7-a", account, "lost");
    write(lost, 1);
    world.network().dropIf(it -> it.body() instanceof ShardFeed);
    loseDisksAndOverride(AHEAD);
    world.runFor(ofSeconds(3));
    Stream.concat(Stream.of(BEHIND), AHEAD.stream()).forEach(it -> world.machine(it).powerLoss());
    world.network().dropIf(_ -> false);

    overrideWith(AHEAD, lost);

    assertThat(world.awaitFailure(Demand.write(edge(HOME), lost))).hasMessageContaining("lost");
  }

  /** No node can tell this from two lost disks that had confirmed writes to that database. */
  @Test
  @ExpectedToFail("its shard has lost it")
  void andSoDoesOneThatCannotProveIt() {
    assertACreateOutlastsAnOverrideAfter(
        () -> AHEAD.forEach(node -> OneShard.restartEmpty(world.machine(node))));
  }

  @ParameterizedTest
  @CsvSource({"site-7-a, site-8-a", "site-8-a, site-7-a"})
  void aConfirmedCreateOutlastsAnOverrideThatCannotProveItButGivesUpNoDisk(
      String absent, String rebooted) {
    Claims.Api account = accountWithLedgerOn(HOME, OptionalLong.empty());
    stopOneMember();
    Database made = create("site-7-a", account, "app");
    AHEAD.forEach(node -> world.machine(node).powerLoss());

    overrideWith(List.of(rebooted, BEHIND), made);

    write(made, 1);
    world.machine(absent).restart();
    world.runFor(ofSeconds(10));
    write(made, 1);
  }

  /** The disk looks whole, but lacks the entry that the sequencer has observed. */
  @Test
  void ifThatRebootBroughtAnOldDiskTheDatabaseIsNotMadeAgainEmpty() {
    Claims.Api account = accountWithLedgerOn(HOME, OptionalLong.empty());
    stopOneMember();
    Disk disk = world.machine("site-8-a").disk();
    var old = disk.copy();
    Database made = create("site-7-a", account, "app");
    write(made, 1);
    AHEAD.forEach(node -> world.machine(node).powerLoss());
    disk.restore(old);

    overrideWith(List.of("site-8-a", BEHIND), made);

    assertThat(world.awaitFailure(Demand.write(edge(HOME), made))).hasMessageContaining("lost");
  }

  @Test
  void norIsItIfOnlyARoutingReplicaHasSeenTheCreate() {
    Database written = loseCreateUnseenBy(node -> world.machine(node).node().has(Role.CONTROL));

    assertThat(world.awaitFailure(Demand.write(edge(HOME), written))).hasMessageContaining("lost");
  }

  @Test
  void theStatusNamesADatabaseThatWasMadeAgain() {
    Database written = loseCreateUnseenBy(_ -> true);

    assertThat(world.await(home().fleet().status()).shards())
        .flatMap(FleetStatus.ShardState::madeAfterOverride)
        .containsExactly(written.getRoute().getId());
  }

  /** No witness has seen the shard go on, so all is as if the create had come after a power cut. */
  @Test
  @ExpectedToFail("expected a failure")
  void norIsItIfNoWitnessHasSeenTheCreate() {
    Database written = loseCreateUnseenBy(_ -> true);

    assertThat(world.awaitFailure(Demand.write(edge(HOME), written))).hasMessageContaining("lost");
  }

  private Database loseCreateUnseenBy(Predicate<String> isBlind) {
    Claims.Api account = accountWithLedgerOn(HOME, OptionalLong.empty());
    create("site-7-a", account, "source");
    world.runFor(ofSeconds(3));
    world
        .network()
        .dropIf(it ->
            it.body() instanceof Follow
                || it.body() instanceof Detour
                || (it.body() instanceof SiteSummary && isBlind.test(it.to())));
    stopOneMember();
    Disk disk = world.machine("site-8-a").disk();
    var old = disk.copy();
    var branch = NewDatabases.branch("app", "", "source");
    world.awaitFailure(NewDatabases.create(edge(HOME), account, branch));
    Database written = world.await(home().databases().describe(account, "app")).getDatabase();
    write(written, 1);
    world.runFor(ofSeconds(2));
    AHEAD.forEach(node -> world.machine(node).powerLoss());
    disk.restore(old);
    world.network().dropIf(_ -> false);

    overrideWith(List.of("site-8-a", BEHIND), written);
    return written;
  }

  private void stopOneMemberAndRebootTheOthers() {
    world.runFor(ofSeconds(2));
    world.machine(BEHIND).crash();
    AHEAD.forEach(node -> world.machine(node).powerLoss());
    AHEAD.forEach(node -> world.machine(node).restart());
  }

  private void overrideWith(List<String> started, Database database) {
    started.forEach(node -> world.machine(node).restart());
    world.runFor(ofSeconds(10));
    int shard = database.getRoute().getShard();
    world.await(home().fleet().override(shard, now()));
    world.runFor(ofSeconds(3));
    assertThat(fleet.reports().get(started.getFirst()).getReplicasList())
        .as("in a new era")
        .anyMatch(it -> it.getShard() == shard && it.getTerm() >>> Integer.SIZE > 0);
  }

  /** The shard has the create from a routing replica, and the sequencer never hears of that. */
  @Test
  void aDatabaseThatWasWrittenThoughItsCreateGot504IsNotMadeAgainEmpty() {
    Claims.Api account = accountWithLedgerOn(HOME, OptionalLong.empty());
    create("site-7-a", account, "source");
    stopOneMember();
    world.network().dropIf(it -> it.body() instanceof Follow || it.body() instanceof Detour);
    var branch = NewDatabases.branch("app", "", "source");
    assertThat(world.awaitFailure(NewDatabases.create(edge(HOME), account, branch)).code())
        .isEqualTo(Code.OUTCOME_UNKNOWN);
    Database written = world.await(home().databases().describe(account, "app")).getDatabase();
    write(written, 1);

    AHEAD.forEach(node -> world.machine(node).crash());
    // As with hosts that are no routing replicas, the sequencer's epoch goes on.
    world.network().dropIf(it -> it.body() instanceof Inquiry && AHEAD.contains(it.from()));
    loseDisks(AHEAD);
    world.await(home().fleet().override(written.getRoute().getShard(), now()));
    world.runFor(ofSeconds(3));

    assertThat(world.awaitFailure(Demand.write(edge(HOME), written))).hasMessageContaining("lost");
  }

  private void assertACreateOutlastsAnOverrideAfter(Runnable fault) {
    Claims.Api account = accountWithLedgerOn(HOME, OptionalLong.empty());
    List<Integer> shards = shardsOfThirdRegion();
    Predicate<String> isMember = node -> node.equals(BEHIND) || AHEAD.contains(node);
    world
        .network()
        .dropIf(it ->
            isMember.test(it.to())
                && (it.body() instanceof Envelope
                    || it.body() instanceof Follow
                    || it.body() instanceof HeartbeatReply
                    || it.body() instanceof Entries));
    var keyed = NewDatabases.empty("app", "key");
    assertThat(world.awaitFailure(NewDatabases.create(edge("site-7-a"), account, keyed)).code())
        .isEqualTo(Code.OUTCOME_UNKNOWN);

    world.network().dropIf(it -> isMember.test(it.to()) && it.body() instanceof Envelope);
    fault.run();
    world.runFor(ofSeconds(5));
    shards.forEach(shard -> home().fleet().override(shard, now()));
    world.runFor(ofSeconds(2));
    world.network().dropIf(_ -> false);
    world.runFor(ofSeconds(10));

    assertThat(
            Stream.concat(Stream.of(BEHIND), AHEAD.stream()).filter(it -> world.machine(it).isUp()))
        .flatMap(node -> fleet.reports().get(node).getReplicasList())
        .as("in a new era")
        .allMatch(it -> it.getTerm() >>> Integer.SIZE > 0);
    write(world.await(NewDatabases.create(edge(HOME), account, keyed)), 1);
  }

  @Test
  void writesBeforeAndAfterAnOverrideAreEachCountedOnce() {
    Claims.Api account = accountWithLedgerOn(HOME, OptionalLong.empty());
    Database database = create("site-7-a", account, "app");
    write(database, 1);
    stopOneMember();
    write(database, 30);
    Usage before = usage(account);

    loseDisksAndOverride(AHEAD);
    assertThat(usage(account).getWrites()).isEqualTo(before.getWrites());
    write(database, 2);

    assertThat(usage(account).getWrites()).isEqualTo(before.getWrites() + 2);
    assertThat(byDatabase(account).getWrites()).isEqualTo(before.getWrites() + 2);
  }

  @Test
  void anAccountThatTheShardHasForgottenLosesItsSizes() {
    Claims.Api account = accountWithLedgerOn(HOME, OptionalLong.empty());
    stopOneMember();
    write(create("site-7-a", account, "app"), 3);
    Usage before = usage(account);
    world
        .network()
        .dropIf(it ->
            it.method().name().equals("relay.report")
                && AHEAD.contains(it.from())
                && !world.machine(BEHIND).isUp());
    world.await(NewDatabases.delete(edge(HOME), account, "app", ""));

    loseDisksAndOverride(AHEAD);

    assertThat(usage(account))
        .isEqualTo(
            before.toBuilder().clearDatabases().clearStorageBytes().clearHistoryBytes().build());
  }

  @Test
  void aDatabaseThatWasDeletedOnALostShardStaysDeletedInTheUsage() {
    Claims.Api account = accountWithLedgerOn(HOME, OptionalLong.empty());
    Database there = create("site-7-a", account, "there");
    write(create(HOME, account, "app"), 2);
    move(account, "app", there.getRoute().getShard());
    world.await(NewDatabases.delete(edge(HOME), account, "app", ""));

    loseDisksAndOverride(List.of("site-7-a", "site-8-a", BEHIND));

    assertThat(usage(account).getDatabases()).isOne();
    assertThat(byDatabase(account).getDatabases()).as("databases in the sum").isOne();
  }

  /** Routing replicas go on naming a deleted database until every shard has had the feed so far. */
  @Test
  void itStaysSoWhileAnotherShardIsBehindOnTheFeed() {
    Claims.Api account = accountWithLedgerOn(HOME, OptionalLong.empty());
    Claims.Api other = accountWithLedgerOn(HOME, OptionalLong.empty());
    create("site-4-a", other, "late");
    Database there = create("site-7-a", account, "there");
    write(create(HOME, account, "app"), 2);
    move(account, "app", there.getRoute().getShard());
    List<String> second = List.of("site-4-a", "site-5-a", "site-6-a");
    world.network().dropIf(it -> it.body() instanceof Envelope && second.contains(it.to()));
    world.awaitFailure(home().databases().delete(other, "late", "", now()));
    home().databases().delete(account, "app", "", now());
    world.runFor(ofSeconds(5));

    loseDisksAndOverride(List.of("site-7-a", "site-8-a", BEHIND));

    assertThat(byDatabase(account).getDatabases()).isOne();
  }

  @Test
  void sizesAreRightAfterAShardHasForgottenMovesBothWays() {
    Claims.Api account = accountWithLedgerOn(HOME, OptionalLong.empty());
    Database leaving = create("site-7-a", account, "leaving");
    Database other = create("site-7-a", account, "other");
    Database coming = create(HOME, account, "coming");
    List.of(leaving, other, coming).forEach(it -> write(it, 2));
    move(account, "other", coming.getRoute().getShard());
    stopOneMember();
    write(leaving, 2);
    move(account, "leaving", coming.getRoute().getShard());
    move(account, "coming", leaving.getRoute().getShard());
    Usage before = usage(account);

    loseDisksAndOverride(List.of("site-7-a", "site-8-a", BEHIND));

    long held =
        Stream.of("leaving", "other")
            .mapToLong(it ->
                world.await(home().databases().describe(account, it)).getUsage().getStorageBytes())
            .sum();
    Usage after = usage(account);
    assertThat(after.getDatabases()).isEqualTo(3);
    assertThat(after.getStorageBytes()).isEqualTo(held);
    assertThat(after.getWrites()).isEqualTo(before.getWrites());
  }

  /** A fleet's restore does the same, if the backups of the source and the ledger end early. */
  @ParameterizedTest
  @CsvSource({
    "true,true,false",
    "true,false,false",
    "false,true,false",
    "false,false,false",
    "true,false,true"
  })
  void writesThatAShardHasLostAfterAMoveTookThemAreCountedOnce(
      boolean remembersTheCreate, boolean ledgerHasHeard, boolean isDeleted) {
    Claims.Api account = accountWithLedgerOn(HOME, OptionalLong.empty());
    int target = create(HOME, account, "other").getRoute().getShard();
    if (!remembersTheCreate) {
      stopOneMember();
    }
    Database app = create("site-7-a", account, "app");
    write(app, 1);
    Usage before = usage(account);
    stopOneMember();
    world
        .network()
        .dropIf(it ->
            !ledgerHasHeard
                && it.method().name().equals("relay.report")
                && AHEAD.contains(it.from())
                && !world.machine(BEHIND).isUp());
    write(app, 20);
    move(account, "app", target);
    Usage own = world.await(home().databases().describe(account, "app")).getUsage();
    assertThat(own.getWrites()).isEqualTo(before.getWrites() + 20);
    if (isDeleted) {
      world.await(NewDatabases.delete(edge(HOME), account, "app", ""));
    }

    loseDisksAndOverride(AHEAD);

    for (int audit = 0; audit < 2; audit++) {
      assertThat(usage(account).getWrites()).isEqualTo(own.getWrites());
      assertThat(usage(account).getRowsWritten()).isEqualTo(own.getRowsWritten());
      assertThat(byDatabase(account).getWrites()).isEqualTo(own.getWrites());
      stopOneMember();
      loseDisksAndOverride(AHEAD);
    }
  }

  @Test
  void anOverriddenLedgerShardGetsItsTotalsBackAndFreesWhomItHadBlocked() {
    Claims.Api counted = accountWithLedgerOn("site-7-a", OptionalLong.empty());
    Claims.Api freed = accountWithLedgerOn("site-7-a", OptionalLong.of(1));
    Database database = create(HOME, counted, "app");
    stopOneMember();
    write(database, 10);
    write(create(HOME, freed, "app"), 1);
    Usage before = usage(counted);
    assertThat(
            world
                .awaitFailure(NewDatabases.create(edge(HOME), freed, NewDatabases.empty("more")))
                .code())
        .isEqualTo(Code.BLOCKED);
    world
        .network()
        .dropIf(it -> it.method().name().equals("relay.report") && !world.machine(BEHIND).isUp());
    world.await(NewDatabases.delete(edge(HOME), freed, "app", ""));

    loseDisksAndOverride(AHEAD);

    assertThat(usage(counted)).isEqualTo(before);
    create(HOME, freed, "more");
  }

  @Test
  void anOverriddenLedgerShardNeverGivesOutWhatItsOldCopyHad() {
    Claims.Api account = accountWithLedgerOn("site-7-a", OptionalLong.of(1));
    write(create(HOME, account, "app"), 1);
    world.runFor(ofSeconds(2));
    stopOneMember();
    world.await(NewDatabases.delete(edge(HOME), account, "app", ""));
    Usage before = usage(account);
    loseDisks(AHEAD);

    world.await(home().fleet().override(account.ledgerShard(), now()));

    for (int i = 0; i < 20; i++) {
      create(HOME, account, "app-" + i);
      world.await(NewDatabases.delete(edge(HOME), account, "app-" + i, ""));
    }
    assertThat(usage(account)).isEqualTo(before);
  }

  @Test
  void usageByDatabaseHasOneThatTheLedgerHasNotHeardOf() {
    Claims.Api account = accountWithLedgerOn(HOME, OptionalLong.empty());
    world.network().dropIf(it -> it.method().name().equals("relay.report"));

    create(HOME, account, "app");

    assertThat(byDatabase(account).getDatabases()).isOne();
  }

  @Test
  void usageByDatabaseHasShardsThatWereLeftBeforeTheLedgerHeardOfThem() {
    Claims.Api account = accountWithLedgerOn(HOME, OptionalLong.empty());
    world.network().dropIf(it -> it.method().name().equals("relay.report"));
    Database deleted = create("site-7-a", account, "app");
    write(deleted, 2);
    world.await(home().databases().delete(account, "app", "", now()));
    Database moved = create("site-4-a", account, "app");
    write(moved, 3);
    long writes = byDatabase(account).getWrites();

    move(account, "app", create(HOME, account, "other").getRoute().getShard());
    world.runFor(ofSeconds(60));

    assertThat(writes).isGreaterThanOrEqualTo(5);
    assertThat(byDatabase(account).getWrites()).isEqualTo(writes);
  }

  private List<Integer> shardsOfThirdRegion() {
    return fleet.reports().get("site-7-a").getReplicasList().stream()
        .map(ReplicaStatus::getShard)
        .toList();
  }

  private void stopOneMember() {
    world.runFor(ofSeconds(1));
    world.machine(BEHIND).crash();
    world.runFor(ofSeconds(2));
  }

  private void loseDisksAndOverride(List<String> lost) {
    List<Integer> shards = shardsOfThirdRegion();
    loseDisks(lost);
    shards.forEach(shard -> world.await(home().fleet().override(shard, now())));
    world.runFor(ofSeconds(3));
  }

  /** The centre is lost once the members have their orders, and before they can elect a leader. */
  private void overrideAndLoseCentre(Stream<Database> databases) {
    AHEAD.forEach(node -> world.network().cut(BEHIND, node));
    databases
        .map(it -> it.getRoute().getShard())
        .distinct()
        .forEach(shard -> home().fleet().override(shard, now()));
    world.runFor(ofSeconds(2));
    CENTRE.forEach(node -> world.machine(node).crash());
    world.network().heal();
    world.runFor(ofSeconds(5));
  }

  private void loseDisks(List<String> lost) {
    for (String node : lost) {
      world.machine(node).crash();
      world.machine(node).disk().wipe();
    }
    AHEAD.forEach(node -> world.machine(node).restart());
    world.machine(BEHIND).restart();
    world.runFor(ofSeconds(10));
  }

  private Database create(String node, Claims.Api account, String name) {
    return world.await(NewDatabases.create(edge(node), account, NewDatabases.empty(name)));
  }

  private void write(Database database, int times) {
    for (int i = 0; i < times; i++) {
      world.await(Demand.write(edge(HOME), database));
    }
  }

  private void move(Claims.Api account, String name, int shard) {
    world.await(home().databases().move(account, name, shard, now()));
    world.runFor(ofSeconds(5));
    assertThat(
            world
                .await(home().databases().describe(account, name))
                .getDatabase()
                .getRoute()
                .getShard())
        .isEqualTo(shard);
  }

  private Usage usage(Claims.Api account) {
    world.runFor(ofSeconds(5));
    return world.await(home().accounts().usage(account));
  }

  private Usage byDatabase(Claims.Api account) {
    var always =
        PeriodQuery.newBuilder()
            .setLedgerShard(account.ledgerShard())
            .setAccount(account.account())
            .setToHour(Integer.MAX_VALUE);
    BreakdownQuery query = BreakdownQuery.newBuilder().setPeriod(always).setLimit(1).build();
    return world.await(home().bills().breakdown(query)).getSum();
  }

  private Claims.Api accountWithLedgerOn(String node, OptionalLong limit) {
    while (true) {
      String slug = "org-" + accounts++;
      Account made =
          world.await(home().accounts().create(slug, limit, OptionalLong.empty(), now()));
      if (fleet.reports().get(node).getReplicasList().stream()
          .anyMatch(it -> it.getShard() == made.getLedgerShard())) {
        return new Claims.Api(made.getId(), slug, made.getLedgerShard());
      }
    }
  }

  private Deadline now() {
    return new Deadline(edge(HOME).context().loop());
  }

  private Management home() {
    return edge(HOME).management();
  }

  private Edge edge(String node) {
    return fleet.edge(world.machine(node));
  }
}
