package dev.flotilla.sim.fleet.read;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.host.state.CatchUp;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.raft.recovery.Restoration;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.sim.fleet.OneShard;
import dev.flotilla.sim.fleet.Reply;
import dev.flotilla.wire.backup.FeedQuery;
import dev.flotilla.wire.backup.Loading;
import dev.flotilla.wire.catalog.ReadRegions;
import dev.flotilla.wire.control.ChangeDatabase;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three regions of three hosts, whose round trips take 50 to 75 ms, and 4 to 6 ms within one. */
class ReadRegionsTest extends ReadRig {
  private static final String INSERT = "INSERT INTO t VALUES (2)";
  private static final Duration LOCAL = Duration.ofMillis(20);
  private static final Duration LONGEST_WRITE = Duration.ofMillis(75 + 20);
  private static final List<String> SECOND_REGION = List.of("site-4-a", "site-5-a", "site-6-a");

  private final Machine far = world.machine("site-4-a");
  private final Machine other = world.machine("site-7-a");

  ReadRegionsTest() {
    super(new Globe(3, 3, 1));
  }

  @Test
  void onlyTheRegionsThatAreNamedServeAndOnlyUntilTheyAreTakenAway() {
    configure(ReadRegions.newBuilder().addNames("region-1").addNames("region-2"));

    assertThat(took(ask(far, COUNT))).isLessThan(LOCAL);
    assertThat(servedBy(far)).isEqualTo(far.name());
    assertThat(servedBy(other)).isEqualTo(home.name());

    configure(ReadRegions.newBuilder());

    assertThat(servedBy(far)).isEqualTo(home.name());
    assertThat(took(ask(home, INSERT))).isLessThan(LOCAL);
  }

  @Test
  void onlyTheReadsThatNeedAnAnnouncedPageGoToTheLeader() {
    ask(home, "CREATE TABLE log (line)");
    serveEverywhere();
    String pages = "SELECT page_count FROM pragma_page_count";
    long pagesBefore = fromCopy(far, pages);

    var write = send(home, "INSERT INTO log VALUES (zeroblob(20000))");
    world.runFor(Duration.ofMillis(40));
    var untouched = send(far, COUNT);
    var touched = send(far, "SELECT count(*) FROM log");
    var size = send(far, pages);

    assertThat(took(world.await(write))).isLessThan(LONGEST_WRITE);
    assertThat(took(world.await(untouched))).isLessThan(LOCAL);
    assertThat(world.await(touched).value().servedBy()).isEqualTo(home.name());
    assertThat(world.await(size).value().servedBy()).isEqualTo(home.name());
    assertThat(fromCopy(far, pages)).isGreaterThan(pagesBefore);
  }

  @Test
  void aRegionSeesEachKindOfCommitAtOnce() {
    serveEverywhere();
    Instant before = Instant.ofEpochMilli(home.context().loop().wallMillis());
    world.runFor(PAUSE);

    ask(home, INSERT);
    assertThat(fromCopy(far, COUNT)).isEqualTo(2);
    ask(home, "ALTER TABLE t ADD COLUMN y DEFAULT 7");
    assertThat(fromCopy(far, "SELECT sum(y) FROM t")).isEqualTo(14);
    ask(home, "PRAGMA user_version = 5");
    assertThat(fromCopy(far, "SELECT * FROM pragma_user_version")).isEqualTo(5);
    ask(home, "INSERT INTO t (x) VALUES (randomblob(1500000))");
    assertThat(fromCopy(far, COUNT)).isEqualTo(3);
    restoreTo(before);
    assertThat(fromCopy(far, COUNT)).isEqualTo(1);
  }

  @Test
  void blockedReadsAndDeletesHoldFromTheirAnswers() {
    serveEverywhere();

    change(ChangeDatabase.newBuilder().setBlockReads(true));
    assertThat(ask(far, COUNT).is(Code.BLOCKED)).isTrue();
    change(ChangeDatabase.newBuilder().setBlockReads(false));
    assertThat(fromCopy(far, COUNT)).isEqualTo(1);
    world.await(NewDatabases.delete(fleet.edge(home), account, "app", ""));
    assertThat(ask(far, COUNT).is(Code.NOT_FOUND)).isTrue();
  }

