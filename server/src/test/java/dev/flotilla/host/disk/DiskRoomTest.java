package dev.flotilla.host.disk;

import static dev.flotilla.host.HostRig.HOSTS;
import static dev.flotilla.host.HostRig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.pages.Page;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.copy.Snapshot;
import dev.flotilla.wire.copy.TakeSnapshot;
import dev.flotilla.wire.shard.ObjectInfo;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Hosts whose disks fill, with history or with anything else. */
class DiskRoomTest extends OneDatabase {
  private static final String SORT =
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT %d)"
          + " SELECT count(*) FROM (SELECT randomblob(10000) AS r FROM n GROUP BY r)";
  private static final long MIB = 1 << 20;
  private static final String REWRITE = "UPDATE t SET v = randomblob(500000)";

  @Test
  void aFollowerNearItsReserveStopsGrowthAndThenUpdatesButNeverReadsOrDeletes() {
    rig.run(database, INSERT, INSERT);

    setRoom("c", 150 * MIB, 1_000 * MIB);
    assertThat(refusal(INSERT)).contains("BLOCKED", "nearly full");
    rig.run(database, "UPDATE t SET v = 2");

    setRoom("c", 50 * MIB, 1_000 * MIB);
    assertThat(refusal("UPDATE t SET v = 3")).contains("BLOCKED", "only reads and deletes");
    rig.run(database, "DELETE FROM t WHERE rowid = 1");
    assertThat(rig.number(database, "SELECT sum(v) FROM t")).isEqualTo(2);

    setRoom("c", 500 * MIB, 1_000 * MIB);
    rig.run(database, INSERT);
  }

  @Test
  void anAccountThatWritesFastIsRefusedFirstAndOnlyForAMoment() {
    rig.run(database, INSERT);
    setRoom("c", 250 * MIB, 1_000 * MIB);
    rig.run(database, INSERT, "UPDATE t SET v = randomblob(2500000)");

    assertThat(refusal(INSERT)).contains("BLOCKED", "writing fast");
    world.runFor(Duration.ofSeconds(3));
    rig.run(database, INSERT);
  }

  @Test
  void aLargeSortCannotTakeTheLastOfTheLeadersDisk() {
    assertThat(rig.number(database, SORT.formatted(4_000))).isEqualTo(4_000);

    setLeadersRoom(50 * MIB);

    assertThat(refusal(SORT.formatted(6_000))).contains("SQLITE_FULL", "disk is almost full");
    assertThat(rig.number(database, SORT.formatted(4_000))).isEqualTo(4_000);
  }

  @Test
  void aMemberWithRoomTakesOverSuchSortsUntilTheHomeHasRoomAgain() {
    setRoom("a", 50 * MIB, 1_000 * MIB);

    assertThat(rig.number(database, SORT.formatted(6_000))).isEqualTo(6_000);
    assertThat(world.runUntil(() -> rig.leads("a"), Duration.ofSeconds(30))).isFalse();

    setRoom("a", 900 * MIB, 1_000 * MIB);
    world.runUntil(() -> rig.leads("a"));
  }

  @Test
  void aLargeDeleteWorksOnANearlyFullDiskUnlessItWouldTakeTheLastOfIt() {
    String delete = "DELETE FROM t WHERE rowid % 4 != 0";
    rig.run(
        database,
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 115000)"
            + " INSERT INTO t SELECT randomblob(780) FROM n");

    setRoom("c", 20 * MIB, 1_000 * MIB);
    assertThat(world.awaitFailure(rig.send(rig.query(database, delete))))
        .hasMessageContaining("nearly full");
    assertThat(rig.number(database, "SELECT count(*) FROM t")).isEqualTo(115_000);

    setRoom("c", 50 * MIB, 1_000 * MIB);
    rig.run(database, delete);
    assertThat(rig.number(database, "SELECT count(*) FROM t")).isEqualTo(115_000 / 4);
  }

  @Test
  void largeDeletesAtOnceShareTheRoomThatIsLeft() {
    String delete = "DELETE FROM t WHERE rowid % 4 != 0";
    rig.run(
        database,
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 115000)"
            + " INSERT INTO t SELECT randomblob(780) FROM n");
    List<Database> all = List.of(database, rig.branch(rig.snapshot(database)));
    setRoom("c", 50 * MIB, 1_000 * MIB); // Each commit has over 20 MiB.

    var sent = all.stream().map(it -> rig.send(rig.query(it, delete))).toList();
    world.runFor(Duration.ofSeconds(20));

    assertThat(sent).allMatch(it -> it.isDone());
    List<Database> refused = all.stream().filter(it -> rig.number(it, COUNT) == 115_000).toList();
    assertThat(refused).hasSize(1);
    for (Database each : refused) {
      assertThat(sent.get(all.indexOf(each)).exceptionNow()).hasMessageContaining("nearly full");
      rig.run(each, delete);
    }
    assertThat(all).allMatch(it -> rig.number(it, COUNT) == 115_000 / 4);
  }

  @Test
  void noOpenTransactionSpillsIntoTheLastOfTheDisk() {
    String insert =
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 40000)"
            + " INSERT INTO t SELECT randomblob(780) FROM n";
    String delete = "DELETE FROM t WHERE rowid % 4 = 0";
    rig.run(database, insert);

    setLeadersRoom(150 * MIB);
    assertThat(refusalBeforeCommit("UPDATE t SET v = randomblob(780)")).isEmpty();

    setLeadersRoom(90 * MIB);
    assertThat(refusalBeforeCommit(insert)).contains("SQLITE_FULL");
    assertThat(refusalBeforeCommit(delete)).isEmpty();

    setLeadersRoom(5 * MIB);
    assertThat(refusalBeforeCommit(delete)).contains("SQLITE_FULL");
    rig.run(database, "DELETE FROM t WHERE rowid <= 250");
    assertThat(rig.number(database, COUNT)).isEqualTo(39_750);
  }

  @Test
  void aNewLeaderKnowsOfAFullFollower() {
    setRoom("c", 150 * MIB, 1_000 * MIB);
    world.machine("a").crash();
    world.runFor(Duration.ofSeconds(3));

    assertThat(refusal(INSERT)).contains("nearly full");
  }

  @Test
  void historyKeepsToItsShareOfAFollowersSmallerDisk() {
    rig.run(database, INSERT);
    rewrite(50);
    setRoom("c", 11 * MIB, 40 * MIB);
    world.runFor(Duration.ofSeconds(4));
    assertThat(rig.describe(database).getUsage().getHistoryBytes()).isLessThan(40 * MIB / 16);

    setRoom("c", 40 * MIB, 40 * MIB);
    world.runFor(Duration.ofSeconds(61)); // Until the first snapshot holds no history.
    rewrite(50);
    world.runFor(Duration.ofSeconds(3));
    assertThat(rig.describe(database).getUsage().getHistoryBytes()).isBetween(5 * MIB, 10 * MIB);
  }

  @Test
  void historyPastItsShareOfTheDiskGoesOldestFirstAndSmallHistoriesStayWhole() {
    HOSTS.forEach(host -> setRoom(host, 40 * MIB, 40 * MIB));
    Database quiet = rig.create();
    rig.run(quiet, "CREATE TABLE t(v)", INSERT, INSERT);
    long quietFrom = rig.describe(quiet).getHistoryFromMillis();
    rig.run(database, INSERT);
    Snapshot first = rewrite(1);
    world.runFor(Duration.ofSeconds(61));
    rewrite(50);
    long lately = rig.describe(database).getHistoryFromMillis() + 1_000;
    world.runFor(Duration.ofSeconds(3));

    ObjectInfo info = rig.describe(database);
    assertThat(info.getUsage().getHistoryBytes()).isBetween(5 * MIB, 10 * MIB);
    assertThat(info.getHistoryFromMillis()).isGreaterThan(first.getRevision().getTimeMillis());
    assertThat(rig.pageRecords("b", SHARD)).isLessThan((int) (11 * MIB / Page.BYTES));
    assertThat(rig.describe(quiet).getHistoryFromMillis()).isEqualTo(quietFrom);
    var take = TakeSnapshot.newBuilder().setAtMillis(Math.max(lately, info.getHistoryFromMillis()));
    Database past = rig.branch(world.await(rig.snapshot(database, take)));
    assertThat(rig.number(past, "SELECT length(v) FROM t")).isEqualTo(500_000);
  }

  @Test
  void aClockThatJumpsAheadOnTheLeaderExpiresNothing() {
    assertHistoryOutlivesAJumpOf(List.of("a"));
  }

  @Test
  void aClockThatAllReplicasShareExpiresNothingEither() {
    assertHistoryOutlivesAJumpOf(HOSTS);
  }

  @Test
  void aLeaderThatStartsWithItsClockAheadExpiresNothing() {
    rig.history = Duration.ofHours(1);
    rig.run(database, INSERT, INSERT);
    long from = rig.describe(database).getHistoryFromMillis();
    world.machine("a").crash();
    world.machine("a").jumpWallClock(Duration.ofDays(3));
    world.machine("a").restart();
    world.runFor(Duration.ofMinutes(3));

    assertThat(rig.describe(database).getLeader()).isEqualTo("a");
    assertThat(rig.describe(database).getHistoryFromMillis()).isEqualTo(from);
  }

  private void assertHistoryOutlivesAJumpOf(List<String> hosts) {
    rig.run(database, INSERT, INSERT);
    long from = rig.describe(database).getHistoryFromMillis();
    hosts.forEach(host -> world.machine(host).jumpWallClock(Duration.ofDays(3)));
    world.runFor(Duration.ofSeconds(60));
    assertThat(rig.describe(database).getHistoryFromMillis()).isEqualTo(from);

    world.runFor(HostRig.HISTORY);
    assertThat(rig.describe(database).getHistoryFromMillis()).isGreaterThan(from);
  }

  private Snapshot rewrite(int times) {
    for (int i = 0; i < times; i++) {
      rig.run(database, REWRITE);
      world.runFor(Duration.ofMillis(200));
    }
    return rig.snapshot(database);
  }

  /** No time passes, or a member with room would take the lead. */
  private void setLeadersRoom(long freeBytes) {
    assertThat(rig.leads("a")).isTrue();
    world.machine("a").disk().setRoom(freeBytes, 1_000 * MIB);
  }

  private void setRoom(String host, long freeBytes, long capacityBytes) {
    world.machine(host).disk().setRoom(freeBytes, capacityBytes);
    world.runFor(Duration.ofMillis(1_500));
  }

  private String refusalBeforeCommit(String sql) {
    var answer = world.await(rig.send(rig.query(database, "BEGIN", sql, "ROLLBACK")));
    return answer.getResults(1).getError().toString();
  }

  private String refusal(String sql) {
    return world.await(rig.send(rig.query(database, sql))).getResults(0).getError().toString();
  }
}
