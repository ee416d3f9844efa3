package dev.flotilla.host.copy;

import static dev.flotilla.host.HostRig.GRANT;
import static dev.flotilla.host.HostRig.HISTORY;
import static dev.flotilla.host.HostRig.OTHER_SHARD;
import static dev.flotilla.host.HostRig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.flotilla.host.HostRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Seed;
import dev.flotilla.wire.copy.CopyTemplate;
import dev.flotilla.wire.copy.ReadPages;
import dev.flotilla.wire.copy.Snapshot;
import dev.flotilla.wire.copy.TakeSnapshot;
import dev.flotilla.wire.copy.UploadPart;
import dev.flotilla.wire.routing.AccountIds;
import dev.flotilla.wire.shard.Query;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class CopiesTest extends OneDatabase {
  @Test
  void aBranchOutlivesItsSourceAndAllSpaceComesBack() {
    rig.run(database, fill(50));
    Database branch = rig.branch(rig.snapshot(database));
    rig.run(database, "DELETE FROM t");
    rig.run(branch, INSERT);
    rig.delete(database);
    world.runFor(Duration.ofSeconds(5));
    world.machine("a").crash();
    world.runFor(Duration.ofSeconds(3));

    assertThat(rig.number(branch, COUNT)).isEqualTo(51);
    rig.delete(branch);
    world.runUntil(() -> rig.pageRecords("b", SHARD) == 0);
  }

  @Test
  void aPastMomentCanBeBranchedUntilItsHistoryExpires() {
    rig.run(database, INSERT);
    var then =
        TakeSnapshot.newBuilder().setAtMillis(rig.snapshot(database).getRevision().getTimeMillis());
    world.runFor(Duration.ofSeconds(1));
    for (int i = 0; i < 100; i++) {
      rig.run(database, INSERT);
    }
    Snapshot past = world.await(rig.snapshot(database, then));
    Database restored = rig.branch(past);
    world.runFor(HISTORY.multipliedBy(2));

    assertThat(rig.pageRecords("b", SHARD)).isLessThan(40);
    assertThat(rig.number(restored, COUNT)).isEqualTo(1);
    assertThat(world.awaitFailure(rig.snapshot(database, then))).hasMessageContaining("history");

    Database unborn = rig.branch(past);
    assertThat(world.awaitFailure(rig.send(rig.query(unborn, COUNT))).code())
        .isEqualTo(Code.NOT_FOUND);
    assertThat(rig.delete(restored).getUnbornList()).containsExactly(unborn);
    assertThat(rig.delete(unborn).getUnbornList()).isEmpty();
  }

  @Test
  void aSweepSeldomAsksForTheHistoryPeriodButAlwaysBeforeItGivesHistoryUp() {
    AtomicInteger asked = new AtomicInteger();
    world.network().observe(it -> asked.addAndGet(it.body() instanceof AccountIds ? 1 : 0));
    var then = TakeSnapshot.newBuilder().setAtMillis(writeAndWait());
    writeAndWait();
    world.runFor(Duration.ofSeconds(70));
    assertThat(asked).hasValueBetween(1, 2);

    rig.history = Duration.ofDays(1);
    world.runFor(HISTORY);
    assertThat(rig.number(rig.branch(world.await(rig.snapshot(database, then))), COUNT)).isOne();
  }

  @Test
  void aMomentThatAClockJumpLeavesInDoubtIsRefused() {
    long before = writeAndWait();
    writeAndWait();
    HostRig.HOSTS.forEach(host -> world.machine(host).jumpWallClock(Duration.ofSeconds(30)));
    long jumped = writeAndWait();
    HostRig.HOSTS.forEach(host -> world.machine(host).jumpWallClock(Duration.ofSeconds(-30)));
    var doubtful = TakeSnapshot.newBuilder().setAtMillis(jumped - 29_000);
    assertThat(world.awaitFailure(rig.snapshot(database, doubtful))).hasMessageContaining("jumped");

    writeAndWait();
    world.runFor(Duration.ofSeconds(40));
    long after = writeAndWait();
    assertThat(world.awaitFailure(rig.snapshot(database, doubtful))).hasMessageContaining("jumped");
    assertThat(countAt(before)).isEqualTo(1);
    assertThat(countAt(after)).isEqualTo(5);
  }

  private long writeAndWait() {
    rig.run(database, INSERT);
    world.runFor(Duration.ofSeconds(2));
    return rig.snapshot(database).getRevision().getTimeMillis();
  }

  private long countAt(long millis) {
    var take = TakeSnapshot.newBuilder().setAtMillis(millis);
    return rig.number(rig.branch(world.await(rig.snapshot(database, take))), COUNT);
  }

  @Test
  void anOpenTransactionKeepsItsHistory() {
    rig.run(database, fill(100));
    String baton = rig.run(rig.open(database, "BEGIN", "SELECT * FROM sqlite_schema")).getBaton();
    rig.run(database, "DELETE FROM t", "VACUUM");
    for (int i = 0; i < 40; i++) {
      world.runFor(Duration.ofSeconds(5));
      baton = rig.run(rig.open(database, "SELECT 1").setBaton(baton)).getBaton();
    }

    assertThat(HostRig.number(rig.run(rig.query(database, COUNT).setBaton(baton)))).isEqualTo(100);
  }

  @Test
  void aTemplatesBranchesAreBornOnAnotherShardAndOutliveTheCopy() {
    rig.run(database, fill(300));
    var copy = CopyTemplate.newBuilder().setShard(OTHER_SHARD).setSnapshot(rig.snapshot(database));
    Seed seed = world.await(rig.call(OTHER_SHARD, CopyCalls.TEMPLATE, copy.build()));
    Database first = rig.branch(seed);
    Database second = rig.branch(seed);
    rig.run(first, INSERT);
    world.runFor(Duration.ofMinutes(3));

    assertThat(rig.number(first, COUNT)).isEqualTo(301);
    assertThat(rig.number(second, COUNT)).isEqualTo(300);
    rig.delete(first);
    rig.delete(second);
    world.runUntil(() -> rig.pageRecords("b", OTHER_SHARD) == 0);
  }

  @Test
  void anAccountThatHasItsShareOfCopiesLeavesRoomForOthersAndGetsItBack() {
    for (int i = 0; i < 256; i++) {
      world.await(copyNextCommit(1));
    }

    assertThat(world.awaitFailure(copyNextCommit(1)).code()).isEqualTo(Code.OVERLOADED);
    world.await(copyNextCommit(2));
    world.runFor(Duration.ofMinutes(3));
    world.await(copyNextCommit(1));
  }

  @Test
  void anAccountOverItsLimitGetsNoCopy() {
    Snapshot snapshot = rig.snapshot(database);
    rig.isOverLimit = true;

    assertThat(world.awaitFailure(copy(1, snapshot)).code()).isEqualTo(Code.BLOCKED);
    assertThat(rig.pageRecords("a", OTHER_SHARD)).isZero();
  }

  private CompletableFuture<Seed> copyNextCommit(long account) {
    rig.run(database, INSERT);
    return copy(account, rig.snapshot(database));
  }

  private CompletableFuture<Seed> copy(long account, Snapshot snapshot) {
    var copy = CopyTemplate.newBuilder().setShard(OTHER_SHARD).setSnapshot(snapshot);
    return rig.call(OTHER_SHARD, CopyCalls.TEMPLATE, copy.setAccount(account).build());
  }

  @Test
  void aTemplatesSeedIsDatedByTheCommitThatWasCopied() {
    Snapshot snapshot = rig.snapshot(database);
    world.runFor(Duration.ofSeconds(5));
    var copy = CopyTemplate.newBuilder().setShard(OTHER_SHARD).setSnapshot(snapshot);
    Seed seed = world.await(rig.call(OTHER_SHARD, CopyCalls.TEMPLATE, copy.build()));

    assertThat(seed.getRevision().getTimeMillis())
        .isEqualTo(snapshot.getRevision().getTimeMillis());
  }

  @Test
  void anUploadShowsOnlyWhenWholeAndOnlyInAnEmptyDatabase() {
    rig.run(database, fill(200));
    Snapshot file = rig.snapshot(database);
    Database target = rig.create();

    world.await(upload(file, target, 1));
    assertThat(world.awaitFailure(rig.send(rig.query(target, COUNT))).code())
        .isEqualTo(Code.UNAVAILABLE);
    world.runFor(Duration.ofSeconds(15));
    assertThat(rig.number(target, "SELECT count(*) FROM sqlite_schema")).isZero();
    assertThat(world.awaitFailure(upload(file, target, 129)).code()).isEqualTo(Code.UNAVAILABLE);

    world.await(upload(file, target, 1));
    world.await(upload(file, target, 129));
    assertThat(rig.number(target, COUNT)).isEqualTo(200);
    assertThat(rig.describe(target).getUsage().getStorageBytes())
        .isEqualTo(rig.describe(database).getUsage().getStorageBytes());
    assertThat(world.awaitFailure(upload(file, target, 1)).code()).isEqualTo(Code.CONFLICT);
  }

  @Test
  void theUpgradeOfAnOlderFileUsesUpNoKey() {
    rig.run(database, "CREATE TABLE u(v REFERENCES p)", "CREATE TABLE p(id INTEGER PRIMARY KEY)");
    rig.run(database, "CREATE INDEX some ON t(v) WHERE v > 0");
    Database older = rig.create();
    world.await(
        upload(
            rig.snapshot(database),
            older,
            1,
            part -> {
              var pages = ByteBuffer.wrap(part.getPages().toByteArray()).putInt(96, 3_040_001);
              part.setPages(ByteString.copyFrom(pages.array()));
            }));
    long version = rig.snapshot(older).getRevision().getVersion();
    Supplier<Query.Builder> write =
        () -> rig.query(older, "INSERT INTO u VALUES (1)").setIdempotencyKey("job");

    assertThat(world.await(rig.send(write.get())).getResults(0).hasError()).isTrue();
    assertThat(rig.snapshot(older).getRevision().getVersion()).isEqualTo(version + 1);
    rig.run(older, "INSERT INTO p VALUES (1)");

    for (int repeat = 0; repeat < 2; repeat++) {
      assertThat(world.await(rig.send(write.get())).getResults(0).hasOk()).isTrue();
    }
    assertThat(rig.number(older, "SELECT count(*) FROM u")).isOne();
  }

  @Test
  void aKeyOutlivesTheUpgradeThatItsRequestBeganWith() {
    rig.run(database, "CREATE INDEX some ON t(v) WHERE v > 0");
    rig.run(
        database,
        "CREATE VIEW \"flotilla: indexes to rebuild\" (\"flotilla: index\") AS VALUES ('some')");
    long version = rig.snapshot(database).getRevision().getVersion();

    for (int repeat = 0; repeat < 2; repeat++) {
      rig.run(rig.query(database, INSERT).setIdempotencyKey("job"));
    }

    assertThat(rig.number(database, COUNT)).isOne();
    assertThat(rig.snapshot(database).getRevision().getVersion()).isEqualTo(version + 2);
  }

  @Test
  void anUploadThatIsRefusedHalfwayLetsQueriesInAtOnce() {
    rig.run(database, fill(200));
    Snapshot file = rig.snapshot(database);
    Database target = rig.create();
    world.await(upload(file, target, 1));

    var refused = upload(file, target, 129, it -> it.getGrantBuilder().setReadOnly(true));

    assertThat(world.awaitFailure(refused).code()).isEqualTo(Code.FORBIDDEN);
    world.await(rig.send(rig.query(target, "SELECT 1")));
  }

  @Test
  void anUploadThatANewerSqliteHasCheckedIsRefused() {
    rig.run(database, fill(1));
    Database target = rig.create();

    var refused =
        upload(
            rig.snapshot(database),
            target,
            1,
            it -> {
              byte[] pages = it.getPages().toByteArray();
              it.setPages(
                  ByteString.copyFrom(ByteBuffer.wrap(pages).putInt(96, 3_999_501).array()));
            });

    assertThat(world.awaitFailure(refused)).hasMessageContaining("SQLite 3.999.1");
    assertThat(rig.number(target, "SELECT count(*) FROM sqlite_schema")).isZero();
  }

  @Test
  void aSnapshotOfALostCommitGetsNoPagesOfTheOneThatTookItsVersion() {
    Snapshot.Builder lost = rig.snapshot(database).toBuilder();
    lost.getRevisionBuilder().setVersion(lost.getRevision().getVersion() + 1);
    world.runFor(Duration.ofSeconds(1));
    world.await(rig.send(rig.query(database, INSERT)));

    var read = ReadPages.newBuilder().setSnapshot(lost).setFirst(1).setCount(1);
    var pages = rig.call(SHARD, CopyCalls.READ, read.build());
    world.runUntil(pages::isDone);

    assertThat(pages).isCompletedExceptionally();
    assertThat(pages.exceptionNow()).hasMessageContaining("has lost the commit");
  }

  @Test
  void norIsABranchOfALostCommitMadeFromThatOne() {
    Snapshot.Builder lost = rig.snapshot(database).toBuilder();
    lost.getRevisionBuilder().setVersion(lost.getRevision().getVersion() + 1);
    world.runFor(Duration.ofSeconds(1));
    world.await(rig.send(rig.query(database, INSERT)));

    Database branch = rig.branch(lost.build());

    assertThat(world.awaitFailure(rig.send(rig.query(branch, COUNT)))).hasMessageContaining("lost");
    assertThat(rig.delete(database).getUnbornList()).isEmpty();
  }

  private CompletableFuture<Empty> upload(Snapshot file, Database target, int first) {
    return upload(file, target, first, _ -> {});
  }

  private CompletableFuture<Empty> upload(
      Snapshot file, Database target, int first, Consumer<UploadPart.Builder> change) {
    int pageCount = file.getRevision().getPageCount();
    int count = Math.min(CopyCalls.MAX_PAGES, pageCount - first + 1);
    var read = ReadPages.newBuilder().setSnapshot(file).setFirst(first).setCount(count);
    ByteString pages = world.await(rig.call(SHARD, CopyCalls.READ, read.build())).getBytes();
    var part = UploadPart.newBuilder().setRoute(target.getRoute()).setGrant(GRANT).setUpload(1);
    change.accept(part.setFirst(first).setPages(pages).setPageCount(pageCount));
    return rig.call(SHARD, CopyCalls.UPLOAD, part.build());
  }
}
