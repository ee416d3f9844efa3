package dev.flotilla.object;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.limits.HeapBudget;
import dev.flotilla.limits.Holdings;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Heap;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.hrana.StreamResult;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What commits, waiting transactions and awake databases keep, and what bounds it. */
class HeldMemoryTest extends OneDatabase {
  private static final long MIB = 1 << 20;
  private static final String LARGE_INSERT = "INSERT INTO t VALUES (randomblob(900000))";
  private static final String LONG_READ =
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 500000)"
          + " SELECT count(*) FROM n";

  @Test
  void commitsToManyDatabasesWaitForRoomAndLetOthersPass() {
    List<Database> many = Stream.generate(() -> createWithTable(1)).limit(60).toList();
    Database others = createWithTable(2);
    leaveOfTheHeap(40 * MIB);
    slowDownFollowers();
    AtomicLong peakBytes = new AtomicLong();
    world.checkAlways(() -> peakBytes.accumulateAndGet(gauge("backlog"), Math::max));

    List<CompletableFuture<Answer>> writes =
        many.stream().map(it -> rig.send(rig.query(it, LARGE_INSERT))).toList();
    world.runFor(Duration.ofMillis(100));
    rig.run(others, INSERT);
    rig.run(database, INSERT);

    assertThat(writes).anyMatch(write -> !write.isDone());
    writes.forEach(
        it -> assertThat(world.await(it).getResultsList()).allMatch(StreamResult::hasOk));
    assertThat(many).allMatch(it -> rig.number(it, COUNT) == 1);
    assertThat(peakBytes).hasValueBetween(10 * MIB, 40 * MIB);
    assertThat(gauge("backlog")).isZero();
  }

  @Test
  void aCommitIsChargedBeforeTheLoopHearsOfIt() {
    AtomicLong duringTurn = new AtomicLong();

    world.await(
        rig.sendAndMeanwhile(
            rig.query(database, LARGE_INSERT, LONG_READ), () -> duringTurn.set(gauge("backlog"))));

    assertThat(duringTurn).hasValueGreaterThan(2 * 900_000);
    assertThat(gauge("backlog")).isZero();
  }

  /** The simulated disk keeps a third copy on the heap. */
  @Test
  void commitsThatAreNotStoredKeepLittleMoreThanTheyClaim() {
    List<Database> many = Stream.generate(() -> createWithTable(1)).limit(30).toList();
    cutLeaderFromFollowers();

    long keptMib =
        Heap.keptMib(() -> {
          many.forEach(it -> rig.send(rig.query(it, LARGE_INSERT)));
          world.runFor(Duration.ofMillis(100));
        });

    assertThat(keptMib - many.size() * 900_000L / MIB)
        .isBetween(25L, world.context("a").heap().total() / MIB * 3 / 2);
    world.runFor(Duration.ofMinutes(1));
    assertThat(world.context("a").heap().total()).isZero();
  }

  @Test
  void transactionsThatWaitPastTheirShareAreRefusedAndNoOtherIs() {
    String columns = IntStream.range(0, 100).mapToObj(i -> "column" + i).collect(joining(", "));
    rig.run(
        database,
        IntStream.range(0, 100)
            .mapToObj(i -> "CREATE TABLE t%s(%s)".formatted(i, columns))
            .toArray(String[]::new));
    Database sibling = createWithTable(1);
    rig.statementMemory.overdraw(Tenant.of(9), rig.statementMemory.free() - 40 * MIB);
    String holder = rig.run(rig.open(database, "BEGIN IMMEDIATE")).getBaton();

    List<CompletableFuture<Answer>> waiting = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      waiting.add(
          rig.send(rig.open(database, "BEGIN", COUNT))
              .thenCompose(begun ->
                  rig.send(rig.query(database, INSERT, "COMMIT").setBaton(begun.getBaton()))));
      world.runFor(Duration.ofMillis(10));
    }

    assertThat(gauge("kept")).isBetween(10 * MIB, 28 * MIB);
    assertThat(waiting)
        .filteredOn(CompletableFuture::isDone)
        .hasSizeGreaterThan(100)
        .allMatch(it -> Failure.of(it.exceptionNow()).code() == Code.OVERLOADED);
    String baton = rig.run(rig.open(sibling, "BEGIN", INSERT)).getBaton();
    rig.run(rig.query(sibling, "COMMIT").setBaton(baton));
    holder = rig.run(rig.open(database, INSERT).setBaton(holder)).getBaton();
    rig.run(rig.query(database, "COMMIT").setBaton(holder));
    world.runFor(Duration.ofSeconds(15));
    assertThat(rig.number(database, COUNT)).isOne();
    assertThat(gauge("kept")).isZero();
  }

  @Test
  void aHalfDoneRequestThatHasNoRoomToWaitAnswersWithWhatItHasDone() {
    rig.run(database, "CREATE TABLE wide(%s)".formatted("c".repeat(300_000)));
    rig.statementMemory.overdraw(Tenant.of(9), rig.statementMemory.free() - 40 * MIB);
    List<String> statements = new ArrayList<>(List.of(INSERT, LONG_READ, INSERT));
    IntStream.range(0, 6)
        .forEach(i -> statements.add("CREATE TEMP TABLE s%s AS SELECT * FROM wide".formatted(i)));
    statements.addAll(List.of(LONG_READ, INSERT));
    AtomicLong peakBytes = new AtomicLong();
    world.checkAlways(() -> peakBytes.accumulateAndGet(gauge("kept"), Math::max));

    List<Answer> answers =
        Stream.generate(() -> rig.send(rig.query(database, statements.toArray(String[]::new))))
            .limit(16)
            .toList()
            .stream()
            .map(world::await)
            .toList();

    assertThat(peakBytes).hasValueLessThan(32 * MIB);
    assertThat(answers.stream().flatMap(it -> it.getResultsList().stream()))
        .filteredOn(StreamResult::hasError)
        .isNotEmpty()
        .allMatch(it -> it.getError().getCode().equals("SQLITE_INTERRUPT"));
    assertThat(rig.number(database, COUNT))
        .isEqualTo(
            answers.stream()
                .flatMap(it -> it.getResultsList().stream())
                .mapToLong(it -> it.getOk().getExecute().getResult().getAffectedRowCount())
                .sum());
  }

  @Test
  void anAccountThatKeepsNothingBeginsThoughOthersHaveOverdrawn() {
    rig.statementMemory.overdraw(Tenant.of(9), 2 * rig.statementMemory.free());

    String baton = rig.run(rig.open(database, "BEGIN", INSERT)).getBaton();
    rig.run(rig.query(database, "COMMIT").setBaton(baton));

    assertThat(rig.number(database, COUNT)).isOne();
  }

  @Test
  void idleStreamsWithEmptyTextsKeepLittleMoreThanTheyClaim() {
    Query.Builder texts = Query.newBuilder();
    IntStream.range(0, 1_000)
        .forEach(id -> texts.addRequestsBuilder().getStoreSqlBuilder().setSqlId(id));

    long keptMib =
        Heap.keptMib(() ->
            IntStream.range(0, 400)
                .forEach(_ -> rig.run(rig.open(database).addAllRequests(texts.getRequestsList()))));

    assertThat(keptMib).isLessThan(world.context("a").heap().total() / MIB * 3 / 2);
    world.runFor(Duration.ofMinutes(6));
    assertThat(world.context("a").heap().total()).isZero();
  }

  @Test
  void anAwakeDatabaseKeepsNoNameOfItsLastCommit() {
    String name = "n".repeat(240_000);
    rig.run(database, "CREATE TABLE %s(v)".formatted(name));
    var snapshot = rig.snapshot(database);
    List<Database> branches = Stream.generate(() -> rig.branch(snapshot)).limit(120).toList();

    // The setting closes each connection, so no two commits share the name.
    long keptMib =
        Heap.keptMib(() ->
            branches.forEach(it ->
                rig.run(
                    it,
                    "PRAGMA recursive_triggers = ON",
                    "INSERT INTO %s VALUES (1)".formatted(name))));

    assertThat(keptMib).isLessThan(15);
  }

  @Override
  protected long objectMemoryBytes() {
    return 48 * MIB;
  }

  private Database createWithTable(long account) {
    Database created = rig.createFor(account);
    rig.run(created, "CREATE TABLE t(v)");
    return created;
  }

  private void leaveOfTheHeap(long bytes) {
    Holdings others = new Holdings();
    others.add(Tenant.of(9), HeapBudget.POOL.bytes() - bytes);
    world.context("a").heap().adopt(others);
  }

  private void slowDownFollowers() {
    HostRig.HOSTS
        .subList(1, 3)
        .forEach(it -> world.machine(it).disk().setSyncTime(Duration.ofMillis(50)));
  }

  private long gauge(String name) {
    return (long)
        world.context("a").metrics().get("flotilla.objects." + name + ".bytes").gauge().value();
  }
}
