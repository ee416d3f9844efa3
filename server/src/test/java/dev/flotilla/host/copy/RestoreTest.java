package dev.flotilla.host.copy;

import static dev.flotilla.host.HostRig.GRANT;
import static dev.flotilla.host.HostRig.HOSTS;
import static dev.flotilla.host.HostRig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.Empty;
import dev.flotilla.host.HostRig;
import dev.flotilla.host.MoveRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.protocol.EdgeCalls;
import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.sim.Machine;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.copy.CopyTemplate;
import dev.flotilla.wire.copy.ReadPages;
import dev.flotilla.wire.copy.Requester;
import dev.flotilla.wire.copy.RestoreDatabase;
import dev.flotilla.wire.copy.Snapshot;
import dev.flotilla.wire.copy.TakeSnapshot;
import dev.flotilla.wire.read.ReadIndexRequest;
import dev.flotilla.wire.shard.Answer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreTest extends OneDatabase {
  private static final String LONG_READ =
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 2000000)"
          + " SELECT count(*) FROM n";

  private static final String SOUND =
      "SELECT count(*) FROM pragma_integrity_check WHERE integrity_check = 'ok'";

  /** A call about which its edge is silent, so that its restore waits for a while. */
  private static final long UNANSWERED = 1;

  private BooleanSupplier isAwaited = () -> true;

  @BeforeEach
  void standInForTheEdge() {
    world
        .context("test")
        .network()
        .serve(
            EdgeCalls.RESTORE_AWAITED,
            (_, asked) -> {
              if (asked.getCall() == UNANSWERED) {
                return new CompletableFuture<>();
              }
              if (!isAwaited.getAsBoolean()) {
                throw Code.UNAVAILABLE.because("its client no longer waits");
              }
              return CompletableFuture.completedFuture(Empty.getDefaultInstance());
            });
  }

  /** The object that a restore stops no longer follows the commits that it has left in the log. */
  @Test
  void aCopyIsNeverToldOfAnOlderVersionThanAnExportHasShown() {
    Snapshot empty = rig.snapshot(database);
    ReadIndexRequest request = ReadIndexRequest.newBuilder().setRoute(database.getRoute()).build();
    Set<Long> versionsBehind = new HashSet<>();
    HostRig.HOSTS.forEach(it -> world.machine(it).disk().setSyncTime(Duration.ofMillis(500)));

    for (int i = 0; i < 10; i++) {
      for (CompletableFuture<?> restore = restore(empty); !restore.isDone(); ) {
        rig.send(rig.query(database, INSERT));
        rig.snapshot(database, TakeSnapshot.newBuilder())
            .thenApply(shown -> shown.getRevision().getVersion())
            .thenCompose(shown ->
                rig.call(HostRig.SHARD, ReadCalls.ASK, request)
                    .thenAccept(update -> versionsBehind.add(shown - update.getVersion())));
        world.runFor(Duration.ofMillis(10));
      }
    }

    assertThat(versionsBehind).isNotEmpty().allMatch(behind -> behind <= 0);
  }

  @Test
  void aLeadersJumpAheadDoesNotDateARestore() {
    Snapshot before = rig.snapshot(database);
    rig.run(database, INSERT);
    world.machine("a").jumpWallClock(Duration.ofHours(11));
    world.await(restore(before));

    assertThat(rig.snapshot(database).getRevision().getTimeMillis())
        .isLessThan(world.context("b").loop().wallMillis() + 1_000);
  }

  @Test
  void aRestoreIsOneWriteThatCanBeUndone() {
    Snapshot empty = rig.snapshot(rig.create());
    rig.run(database, fill(300));
    Snapshot full = rig.snapshot(database);
    rig.run(database, "DROP TABLE t", "VACUUM", "CREATE TABLE u AS SELECT 7 AS v");
    Snapshot dropped = rig.snapshot(database);
    long writes = rig.describe(database).getUsage().getWrites();

    world.await(restore(full));
    assertThat(rig.number(database, COUNT)).isEqualTo(300);
    assertThat(rig.describe(database).getUsage().getWrites()).isEqualTo(writes + 1);
    world.await(restore(empty));
    assertThat(rig.number(database, "SELECT count(*) FROM sqlite_schema")).isZero();
    world.await(restore(dropped));
    rig.run(database, "INSERT INTO u VALUES (1)");

    assertThat(rig.number(database, "SELECT sum(v) FROM u")).isEqualTo(8);
    assertThat(rig.number(database, SOUND)).isOne();
  }

  /** The second request comes when the database has already stopped taking writes. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void oneThatItsClientHasGivenUpReplacesNothing(int byRequest) {
    rig.run(database, fill(3));
    Snapshot before = rig.snapshot(database);
    rig.run(database, "DELETE FROM t WHERE rowid = 1");
    AtomicInteger requests = new AtomicInteger();
    isAwaited = () -> requests.incrementAndGet() < byRequest;

    assertThat(world.awaitFailure(restore(before)).code()).isEqualTo(Code.UNAVAILABLE);

    assertThat(rig.number(database, COUNT)).isEqualTo(2);
    rig.run(database, "DELETE FROM t");
  }

  @Test
  void itWritesOnlyThePagesThatDiffer() {
    rig.run(database, fill(1_000));
    Database preview = rig.branch(rig.snapshot(database));
    rig.run(preview, "UPDATE t SET v = upper(v) WHERE rowid IN (1, 900)");
    world.runFor(Duration.ofSeconds(1));
    int before = rig.pageRecords("a", SHARD);

    world.await(restore(rig.snapshot(preview)));

    assertThat(rig.number(database, COUNT + " WHERE v GLOB 'X*'")).isEqualTo(2);
    assertThat(rig.pageRecords("a", SHARD) - before).isEqualTo(2);
  }

  @Test
  void writesWhileItComparesAreReplacedTooAndQueriesWaitForTheCommit() {
    rig.run(database, fill(2_000));
    Snapshot before = rig.snapshot(database);
    var copy = CopyTemplate.newBuilder().setShard(HostRig.OTHER_SHARD).setSnapshot(before).build();
    Database elsewhere =
        rig.branch(world.await(rig.call(copy.getShard(), CopyCalls.TEMPLATE, copy)));

    CompletableFuture<?> restore = restore(rig.snapshot(elsewhere));
    List<CompletableFuture<Answer>> updates = new ArrayList<>();
    int row = 0;
    while (!restore.isDone()) {
      updates.add(
          rig.send(rig.query(database, "UPDATE t SET v = upper(v) WHERE rowid = " + ++row)));
      world.runFor(Duration.ofNanos(300_000));
    }
    world.await(restore);
    updates.forEach(world::await);

    // Those that are left came after the restore.
    String changed = " FROM t WHERE v GLOB 'X*'";
    long left = rig.number(database, "SELECT count(*)" + changed);
    assertThat(left).isBetween(1L, row - 5L);
    assertThat(rig.number(database, "SELECT min(rowid)" + changed)).isGreaterThan(5);
    assertThat(rig.number(database, SOUND)).isOne();
  }

  @Test
  void contentThatHasMovedIsToldApartFromADatabaseThatHas() {
    Database source = rig.create();
    rig.run(source, "CREATE TABLE t AS SELECT 7 AS v");
    Snapshot before = rig.snapshot(source);
    Database moved = new MoveRig(rig).move(source, HostRig.OTHER_SHARD);

    Failure refusal = world.awaitFailure(restore(before));
    assertThat(Forwarding.hasContentMoved(refusal)).isTrue();
    assertThat(Forwarding.mayBeElsewhere(refusal)).isFalse();
    assertThat(rig.number(database, COUNT)).isZero();

    world.await(restore(rig.snapshot(moved)));
    assertThat(rig.number(database, "SELECT v FROM t")).isEqualTo(7);
  }

  @Test
  void anOpenTransactionFailsAndLeavesNothing() {
    Snapshot before = rig.snapshot(database);
    String baton = rig.run(rig.open(database, "BEGIN", INSERT)).getBaton();

    world.await(restore(before));

    Failure refusal = world.awaitFailure(rig.send(rig.query(database, "COMMIT").setBaton(baton)));
    assertThat(refusal.code()).isEqualTo(Code.STREAM_EXPIRED);
    assertThat(rig.number(database, COUNT)).isZero();
  }

  @Test
  void aWriteThatWaitsForTheLockIsToBeSentAgainAndThenRuns() {
    Snapshot before = rig.snapshot(database);
    rig.run(rig.open(database, "BEGIN", INSERT));
    CompletableFuture<Answer> waiting = rig.send(rig.query(database, INSERT));
    world.runFor(Duration.ofMillis(100));

    CompletableFuture<?> restore = restore(before);
    assertThat(world.awaitFailure(waiting).code()).isEqualTo(Code.FENCED);
    rig.run(database, INSERT);

    world.await(restore);
    assertThat(rig.number(database, COUNT)).isOne();
  }

  @Test
  void aQueryWaitsForALongRestore() {
    CompletableFuture<?> restore = startSlowRestore();
    long start = world.nanos();

    Answer answer =
        rig.run(rig.query(database, COUNT + " WHERE v GLOB 'x*'").setPatienceMillis(34_000));

    assertThat(Duration.ofNanos(world.nanos() - start)).isGreaterThan(Duration.ofSeconds(5));
    assertThat(HostRig.number(answer)).isEqualTo(8_000);
    world.await(restore);
  }

  @Test
  void aWriteThatCannotWaitForSoLongIsRefusedInItsTimeAndNeverRuns() {
    CompletableFuture<?> restore = startSlowRestore();
    long start = world.nanos();

    var write = rig.send(rig.query(database, INSERT).setPatienceMillis(4_000));

    assertThat(world.awaitFailure(write).code()).isEqualTo(Code.UNAVAILABLE);
    assertThat(Duration.ofNanos(world.nanos() - start)).isLessThan(Duration.ofSeconds(4));
    world.await(restore);
    assertThat(rig.number(database, COUNT)).isEqualTo(8_000);
  }

  @Test
  @ExpectedToFail("longer than a query can wait")
  void aQueryIsServedDuringARestoreThatOutlastsIt() {
    var _ = startSlowRestore();

    rig.run(rig.query(database, COUNT).setPatienceMillis(4_000));
  }

  @Test
  void aScriptThatIsSentAgainWithTooLittleTimeChangesNothing() {
    var script =
        rig.sendAndMeanwhile(
            rig.query(database, INSERT, LONG_READ, INSERT).setPatienceMillis(5_000),
            () -> world.runFor(Duration.ofMillis(3_100)));

    assertThat(world.awaitFailure(script).code()).isEqualTo(Code.UNAVAILABLE);
    assertThat(rig.number(database, COUNT)).isZero();
  }

  @Test
  void norDoesOneThatWaitsForTheLockUntilItsTimeIsNearlyUp() {
    // The idle holder loses the lock after 10 s, which leaves the script a tenth of a second.
    rig.run(rig.open(database, "BEGIN IMMEDIATE"));
    var script = rig.send(rig.query(database, INSERT, LONG_READ, INSERT).setPatienceMillis(12_100));
    world.runFor(Duration.ofMillis(9_960));
    rig.duringNextTurn(() -> world.runFor(Duration.ofMillis(300)));

    assertThat(world.awaitFailure(script).code()).isEqualTo(Code.UNAVAILABLE);
    assertThat(rig.number(database, COUNT)).isZero();
  }

  /** The open transaction fails the move's cut-over, at some point of the restore. */
  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 150})
  void aMoveDoesNotLetTheWaitingQueriesIn(int afterMillis) {
    rig.run(database, INSERT);
    Snapshot before = rig.snapshot(database);
    rig.run(rig.open(database, "BEGIN", INSERT));
    MoveRig moves = new MoveRig(rig);
    CompletableFuture<?> restore = restore(before);
    world.runFor(Duration.ofMillis(afterMillis));
    var _ = moves.start(database, HostRig.OTHER_SHARD);
    HOSTS.forEach(host -> world.machine(host).disk().setSyncTime(Duration.ofMillis(5)));

    List<CompletableFuture<Answer>> reads = new ArrayList<>();
    while (!restore.isDone()) {
      reads.add(rig.send(rig.query(database, COUNT)));
      world.runFor(Duration.ofMillis(1));
    }

    for (CompletableFuture<Answer> read : reads) {
      world.runUntil(read::isDone);
      if (read.isCompletedExceptionally()) {
        assertThat(world.awaitFailure(read).code()).isEqualTo(Code.MOVED);
      } else {
        assertThat(HostRig.number(read.join())).isOne();
      }
    }
  }

  private CompletableFuture<?> startSlowRestore() {
    rig.run(database, fill(8_000));
    Snapshot before = rig.snapshot(database);
    rig.run(database, "UPDATE t SET v = upper(v)");
    int records = rig.pageRecords("a", SHARD);
    world.network().setLatency((_, _) -> Duration.ofMillis(120).toNanos());
    CompletableFuture<?> restore = restore(before);
    world.runUntil(() -> rig.pageRecords("a", SHARD) > records + 200);
    world.machine("a").setBackgroundTime(Duration.ofMillis(250));
    return restore;
  }

  @Test
  void anAccountThatHasItsShareOfRestoresLeavesRoomForOthers() {
    Snapshot empty = rig.snapshot(rig.create());
    List<Database> own = Stream.generate(rig::create).limit(17).toList();
    Database other = rig.createFor(2);
    own.subList(0, 16).forEach(it -> restore(it, empty, UNANSWERED));
    world.runFor(Duration.ofMillis(100));

    assertThat(world.awaitFailure(restore(own.getLast(), empty, 0)).code())
        .isEqualTo(Code.OVERLOADED);
    world.await(restore(other, empty, 0));
    world.runFor(Duration.ofSeconds(5));
    world.await(restore(own.getLast(), empty, 0));
  }

  @Test
  void aRestoreThatLosesItsLeaderHalfWayLeavesNoTrace() {
    rig.run(database, fill(2_000));
    Snapshot before = rig.snapshot(database);
    rig.run(database, "UPDATE t SET v = upper(v)");
    int records = rig.pageRecords("a", SHARD);

    CompletableFuture<?> restore = restore(before);
    world.runUntil(() -> rig.pageRecords("a", SHARD) > records + 200);
    world.machine("a").crash();
    world.awaitFailure(restore);
    rig.run(database, INSERT);

    assertThat(rig.number(database, COUNT + " WHERE v GLOB 'X*'")).isEqualTo(2_000);
    assertThat(rig.number(database, SOUND)).isOne();
  }

  @Test
  void itStopsAtADisksReserveAndItsPartsGoWithNoLaterWrite() {
    rig.run(database, fill(8_000));
    Snapshot before = rig.snapshot(database);
    rig.run(database, "UPDATE t SET v = upper(v)");
    world.runFor(Duration.ofSeconds(20));
    int records = rig.pageRecords("a", SHARD);
    HOSTS.forEach(host -> world.machine(host).disk().setSyncTime(Duration.ofMillis(100)));

    CompletableFuture<?> restore = restore(before);
    world.runUntil(() -> rig.pageRecords("a", SHARD) > records + 200);
    world.machine("b").disk().setRoom(150 << 20, 1_000 << 20);

    assertThat(world.awaitFailure(restore).code()).isEqualTo(Code.BLOCKED);
    assertThat(rig.pageRecords("a", SHARD)).isLessThan(records + 6_000);
    world.machine("b").disk().setRoom(900 << 20, 1_000 << 20);
    assertThat(rig.number(database, COUNT + " WHERE v GLOB 'X*'")).isEqualTo(8_000);
    world.runFor(Duration.ofSeconds(30));
    assertThat(rig.pageRecords("a", SHARD)).isEqualTo(records);
    rig.run(database, INSERT);
    assertThat(rig.number(database, SOUND)).isOne();
  }

  @Test
  void itCannotGrowADatabaseThatMayNot() {
    rig.run(database, fill(10));
    Snapshot larger = rig.snapshot(database);
    rig.run(database, "DELETE FROM t");
    world.machine("b").disk().setRoom(150 << 20, 1_000 << 20);
    world.runFor(Duration.ofSeconds(2));

    assertThat(world.awaitFailure(restore(larger)).code()).isEqualTo(Code.BLOCKED);
    assertThat(rig.number(database, COUNT)).isZero();
  }

  /** The disks are so small that history is cut all the while. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void amongCrashesAndCutsARestoreIsWholeOrAbsentAndHistoryReadsBack(long seed) {
    Random random = new Random(seed);
    HOSTS.forEach(host -> world.machine(host).disk().setRoom(32 << 20, 32 << 20));
    rig.run(database, fill(200));
    Map<Snapshot, Long> contents = new LinkedHashMap<>();
    int restored = 0;
    for (int step = 0; step < 60; step++) {
      rig.run(
          database,
          "UPDATE t SET v = hex(randomblob(%d)) WHERE rowid %% %d = 0"
              .formatted(random.nextInt(1, 4_000), random.nextInt(1, 9)),
          step % 9 == 0 ? "VACUUM" : INSERT);
      long before = content(database);
      contents.put(rig.snapshot(database), before);
      Snapshot wanted =
          List.copyOf(contents.keySet()).get(Math.max(0, contents.size() - random.nextInt(1, 9)));

      CompletableFuture<?> restore = restore(wanted);
      if (random.nextBoolean()) {
        world.runFor(Duration.ofNanos(random.nextLong(8_000_000)));
        Machine victim = world.machine(HOSTS.get(random.nextInt(HOSTS.size())));
        victim.crash();
        victim.restart();
      }
      Failure failure =
          world
              .await(restore.handle((_, thrown) -> Optional.ofNullable(thrown)))
              .map(Failure::of)
              .orElse(null);
      world.runFor(Duration.ofSeconds(step % 10 == 9 ? 65 : 5));

      if (failure == null) {
        restored++;
        assertThat(content(database)).isEqualTo(contents.get(wanted));
      } else {
        assertThat(content(database))
            .isIn(before, failure.mayHaveApplied() ? contents.get(wanted) : before);
      }
    }
    assertThat(restored).isGreaterThan(20);
    assertThat(rig.number(database, SOUND)).isOne();
  }

  /** The databases are large enough for history to list their pages, and some of it expires. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void anyRelativesContentIsRestoredToTheByte(long seed) {
    Random random = new Random(seed);
    rig.run(database, fill(300));
    List<Database> family = new ArrayList<>(List.of(database));
    List<Snapshot> moments = new ArrayList<>();
    for (int step = 1; step <= 120; step++) {
      database = family.get(random.nextInt(family.size()));
      moments.add(rig.snapshot(database));
      Snapshot moment = moments.get(random.nextInt(moments.size()));
      String some = " WHERE rowid %% %d = 0".formatted(random.nextInt(1, 200));
      switch (random.nextInt(10)) {
        case 0 -> family.add(rig.branch(moment));
        case 1 -> rig.run(database, "DELETE FROM t" + some, "VACUUM", fill(random.nextInt(1, 60)));
        case 2, 3, 4, 5 ->
            rig.run(database, "UPDATE t SET v = " + step + " || substr(v, 3)" + some);
        default -> {
          world.await(restore(moment));
          assertThat(bytes(rig.snapshot(database))).isEqualTo(bytes(moment));
        }
      }
      if (step % 30 == 0) {
        if (family.size() > 1) {
          rig.delete(family.remove(random.nextInt(family.size())));
        }
        world.runFor(HostRig.HISTORY.multipliedBy(step % 60 == 0 ? 3 : 0));
        moments.clear();
      }
    }
  }

  @Test
  void itReadsOnlyThePagesThatWereWrittenSince() {
    rig.run(database, fill(6_000));
    Snapshot before = rig.snapshot(database);
    Database preview = rig.branch(before);
    rig.run(preview, "UPDATE t SET v = upper(v) WHERE rowid IN (1, 5000)");
    rig.run(database, "UPDATE t SET v = upper(v) WHERE rowid IN (2, 3, 4000)");

    for (Snapshot content : List.of(before, rig.snapshot(preview))) {
      long tasks = world.machine("a").tasks();
      world.await(restore(content));
      // Comparing every page would take 24 steps, of two reads each.
      assertThat(world.machine("a").tasks() - tasks).isLessThan(48);
      assertThat(bytes(rig.snapshot(database))).isEqualTo(bytes(content));
    }
  }

  @Test
  void itHoldsNoHistoryOnceItIsDoneUnlessAnExportDoes() {
    rig.history = Duration.ofSeconds(4);
    Snapshot exported = rig.snapshot(database);
    Snapshot before = rig.snapshot(database);
    rig.run(database, INSERT);
    world.await(restore(before));
    world.runFor(Duration.ofSeconds(30));
    world.await(restore(exported));

    world.runFor(Duration.ofSeconds(30));

    assertThat(rig.describe(database).getUsage().getHistoryBytes()).isZero();
  }

  private HashCode bytes(Snapshot snapshot) {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    int pages = snapshot.getRevision().getPageCount();
    for (int first = 1; first <= pages; first += CopyCalls.MAX_PAGES) {
      int count = Math.min(CopyCalls.MAX_PAGES, pages - first + 1);
      var read = ReadPages.newBuilder().setSnapshot(snapshot).setFirst(first).setCount(count);
      hasher.putBytes(
          world.await(rig.call(SHARD, CopyCalls.READ, read.build())).getBytes().toByteArray());
    }
    return hasher.hash();
  }

  private long content(Database of) {
    return rig.number(
        of, "SELECT sum(rowid * (length(v) + unicode(v) + unicode(substr(v, -1)))) FROM t");
  }

  private CompletableFuture<?> restore(Snapshot content) {
    return restore(database, content, 0);
  }

  private CompletableFuture<?> restore(Database target, Snapshot content, long call) {
    return rig.call(
        SHARD,
        CopyCalls.RESTORE,
        RestoreDatabase.newBuilder()
            .setRoute(target.getRoute())
            .setGrant(GRANT.toBuilder().setAccount(target.getAccount()))
            .setContent(content)
            .setRequester(Requester.newBuilder().setEdge("test").setCall(call))
            .build());
  }
}
