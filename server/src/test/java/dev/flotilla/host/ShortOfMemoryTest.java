package dev.flotilla.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.Tenant;
import dev.flotilla.limits.guard.MemoryArea;
import dev.flotilla.limits.guard.MemoryGuard;
import dev.flotilla.limits.guard.MemoryTab;
import dev.flotilla.limits.guard.MemoryWatch;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.protocol.SyncCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.SimMemory;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.transfer.Transfers;
import dev.flotilla.transfer.Upload;
import dev.flotilla.transfer.Whereabouts;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.copy.CopyTemplate;
import dev.flotilla.wire.copy.ReadPages;
import dev.flotilla.wire.copy.Snapshot;
import dev.flotilla.wire.copy.TakeSnapshot;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.sync.PlanSync;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host whose requests leak memory that no pool counts. */
class ShortOfMemoryTest extends OneDatabase {
  private static final long LEAKED_BYTES = SimMemory.CEILING_BYTES / 100 * 75;
  private static final String INSERT = "INSERT INTO t VALUES (1)";
  private static final String COUNT = "SELECT count(*) FROM t";

  private Machine leader;

  @Override
  protected long objectMemoryBytes() {
    return 256 << 20;
  }

  @BeforeEach
  void watch() {
    leader = world.machine("a");
    watch(leader);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40})
  void thoseWhoLeakAreRefusedTrulyAndSoonServedAgain(int accounts) {
    List<Database> heavy = LongStream.rangeClosed(1, accounts).mapToObj(this::create).toList();
    Database neighbour = create(99);
    List<CompletableFuture<Answer>> waiting = new ArrayList<>();
    leader.memory().churnAlways(() -> LEAKED_BYTES);
    rig.run(neighbour, INSERT);
    leader.memory().churnAlways(() -> 0);
    heavy.forEach(it -> rig.run(rig.open(it, "BEGIN IMMEDIATE", INSERT)));
    leader.memory().churnAlways(() -> LEAKED_BYTES / accounts);
    heavy.forEach(it -> waiting.add(rig.send(rig.query(it, INSERT))));
    world.runFor(Duration.ofMillis(100));
    leader.memory().churnAlways(() -> 0);
    leader.memory().grow(MemoryArea.HEAP, LEAKED_BYTES);
    world.runFor(Duration.ofMillis(100));

    List<CompletableFuture<Answer>> shed = waiting.stream().filter(it -> it.isDone()).toList();
    assertThat(shed).hasSizeGreaterThanOrEqualTo(Math.max(1, accounts * 8 / 10));
    shed.forEach(this::assertRefused);
    rig.run(neighbour, INSERT);
    rig.run(database, INSERT); // A sibling of the first.

    leader.memory().release(LEAKED_BYTES);
    world.runFor(Duration.ofSeconds(10));
    for (int i = 0; i < accounts; i++) {
      long rows = waiting.get(i).isCompletedExceptionally() ? 0 : 1;
      assertThat(rig.number(heavy.get(i), COUNT)).isEqualTo(rows);
    }
  }

  @Test
  void aCommitThatIsInTheLogIsLeftAlone() {
    Stream.of("b", "c").forEach(it -> world.machine(it).disk().setSyncTime(Duration.ofMillis(300)));
    CompletableFuture<Answer> write = rig.send(rig.query(database, INSERT));
    world.runFor(Duration.ofMillis(20));
    bar(leader, tenantOf(database));

    assertThat(write).isNotDone();
    assertThat(world.await(write).getResults(0).hasOk()).isTrue();
  }

  @Test
  void aWorkerThrowsAwayItsTurnBeforeTheLoopHasHeard() {
    MemoryWatch another = leader.newMemoryWatch(MemoryWatch.Mode.ON);
    CompletableFuture<Answer> write =
        rig.sendAndMeanwhile(
            rig.query(database, fill(20_000).replace("4000", "4")),
            () -> {
              hoard(leader, tenantOf(database));
              another.review();
              leader.memory().release(LEAKED_BYTES);
              leader.memory().collect();
            });

    assertRefused(write);
    world.runFor(Duration.ofSeconds(6));
    another.review();
    assertThat(rig.number(database, COUNT)).isZero();
  }

  @Test
  void aBarredDatabaseSleepsAndBeginsNoExportBranchOrSync() {
    Snapshot earlier = rig.snapshot(database);
    bar(leader, tenantOf(database));

    assertThat(rig.leader("a").awake(database.getRoute().getSequence())).isEmpty();
    assertRefused(rig.send(rig.query(database, COUNT)));
    assertRefused(rig.snapshot(database, TakeSnapshot.newBuilder()));
    ReadPages read = ReadPages.newBuilder().setSnapshot(earlier).setFirst(1).setCount(1).build();
    assertRefused(rig.call(HostRig.SHARD, CopyCalls.READ, read));
    PlanSync.Builder sync = PlanSync.newBuilder().setRoute(database.getRoute()).setNewGeneration(1);
    assertRefused(rig.call(HostRig.SHARD, SyncCalls.PLAN, sync.setGrant(HostRig.GRANT).build()));
  }

  @Test
  void anAccountThatIsBarredForItsCopiesBeginsNoMore() {
    CopyTemplate.Builder copy =
        CopyTemplate.newBuilder().setShard(HostRig.OTHER_SHARD).setSnapshot(rig.snapshot(database));
    bar(leader, Tenant.of(1));

    assertRefused(rig.call(HostRig.OTHER_SHARD, CopyCalls.TEMPLATE, copy.setAccount(1).build()));
    rig.run(database, INSERT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "test"})
  void anImportThatItsHostOrEdgeBarsChangesNothing(String node, @TempDir Path disk) {
    Database target = rig.create();
    Whereabouts here =
        new Whereabouts() {
          @Override
          public <T> CompletableFuture<T> call(Function<Route, CompletableFuture<T>> attempt) {
            return attempt.apply(target.getRoute());
          }
        };
    Upload upload =
        new Transfers(
                world.context("test"),
                rig.client,
                Sqlite::load,
                Runnable::run,
                disk,
                new FairPool(1 << 30))
            .upload(rig.snapshot(target), target.getName(), HostRig.GRANT, here);
    world.await(upload.write(ByteString.copyFromUtf8("CREATE TABLE u AS SELECT 7 AS x;")));
    watch(world.machine("test"));
    bar(world.machine(node), tenantOf(target));

    assertRefused(upload.finish());
    world.runFor(Duration.ofSeconds(10));
    assertThat(rig.number(target, "SELECT count(*) FROM sqlite_schema")).isZero();
  }

  private void watch(Machine machine) {
    MemoryWatch watch = machine.newMemoryWatch(MemoryWatch.Mode.ON);
    machine.context().loop().repeat(Duration.ZERO, MemoryWatch.PERIOD, watch::review);
  }

  private void bar(Machine machine, Tenant tenant) {
    MemoryTab tab = hoard(machine, tenant);
    world.runFor(Duration.ofMillis(50));
    tab.clear();
    machine.memory().release(LEAKED_BYTES);
  }

  private static MemoryTab hoard(Machine machine, Tenant tenant) {
    MemoryTab tab = machine.context().memoryGuard().newTab();
    tab.chargeTo(tenant);
    tab.add(LEAKED_BYTES);
    machine.memory().grow(MemoryArea.HEAP, LEAKED_BYTES);
    return tab;
  }

  private void assertRefused(CompletableFuture<?> call) {
    Failure failure = world.awaitFailure(call);
    assertThat(failure.code()).isEqualTo(MemoryGuard.REFUSAL.code());
    assertThat(failure).hasMessage(MemoryGuard.REFUSAL.getMessage());
  }

  private Database create(long account) {
    Database created = rig.createFor(account);
    rig.run(created, "CREATE TABLE t(v)");
    return created;
  }

  private static Tenant tenantOf(Database database) {
    return new Tenant(database.getAccount(), database.getName());
  }
}