  @Test
  void aDeleteIsNotAcknowledgedWhileARegionThatIsCutOffMayServe() {
    serveEverywhere();
    world.network().partition(SECOND_REGION);

    var delete = NewDatabases.delete(fleet.edge(home), account, "app", "key");

    assertThat(world.awaitFailure(delete).code()).isEqualTo(Code.UNAVAILABLE);
    assertThat(ask(home, COUNT).ok()).as("the refusal has changed nothing").isTrue();
    world.await(NewDatabases.delete(fleet.edge(home), account, "app", "key"));
    assertThat(ask(far, COUNT).ok()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHostThatIsLostOrPausedCostsNoTime(boolean isLost) {
    serveEverywhere();
    Machine victim = world.machine("site-5-a");

    Runnable fault = isLost ? victim::crash : victim::pause;
    fault.run();

    for (int rows = 2; rows < 30; rows++) {
      assertThat(took(ask(home, INSERT))).isLessThan(LONGEST_WRITE);
      world.runFor(Duration.ofMillis(50));
      assertThat(took(ask(far, COUNT))).isLessThan(LOCAL);
    }
    Runnable repair = isLost ? victim::restart : victim::resume;
    repair.run();
    world.runFor(Duration.ofMillis(1));
    assertThat(fromCopy(victim, COUNT)).isEqualTo(29);
  }

  @Test
  void aRegionThatIsCutOffIsDroppedThoughOneOfItsClocksStandsStill() {
    serveEverywhere();
    far.suspend();
    world.network().partition(SECOND_REGION);

    assertThat(took(ask(home, INSERT))).isBetween(ReadCalls.LEASE, Duration.ofSeconds(5));
    far.resume();
    assertThat(ask(far, COUNT).ok()).isFalse();
    assertThat(took(ask(home, INSERT))).isLessThan(LONGEST_WRITE);
    assertThat(fromCopy(other, COUNT)).isEqualTo(3);

    world.network().heal();
    world.runFor(Duration.ofSeconds(6));
    assertThat(fromCopy(far, COUNT)).isEqualTo(3);
  }

  @Test
  void andThoughAllOfThemDo() {
    serveEverywhere();
    SECOND_REGION.forEach(node -> world.machine(node).suspend());
    world.network().partition(SECOND_REGION);

    assertThat(ask(home, INSERT).ok()).isTrue();
    SECOND_REGION.forEach(node -> world.machine(node).resume());
    world.runFor(Duration.ofMillis(300));

    assertThat(ask(far, COUNT).ok()).isFalse();
  }

  @Test
  void aHostThatAloneMissesAnAnnouncementLearnsOfItFromTheSecond() {
    serveEverywhere();
    world
        .network()
        .dropIf(it -> it.method().equals(ReadCalls.NOTIFY) && it.to().equals(far.name()));

    assertThat(took(ask(home, INSERT))).isLessThan(LONGEST_WRITE);

    Reply<Queries.Result> read = ask(far, COUNT);
    assertThat(read.ok() ? read.value().servedBy() : "").isNotEqualTo(far.name());
  }

  @Test
  void aMoveWaitsForARegionThatIsCutOff() {
    serveEverywhere();
    int shard = otherShards().getFirst();
    world.network().partition(SECOND_REGION);

    world.await(fleet.edge(home).management().databases().move(account, "app", shard, deadline()));
    for (int i = 0; i < 500 && describe().getDatabase().getRoute().getShard() != shard; i++) {
      world.runFor(PAUSE);
    }

    assertThat(ask(home, INSERT).value().database().getShard()).isEqualTo(shard);
    assertThat(ask(far, COUNT).ok()).isFalse();
    assertThat(fromCopy(other, COUNT)).isEqualTo(2);
  }

  /** A restore stops the object, and the write's edge then asks what has become of it. */
  @Test
  void aWriteThatLosesItsObjectWhileItIsAnnouncedIsAppliedOnce() {
    serveEverywhere();
    Instant before = Instant.ofEpochMilli(home.context().loop().wallMillis());
    world.runFor(PAUSE);
    world.network().partition(SECOND_REGION);

    var write = send(home, INSERT);
    world.runFor(PAUSE);
    assertThatThrownBy(() -> restoreTo(before)).hasMessageContaining("busy");

    assertThat(world.await(write).unknown()).isTrue();
    world.runFor(Duration.ofSeconds(10));
    assertThat(fromCopy(other, COUNT)).isEqualTo(2);
  }

  @Test
  void theLeadersClockAloneDropsNoRegion() {
    serveEverywhere();
    world.network().partition(SECOND_REGION);
    world.network().dropIf(it -> it.method().equals(ReadCalls.OUTWAIT));

    var write = send(home, INSERT);
    world.runFor(Duration.ofSeconds(10));

    assertThat(write).isNotDone();
    world.network().dropIf(_ -> false);
    assertThat(world.await(write).ok()).isTrue();
  }

  @Test
  void aNewLeaderWaitsForNoLeaseOfARegionThatAnswers() {
    serveEverywhere();

    home.crash();

    assertThat(took(ask(world.machine("site-2-a"), INSERT))).isLessThan(Duration.ofSeconds(2));
    assertThat(fromCopy(far, COUNT)).isEqualTo(2);
  }

  @Test
  void aChangeOfLeaderDoesNotProlongTheWaitForASilentRegion() {
    serveEverywhere();
    world.network().partition(SECOND_REGION);

    var write = send(world.machine("site-2-a"), INSERT);
    world.runFor(Duration.ofMillis(2_500));
    world.await(fleet.handOver(home));

    assertThat(took(world.await(write))).isBetween(ReadCalls.LEASE, Duration.ofSeconds(5));
    assertThat(ask(far, COUNT).ok()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 500, 1_000, 1_050, 1_100, 1_200})
  void norDoesOneBeforeTheSilenceIsLogged(int millis) {
    serveEverywhere();
    world.network().partition(SECOND_REGION);

    var write = send(world.machine("site-2-a"), INSERT);
    world.runFor(Duration.ofMillis(millis));
    home.pause();

    assertThat(took(world.await(write))).isBetween(ReadCalls.LEASE, Duration.ofSeconds(5));
  }

  @Test
  void aDeleteThatWaitsForASilentRegionHoldsUpNoOtherDatabasesDelete() {
    int shard = database.getRoute().getShard();
    String neighbour =
        Stream.iterate(0, i -> i + 1)
            .map(i -> "db" + i)
            .filter(name -> create(name).getRoute().getShard() == shard)
            .findFirst()
            .orElseThrow();
    serveEverywhere();
    world.network().partition(SECOND_REGION);
    var _ = NewDatabases.delete(fleet.edge(home), account, "app", "");
    world.runFor(Duration.ofMillis(200));

    world.await(NewDatabases.delete(fleet.edge(home), account, neighbour, ""));
  }

  @Test
  void anOverrideEndsThoughItWaitsForTheLeases() {
    serveEverywhere();
    OneShard.restartEmpty(home);
    OneShard.restartEmpty(world.machine("site-2-a"));
    world.runFor(Duration.ofSeconds(10));

    int shard = database.getRoute().getShard();
    world.await(fleet.edge(home).management().fleet().override(shard, deadline()));
    world.runFor(Duration.ofSeconds(5));

    assertThat(ask(home, INSERT).ok()).isTrue();
    assertThat(fromCopy(far, COUNT)).isEqualTo(2);
  }

  @Test
  void aWriteAfterAnOverrideWaitsForAnOutpostWhoseRecordWasLost() {
    Machine heir = world.machine("site-3-a");
    world.network().dropIf(it -> it.to().equals(heir.name()));
    serveEverywhere();
    OneShard.restartEmpty(home);
    OneShard.restartEmpty(world.machine("site-2-a"));
    dropWordToOutposts();
    world.runFor(Duration.ofSeconds(1));

    int shard = database.getRoute().getShard();
    world.await(fleet.edge(home).management().fleet().override(shard, deadline()));

    assertThat(ask(home, INSERT).ok()).isTrue();
    assertThat(servedBy(far)).isNotEqualTo(far.name());
  }

  @Test
  void aDeleteThatARestoreHasAppliedIsNotAcknowledgedWhileAnOutpostMayServe() {
    serveEverywhere();

    dropWordToOutposts();
    var delete = NewDatabases.delete(fleet.edge(other), account, "app", "key");
    world.runFor(Duration.ofMillis(400));
    Stream.of("site-1-a", "site-2-a", "site-3-a")
        .map(world::machine)
        .forEach(OneShard::restartEmpty);
    world.runFor(Duration.ofSeconds(1));

    restoreShardFromEmptyBackup();
    for (int tries = 0; tries < 2; tries++) {
      delete =
          delete.exceptionallyCompose(
              _ -> NewDatabases.delete(fleet.edge(other), account, "app", "key"));
    }
    world.await(delete);

    assertThat(ask(far, COUNT).ok()).isFalse();
  }

  @Test
  void autoFollowsTheReadsUnlessWritesOutnumberThem() {
    configure(ReadRegions.newBuilder().setChoice(ReadRegions.Choice.AUTO));
    assertThat(copies()).isEmpty();

    assertThat(fromCopy(far, COUNT)).isEqualTo(1);
    assertThat(copies()).isEqualTo(SECOND_REGION);

    world.runFor(Duration.ofMinutes(1));
    assertThat(copies()).isEmpty();
    for (int i = 0; i < 50; i++) {
      assertThat(took(ask(home, INSERT))).isLessThan(LOCAL);
      ask(home, INSERT);
      assertThat(servedBy(far)).isEqualTo(home.name());
    }
  }

  @Test
  void eachReadIsBilledOnce() {
    serveEverywhere();
    world.runFor(Duration.ofSeconds(1));
    long before = describe().getUsage().getRowsRead();

    for (int i = 0; i < 30; i++) {
      assertThat(ask(far, "SELECT x FROM t LIMIT 1").value().servedBy()).isEqualTo(far.name());
    }
    world.runFor(Duration.ofSeconds(1));

    assertThat(describe().getUsage().getRowsRead() - before).isEqualTo(30);
    assertThat(describe().getReadsByCopyMap()).containsKey(far.name());
  }

  private void dropWordToOutposts() {
    world
        .network()
        .dropIf(it ->
            List.of(ReadCalls.NOTIFY, ReadCalls.WITHDRAW, ReadCalls.PLAN).contains(it.method()));
  }

  /** These are the steps of {@code ShardLoad}, which needs threads and files. */
  private void restoreShardFromEmptyBackup() {
    int shard = database.getRoute().getShard();
    String sequencer = fleet.sequencer().name();
    var network = home.context().network();
    Duration timeout = Duration.ofSeconds(3);
    FeedQuery query = FeedQuery.newBuilder().setShard(shard).build();
    var feed = world.await(network.call(sequencer, BackupCalls.FEED, query, timeout));
    Restoration target = fleet.replicas(home).restore(shard);
    long index = 0;
    for (var it : new CatchUp(home.context().store(), shard, 0, Long.MAX_VALUE, feed).commands()) {
      target.apply(++index, it.toByteString());
    }
    target.finish(0);
    network.serve(
        BackupCalls.LOAD, (_, _) -> completedFuture(Loading.newBuilder().setDone(true).build()));
    world.await(
        fleet
            .edge(other)
            .management()
            .fleet()
            .restore(shard, false, new Deadline(other.context().loop())));
  }

  private void serveEverywhere() {
    configure(ReadRegions.newBuilder().setChoice(ReadRegions.Choice.ALL));
    assertThat(fromCopy(far, COUNT)).isEqualTo(1);
  }

  private void configure(ReadRegions.Builder regions) {
    change(ChangeDatabase.newBuilder().setReadRegions(regions));
    world.runFor(Duration.ofSeconds(1));
  }

  private String servedBy(Machine edge) {
    return ask(edge, COUNT).value().servedBy();
  }

  private static Duration took(Reply<?> reply) {
    assertThat(reply.failure()).isNull();
    return Duration.ofNanos(reply.answeredAt() - reply.sentAt());
  }
}
