package dev.flotilla.host.usage;

import static dev.flotilla.host.HostRig.HOSTS;
import static dev.flotilla.host.HostRig.OTHER_SHARD;
import static dev.flotilla.host.HostRig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Limits;
import dev.flotilla.host.HostRig;
import dev.flotilla.host.MoveRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.usage.Hours;
import dev.flotilla.usage.UsageRanking;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Breakdown;
import dev.flotilla.wire.usage.BreakdownQuery;
import dev.flotilla.wire.usage.BreakdownQuery.Order;
import dev.flotilla.wire.usage.DatabaseUsage;
import dev.flotilla.wire.usage.Leftover;
import dev.flotilla.wire.usage.PeriodQuery;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BillingTest extends OneDatabase {
  private static final int NEVER = Integer.MAX_VALUE;
  private static final int KEPT = Limits.DEFAULT.deletedDatabases();

  @Test
  void eachHourHasItsOwnWritesAndTheSizeAtItsEnd() {
    int first = hour();
    passHours(1);
    rig.run(database, INSERT, fill(10));
    passHours(3);
    rig.run(database, INSERT, INSERT, INSERT);

    assertThat(IntStream.range(first - 1, first + 6).mapToObj(it -> sum(it, it + 1).getWrites()))
        .containsExactly(0L, 1L, 2L, 0L, 0L, 3L, 0L);
    assertThat(sum(first + 1, first + 5).getRowsWritten()).isEqualTo(14);
    assertThat(sum(0, first).getDatabases()).isZero();
    assertThat(sum(0, first + 1).getStorageBytes()).isEqualTo(2 * 4096);
    assertThat(sum(0, NEVER)).isEqualTo(rig.describe(database).getUsage());
  }

  @Test
  void aDeletedDatabaseKeepsItsUsageWithItsLastReads() {
    int first = hour();
    rig.run(database, fill(10));
    passHours(1);
    rig.run(database, INSERT, "SELECT * FROM t");
    rig.delete(database);
    passHours(1);

    DatabaseUsage gone = ask(query(first + 1, NEVER)).getFirst(0);
    assertThat(gone.getDeleted()).isTrue();
    assertThat(gone.getUsage().getEgressBytes()).isPositive();
    assertThat(gone.getUsage().toBuilder().clearEgressBytes().build())
        .isEqualTo(
            Usage.newBuilder()
                .setWrites(1)
                .setRowsWritten(1)
                .setRowsRead(11)
                .setRequests(1)
                .build());
    assertThat(sum(first, first + 1).getDatabases()).isOne();
    assertThat(ask(query(first + 2, NEVER)).getFirstList()).isEmpty();
    assertThat(ask(query(0, NEVER).setName("db")).getFirstList()).isEmpty();
  }

  @Test
  void readsThatAreLoggedJustBehindADeleteStayItsOwn() {
    rig.run(database, fill(10));
    world.runFor(Duration.ofSeconds(3));
    long before = sum(0, NEVER).getRowsRead();
    HOSTS.forEach(host -> world.machine(host).disk().setSyncTime(Duration.ofMillis(400)));
    for (int i = 0; i < 20; i++) {
      Database doomed = rig.branch(rig.snapshot(database));
      rig.run(doomed, "SELECT * FROM t");
      rig.delete(doomed);
    }
    world.runFor(Duration.ofSeconds(5));

    assertThat(sum(0, NEVER).getRowsRead()).isEqualTo(before + 20 * 10);
  }

  @Test
  void aDatabaseThatHasMovedIsRankedByAllThatItHasDone() {
    int first = hour();
    Database rival = rig.create();
    rig.run(rival, "CREATE TABLE t(v)", INSERT, INSERT);
    rig.run(database, INSERT, "SELECT * FROM t");
    passHours(1);
    MoveRig moves = new MoveRig(rig);
    Database away = moves.move(database, OTHER_SHARD);
    rig.run(away, INSERT, "SELECT * FROM t");
    Database back = moves.move(away, SHARD);
    passHours(1);
    rig.run(back, INSERT);

    Breakdown top = ask(query(0, NEVER).setOrder(Order.WRITES).setLimit(1));
    assertThat(top.getFirstList())
        .extracting(DatabaseUsage::getUsage)
        .containsExactly(rig.describe(back).getUsage());
    assertThat(top.getSum().getWrites()).isEqualTo(7);
    assertThat(top.getSum().getRowsRead()).isEqualTo(3);
    assertThat(sum(first + 1, first + 2).getWrites()).isOne();
    assertThat(sum(first + 1, first + 2).getDatabases()).isEqualTo(2);
  }

  @Test
  void aMovedDatabaseHasItsSizeBeforeItsTargetIsHeardOfAndNoneOnceDeleted() {
    Database away = new MoveRig(rig).move(database, OTHER_SHARD);
    BreakdownQuery query = query(0, NEVER).setShard(SHARD).build();
    Breakdown source = world.await(rig.call(SHARD, ShardCalls.BREAKDOWN, query));

    assertThat(UsageRanking.join(query, List.of(source), Set.of()).getSum())
        .isEqualTo(rig.describe(away).getUsage());
    rig.delete(away);
    assertThat(sum(0, NEVER))
        .isEqualTo(Usage.newBuilder().setWrites(1).setRequests(1).setEgressBytes(16).build());
  }

  /** A restore or an override can make the source forget the freeze. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMoveWhoseSourceNeverFrozeIsNoDelete(boolean isRepeated) {
    var there = database.getRoute().toBuilder().setShard(OTHER_SHARD).setSequence(1_000);
    if (isRepeated) {
      rig.feed(SHARD, Entry.newBuilder().setRepeat(true).setObjectRemoved(database));
    } else {
      new MoveRig(rig).conclude(database.toBuilder().setMovingTo(there).build());
    }
    BreakdownQuery query = query(0, NEVER).setShard(SHARD).build();
    Breakdown source = world.await(rig.call(SHARD, ShardCalls.BREAKDOWN, query));

    assertThat(source.getFirstList()).isEmpty();
    assertThat(UsageRanking.unaccountedFor(List.of(source)))
        .extracting(it -> it.getUsage().getWrites())
        .containsExactly(1L);
  }

  @Test
  void oneWrongClockMisplacesNothing() {
    int first = hour();
    world.machine("a").jumpWallClock(Duration.ofDays(900));
    world.runFor(Duration.ofSeconds(10));
    rig.run(database, INSERT);

    assertThat(sum(first, first + 1).getWrites()).isEqualTo(2);
  }

  @Test
  void hoursFollowAJumpThatEveryClockHasMade() {
    int first = hour();
    HOSTS.forEach(host -> world.machine(host).jumpWallClock(Duration.ofHours(8)));
    world.runFor(Duration.ofSeconds(2));
    rig.run(database, INSERT);

    assertThat(sum(first + 8, first + 9).getWrites()).isOne();
  }

  @Test
  void readsOfManyDatabasesOutliveTheirLeader() {
    List<Database> many = Stream.generate(rig::create).limit(100).toList();
    many.forEach(it -> rig.run(it, "CREATE TABLE t AS SELECT 1 AS v"));
    long before = sum(0, NEVER).getRowsRead();
    many.forEach(it -> rig.run(it, "SELECT * FROM t"));
    world.runFor(Duration.ofMillis(1_200));

    world.machine("a").crash();
    world.runFor(Duration.ofSeconds(3));

    assertThat(sum(0, NEVER).getRowsRead()).isEqualTo(before + many.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastReadsOfADatabaseThatLeavesCountForItsAccountTooAfterACrash(boolean isDeleted) {
    rig.run(database, fill(10));
    world.runFor(Duration.ofSeconds(2));
    long before = sum(0, NEVER).getRowsRead();
    rig.run(database, "SELECT * FROM t");
    if (isDeleted) {
      rig.delete(database);
    } else {
      new MoveRig(rig).move(database, OTHER_SHARD);
    }
    world.runFor(Duration.ofMillis(10));
    world.machine("a").crash();
    world.runFor(Duration.ofSeconds(5));

    assertThat(sum(0, NEVER).getRowsRead()).isEqualTo(before + 10);
    assertThat(rig.rowsReadOfAccounts()).isEqualTo(before + 10);
  }

  @Test
  void oneAccountsScansRefuseNoOthers() {
    world.machine("a").setBackgroundTime(Duration.ofMillis(100));
    BreakdownQuery greedy = query(0, NEVER).setShard(SHARD).build();
    BreakdownQuery.Builder other = greedy.toBuilder();
    other.getPeriodBuilder().setAccount(2);
    List<CompletableFuture<Breakdown>> flood =
        Stream.generate(() -> rig.call(SHARD, ShardCalls.BREAKDOWN, greedy)).limit(40).toList();

    assertThat(world.await(rig.call(SHARD, ShardCalls.BREAKDOWN, other.build())).getFirstList())
        .isEmpty();
    assertThat(world.awaitFailure(flood.getLast()).code()).isEqualTo(Code.OVERLOADED);
  }

  @Test
  void oldHoursAndLongDeletedDatabasesAreGivenUp() {
    Database gone = rig.create();
    passHours(1);
    rig.run(database, INSERT);
    rig.run(gone, "CREATE TABLE t(v)");
    rig.delete(gone);
    passHours(Hours.KEPT_HOURS);
    rig.run(database, INSERT);
    assertThat(ask(query(0, NEVER)).getFirstCount()).isEqualTo(2);

    passHours(25);
    world.runFor(HostRig.HISTORY); // A time that a host starts with expires no history before that.

    assertThat(ask(query(0, NEVER)).getFirstCount()).isOne();
    // The hours of the last write, and of the expiry of its history.
    assertThat(rig.keys("b", SHARD, 'u')).isEqualTo(2);
    assertThat(sum(hour() - Hours.KEPT_HOURS, NEVER).getWrites()).isOne();
  }

  @Test
  void foldingChangesTheSumOfNoGroupInAnyPeriod() {
    int first = hour();
    List<Database> doomed = Stream.of("a", "a", "ab").map(rig::createIn).toList();
    doomed.forEach(it -> rig.run(it, "CREATE TABLE t(v)"));
    for (Database next : doomed) {
      passHours(1);
      rig.run(doomed.getLast(), fill(10), "SELECT * FROM t");
      rig.delete(next);
    }
    rig.delete(new MoveRig(rig).move(database, OTHER_SHARD));
    passHours(1);
    List<Usage> before = sumsOfEveryPeriodFrom(first - 1);

    churn(2 * KEPT);

    assertThat(sumsOfEveryPeriodFrom(first - 1)).isEqualTo(before);
    Breakdown group = ask(query(0, NEVER).setGroup("a"));
    assertThat(group.getFirstList()).isEmpty();
    assertThat(group.getFolded()).isEqualTo(group.getSum());
    assertThat(group.getSum().getWrites()).isEqualTo(2);
    assertThat(ask(query(0, NEVER).setGroup("other")).hasFolded()).isFalse();
    assertThat(ask(query(0, NEVER).setName(database.getName())).getSum().getWrites()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGroupsIdLeavesOutAnEarlierGroupOfItsName(boolean isFolded) {
    raiseLevel();
    rig.delete(written(rig.createIn("apps", "earlier"), 5));
    rig.delete(new MoveRig(rig).move(written(rig.createIn("apps", "earlier"), 7), OTHER_SHARD));
    rig.delete(written(rig.createIn("apps", "later"), 2));
    written(rig.createIn("apps", "later"), 1);
    churn(isFolded ? 2 * KEPT : 0);

    Breakdown own = ask(query(0, NEVER).setGroup("apps").setGroupId("later"));
    assertThat(own.getSum().getWrites()).isEqualTo(3);
    assertThat(own.getFolded().getWrites()).isEqualTo(isFolded ? 2 : 0);
    assertThat(own.getFirstList()).hasSize(isFolded ? 1 : 2);
    assertThat(own.getIncomplete()).isFalse();
    assertThat(ask(query(0, NEVER).setGroup("apps")).getSum().getWrites()).isEqualTo(15);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andSaysThatItLeavesOutWhatWasDeletedBeforeIdsWereKept(
      boolean isFolded, @TempDir Path temporary) {
    startAgainAtLevelFive(temporary);
    rig.delete(written(rig.createIn("apps", "earlier"), 5));
    Database moved = new MoveRig(rig).move(written(rig.createIn("apps", "later"), 2), OTHER_SHARD);
    passHours(1);
    raiseLevel();
    rig.run(moved, INSERT);
    churn(isFolded ? 2 * KEPT : 0);

    Breakdown ever = ask(query(0, NEVER).setGroup("apps").setGroupId("later"));
    assertThat(ever.getSum()).isEqualTo(rig.describe(moved).getUsage());
    assertThat(ever.getFirstList()).map(DatabaseUsage::getName).containsExactly(moved.getName());
    assertThat(ever.getIncomplete()).isTrue();
    Breakdown since = ask(query(hour(), NEVER).setGroup("apps").setGroupId("later"));
    assertThat(since.getSum().getWrites()).isOne();
    assertThat(since.getIncomplete()).isFalse();
  }

  @Test
  void lifecyclesLeaveABoundedNumberOfKeysAndTheLatestDeletesOfEachAccount() {
    rig.delete(rig.createFor(2));
    Database marked = rig.create();
    passHours(1);
    rig.delete(marked);
    churn(3 * KEPT);
    rig.delete(database);
    churn(KEPT - 1);

    for (String host : HOSTS) {
      int keys = IntStream.range(0, 128).map(tag -> rig.keys(host, SHARD, (char) tag)).sum();
      assertThat(keys).isBetween(KEPT, KEPT * 5 / 4 + 20);
    }
    assertThat(ask(query(0, NEVER).setName(marked.getName())).getFirstList()).isEmpty();
    assertThat(ask(query(0, NEVER).setName(database.getName())).getFirstList()).hasSize(1);
    BreakdownQuery.Builder ofOther = query(0, NEVER);
    ofOther.getPeriodBuilder().setAccount(2);
    assertThat(ask(ofOther).getFirstList()).hasSize(1);
    churn(KEPT / 2);
    assertThat(rig.keys("b", SHARD, 'u')).isZero();
  }

  @Test
  void aShardForgetsADeletedAccountAndNoOther() {
    rig.delete(rig.createFor(2));
    passHours(1);
    rig.run(database, INSERT);
    churn(2 * KEPT);
    rig.delete(database);

    Leftover account = Leftover.newBuilder().setShard(SHARD).setAccount(1).build();
    world.await(rig.call(SHARD, ShardCalls.FORGET_ACCOUNT, account));
    world.runFor(Duration.ofMinutes(1));

    for (String host : HOSTS) {
      assertThat(Stream.of('u', 'g', 'f', 't').map(tag -> rig.keys(host, SHARD, tag)))
          .containsExactly(0, 0, 1, 1);
    }
  }

  private Database written(Database empty, int writes) {
    rig.run(empty, "CREATE TABLE t(v)");
    IntStream.range(1, writes).forEach(_ -> rig.run(empty, INSERT));
    return empty;
  }

  private void churn(int databases) {
    for (int i = 0; i < databases; i++) {
      rig.delete(rig.create());
    }
    world.runFor(Duration.ofSeconds(3));
  }

  private List<Usage> sumsOfEveryPeriodFrom(int first) {
    List<Usage> sums = new ArrayList<>();
    for (String group : List.of("", "a", "ab")) {
      for (int to = first; to <= hour() + 1; to++) {
        BreakdownQuery.Builder sinceEver = query(0, to).setGroup(group);
        sinceEver.getPeriodBuilder().clearFromHour();
        sums.add(ask(sinceEver).getSum());
        for (int from = first; from < to; from++) {
          sums.add(ask(query(from, to).setGroup(group)).getSum());
        }
      }
    }
    return sums;
  }

  private int hour() {
    return Hours.of(world.context("b").loop().wallMillis());
  }

  private Usage sum(int from, int to) {
    return ask(query(from, to)).getSum();
  }

  private static BreakdownQuery.Builder query(int from, int to) {
    return BreakdownQuery.newBuilder()
        .setPeriod(PeriodQuery.newBuilder().setAccount(1).setFromHour(from).setToHour(to))
        .setLimit(10);
  }

  private Breakdown ask(BreakdownQuery.Builder query) {
    return UsageRanking.join(
        query.build(),
        Stream.of(SHARD, OTHER_SHARD)
            .map(shard ->
                world.await(rig.call(shard, ShardCalls.BREAKDOWN, query.setShard(shard).build())))
            .toList(),
        Set.of());
  }
}
