package dev.flotilla.sim.fleet;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import dev.flotilla.auth.Claims;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabase;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.fleet.Shards;
import dev.flotilla.hrana.Typed;
import dev.flotilla.job.JobCalls;
import dev.flotilla.job.JobRules;
import dev.flotilla.job.JobScripts;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.control.ChangeDatabase;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.job.JobRecord;
import dev.flotilla.wire.job.JobStatus;
import dev.flotilla.wire.job.JobTarget;
import dev.flotilla.wire.job.JobTerms;
import dev.flotilla.wire.job.NewJob;
import dev.flotilla.wire.job.ReduceQuery;
import dev.flotilla.wire.job.ResultsQuery;
import dev.flotilla.wire.job.RunJob;
import dev.flotilla.wire.job.TargetState;
import dev.flotilla.wire.shard.Grant;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs over the databases of one account, on five hosts. Each database has a table of one row. */
class JobsTest {
  private static final int DATABASES = 40;
  private static final String INCREMENT = "UPDATE t SET n = n + 1";
  private static final JobTerms PLAIN = JobTerms.getDefaultInstance();
  private static final JobTerms READ_ONLY = JobTerms.newBuilder().setReadOnly(true).build();

  private Fleet fleet;
  private World world;
  private Machine client;
  private Claims.Api account;
  private final List<Database> databases = new ArrayList<>();

  private void boot(long seed) {
    fleet = new Globe(1, 5, 1).boot(seed);
    world = fleet.world();
    client = fleet.edges().getLast();
    OptionalLong none = OptionalLong.empty();
    Account made = world.await(edge().management().accounts().create("org", none, none, now()));
    account = new Claims.Api(made.getId(), "org", made.getLedgerShard());
    for (int i = 0; i < DATABASES; i++) {
      Edge near = fleet.edge(fleet.edges().get(i % fleet.edges().size()));
      databases.add(world.await(NewDatabases.create(near, account, NewDatabases.empty(name(i)))));
    }
    JobRecord setup = run("CREATE TABLE t (n); INSERT INTO t VALUES (0)", PLAIN);
    assertCounts(setup, JobStatus.FINISHED, DATABASES, 0, 0);
  }

  @AfterEach
  void close() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aMigrationAppliesOnceThroughCrashesAndMoves(long seed) {
    boot(seed);
    int rounds = 6;
    for (int round = 0; round < rounds; round++) {
      for (int moves = 0; moves < 8; moves++) {
        var _ = move(any(databases));
      }
      world.runFor(ofMillis(world.random().nextInt(40)));
      JobRecord job = create(INCREMENT, PLAIN);
      world.runFor(Duration.ofNanos(world.random().nextInt(12_000_000)));
      Machine victim = round % 2 == 0 ? coordinator() : any(fleet.edges());
      victim.crash();
      world.runFor(ofSeconds(3));
      victim.restart();
      assertCounts(await(job), JobStatus.FINISHED, DATABASES, 0, 0);
      world.runFor(ofSeconds(5));
    }
    assertThat(counters()).containsOnly((long) rounds);
  }

  @Test
  void aDatabaseKnowsItsMigrationAfterAMoveWithoutAnyReceipt() {
    boot(1);
    Database database = databases.getFirst();
    JobRecord job = run("CREATE TABLE other (x)", PLAIN);
    world.await(move(database));
    world.runFor(ofSeconds(5));
    Route moved =
        world
            .await(edge().management().databases().describe(account, database.getName()))
            .getDatabase()
            .getRoute();
    assertThat(moved.getShard()).isNotEqualTo(database.getRoute().getShard());

    // A lot that may run nothing is answered from the database's record alone.
    RunJob.Builder lookUp = RunJob.newBuilder().setRef(job.getRef()).setShard(moved.getShard());
    lookUp.addTargetsBuilder().setRoute(moved).setState(TargetState.STARTED);
    assertThat(stateAfter(lookUp)).isEqualTo(TargetState.DONE);
    lookUp.getRefBuilder().setId(job.getRef().getId() + 1);
    assertThat(stateAfter(lookUp)).isEqualTo(TargetState.WAITING);
  }

  @Test
  void aFailedDatabaseIsUnchangedAndIsRetriedAlone() {
    boot(1);
    sql(3, "DROP TABLE t");
    JobRecord job = run("CREATE TABLE u (x); " + INCREMENT, PLAIN);
    assertCounts(job, JobStatus.FINISHED, DATABASES - 1, 1, 0);
    assertThat(results(job, TargetState.FAILED))
        .singleElement()
        .satisfies(it -> assertThat(it.getName()).isEqualTo(name(3)))
        .satisfies(it -> assertThat(it.getError().getMessage()).contains("no such table: t"));

    sql(3, "CREATE TABLE t AS SELECT 0 AS n");
    assertCounts(await(call(JobCalls.RETRY, job.getRef())), JobStatus.FINISHED, DATABASES, 0, 0);
    assertThat(counters()).containsOnly(1L);
  }

  @Test
  void aScriptThatFailsEverywhereStopsAtItsLimit() {
    boot(1);
    String bad = INCREMENT + "; SELECT missing";
    JobRecord limited = run(bad, JobTerms.newBuilder().setMaxFailures(4).build());
    assertCounts(limited, JobStatus.STOPPED, 0, 5, 0);
    JobRecord canaries = run(bad, JobTerms.newBuilder().setCanary(3).build());
    assertThat(canaries.getStatus()).isEqualTo(JobStatus.STOPPED);
    assertThat(canaries.getFailed()).isBetween(1L, 3L);

    JobRecord dry = run(INCREMENT, JobTerms.newBuilder().setDryRun(true).setCanary(3).build());
    assertCounts(dry, JobStatus.FINISHED, DATABASES, 0, 0);
    assertCounts(run(INCREMENT, READ_ONLY), JobStatus.FINISHED, 0, DATABASES, 0);
    assertThat(counters()).containsOnly(0L);
  }

  @Test
  void aCancelledJobCountsWhatItChangedEvenIfItsLeaderIsLost() {
    boot(1);
    JobRecord job = create(INCREMENT, JobTerms.newBuilder().setMaxFailures(0).build());
    world.runFor(ofMillis(10));
    Machine lost = coordinator();
    lost.crash();
    lost.restart();
    call(JobCalls.CANCEL, job.getRef());
    JobRecord cancelled = await(job);
    assertThat(cancelled.getStatus()).isEqualTo(JobStatus.CANCELLED);
    assertThat(counters().stream().mapToLong(Long::longValue).sum())
        .isEqualTo(cancelled.getDone())
        .isLessThan(DATABASES);

    assertCounts(await(call(JobCalls.RETRY, job.getRef())), JobStatus.FINISHED, DATABASES, 0, 0);
    assertThat(counters()).containsOnly(1L);
  }

  @Test
  void aRetryFollowsMovesAndSkipsWhatWasDeleted() {
    boot(1);
    JobRecord job = run("SELECT * FROM gate; " + INCREMENT, PLAIN);
    assertCounts(job, JobStatus.FINISHED, 0, DATABASES, 0);
    for (int moves = 0; moves < 2; moves++) {
      world.await(move(databases.get(0)));
      world.runFor(ofSeconds(5));
    }
    world.await(NewDatabases.delete(edge(), account, name(1), ""));
    databases.set(
        1, world.await(NewDatabases.create(edge(), account, NewDatabases.empty(name(1)))));
    sql(1, "CREATE TABLE t AS SELECT 0 AS n");
    run("CREATE TABLE gate (x)", PLAIN);

    JobRecord retried = await(call(JobCalls.RETRY, job.getRef()));
    assertCounts(retried, JobStatus.FINISHED, DATABASES - 1, 0, 1);
    assertThat(counters()).startsWith(1L, 0L, 1L);
  }

  @Test
  void aDryRunFailsWhereItsCommitWould() {
    boot(1);
    ChangeDatabase.Builder limit = ChangeDatabase.newBuilder().setSizeLimitBytes(16_384);
    world.await(edge().management().databases().change(account, name(2), limit, now()));
    String grows = INCREMENT + "; CREATE TABLE big AS SELECT zeroblob(50000)";
    JobRecord dry = run(grows, JobTerms.newBuilder().setDryRun(true).build());
    assertCounts(dry, JobStatus.FINISHED, DATABASES - 1, 1, 0);
    assertThat(counters()).containsOnly(0L);

    JobRecord real = run(grows, PLAIN);
    assertThat(results(dry, TargetState.FAILED)).isEqualTo(results(real, TargetState.FAILED));
  }

  @Test
  void aRetryGoesByWhatTheRestoredDataHasHad() {
    boot(1);
    Instant before = pause();
    JobRecord job = failOn(1, 2, 3, 4, 5, 6);
    Instant after = pause();

    world.await(restore(1, name(0), Optional.empty()));
    world.await(restore(2, name(0), Optional.of(before)));
    // The mark comes, and goes again.
    world.await(restore(3, name(0), Optional.empty()));
    world.await(restore(3, name(3), Optional.of(before)));
    // The source has since undone the job, and has moved.
    world.await(restore(7, name(7), Optional.of(before)));
    world.await(move(databases.get(7)));
    pause();
    world.await(restore(4, name(7), Optional.of(after)));
    world.await(restore(5, name(7), Optional.empty()));
    world.await(
        NewDatabases.create(edge(), account, NewDatabases.restore("old", "", name(0), before)));
    world.await(restore(6, "old", Optional.empty()));
    world.await(restore(7, name(7), Optional.of(after)));

    assertCounts(await(call(JobCalls.RETRY, job.getRef())), JobStatus.FINISHED, DATABASES, 0, 0);
    assertThat(counters()).containsOnly(1L);
  }

  @Test
  void aBranchHasHadItsSourcesJobsOnWhicheverShardItIsBorn() {
    boot(1);
    JobRecord job = failOn(1, 2);
    List<Database> branches = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      NewDatabase branch = NewDatabases.branch("branch-" + i, "", name(0));
      branches.add(world.await(NewDatabases.create(edge(), account, branch)));
      world.runFor(ofMillis(100));
    }
    Database ofCopy =
        branches.stream().filter(it -> it.getSeed().getLayer() < 0).findAny().orElseThrow();
    world.await(restore(1, branches.getFirst().getName(), Optional.empty()));
    world.await(restore(2, ofCopy.getName(), Optional.empty()));

    assertCounts(await(call(JobCalls.RETRY, job.getRef())), JobStatus.FINISHED, DATABASES, 0, 0);
    assertThat(counters()).containsOnly(1L);
  }

  @Test
  void dataHasHadAJobEvenIfThatChangedNothing() {
    boot(1);
    sql(0, "DELETE FROM t");
    JobRecord job = failOn(1);
    sql(0, "INSERT INTO t VALUES (1)");
    world.await(restore(1, name(0), Optional.empty()));
    assertCounts(await(call(JobCalls.RETRY, job.getRef())), JobStatus.FINISHED, DATABASES, 0, 0);
    assertThat(counters()).containsOnly(1L);

    databases.add(
        world.await(NewDatabases.create(edge(), account, NewDatabases.empty(name(DATABASES)))));
    assertCounts(run("SELECT 1", PLAIN), JobStatus.FINISHED, DATABASES + 1, 0, 0);
    assertThat(number(sql(DATABASES, "PRAGMA page_count"))).isZero();
    sql(DATABASES, "CREATE TABLE t AS SELECT 7 AS n");
    assertThat(number(sql(DATABASES, "SELECT n FROM t"))).isEqualTo(7);
  }

  @Test
  void aRetryThatWaitsForARestoreSeesWhatThatBrought() {
    boot(1);
    for (int round = 1; round <= 15; round++) {
      // The more a restore has to write, the longer requests wait for it.
      sql(0, "CREATE TABLE ballast%s AS SELECT zeroblob(300000)".formatted(round));
      JobRecord job = failOn(1);
      CompletableFuture<?> restored = restore(1, name(0), Optional.empty());
      world.runFor(ofMillis(2L * round));
      await(call(JobCalls.RETRY, job.getRef()));
      world.await(restored);
      assertThat(number(sql(1, "SELECT n FROM t"))).isEqualTo(round);
    }
  }

  @Test
  void foreignKeysAreOffWhileItRunsAndCheckedAtItsEnd() {
    boot(1);
    run(
        """
        CREATE TABLE p (id INTEGER PRIMARY KEY); INSERT INTO p VALUES (1);
        CREATE TABLE c (p REFERENCES p ON DELETE CASCADE); INSERT INTO c VALUES (1);
        PRAGMA user_version = 1
        """,
        PLAIN);
    sql(0, "PRAGMA user_version = 7");
    JobTerms ifFirst = JobTerms.newBuilder().setIfUserVersion(1).build();
    JobRecord rebuild =
        run(
            """
            CREATE TABLE p2 (id INTEGER PRIMARY KEY, x); INSERT INTO p2 (id) SELECT id FROM p;
            DROP TABLE p; ALTER TABLE p2 RENAME TO p
            """,
            ifFirst);
    assertCounts(rebuild, JobStatus.FINISHED, DATABASES - 1, 0, 1);
    assertThat(results(rebuild, TargetState.SKIPPED).getFirst().getError().getMessage())
        .isEqualTo("user_version is 7");

    JobRecord orphans = run("DELETE FROM p", PLAIN);
    assertCounts(orphans, JobStatus.FINISHED, 0, DATABASES, 0);
    assertThat(results(orphans, TargetState.FAILED).getFirst().getError().getMessage())
        .isEqualTo("FOREIGN KEY constraint failed: a row of c has no parent in p");
    assertThat(number(sql(5, "SELECT count(*) FROM c JOIN p ON p.id = c.p"))).isEqualTo(1);
  }

  @Test
  void reduceMatchesColumnsByName() {
    boot(1);
    sql(7, "ALTER TABLE t ADD COLUMN extra DEFAULT 5");
    JobRecord job = run("SELECT *, 2 AS n FROM t", READ_ONLY);
    String sum = "SELECT sum(\"n:1\") + sum(extra) + count(DISTINCT database) FROM results";
    ReduceQuery.Builder query = ReduceQuery.newBuilder().setRef(job.getRef()).setSql(sum);
    assertThat(number(call(JobCalls.REDUCE, query.build()))).isEqualTo(3 * DATABASES + 5);
    assertThat(tryCall(JobCalls.REDUCE, query.setSql("DELETE FROM results").build())).isEmpty();
  }

  @Test
  void onlyTheLatestMigrationsCanBeRetried() {
    boot(1);
    JobRecord first = run("SELECT missing", PLAIN);
    for (int later = 0; later < JobRules.LIVE_MIGRATIONS; later++) {
      assertThat(await(call(JobCalls.RETRY, first.getRef())).getFailed()).isEqualTo(DATABASES);
      run("SELECT 1", PLAIN);
    }
    assertThat(world.awaitFailure(send(JobCalls.RETRY, first.getRef())).code())
        .isEqualTo(Code.CONFLICT);
  }

  private static void assertCounts(
      JobRecord job, JobStatus status, long done, long failed, long skipped) {
    assertThat(List.of(job.getStatus(), job.getDone(), job.getFailed(), job.getSkipped()))
        .isEqualTo(List.of(status, done, failed, skipped));
  }

  /** Increments every counter but those of some databases, which lose their table first. */
  private JobRecord failOn(int... indexes) {
    IntStream.of(indexes).forEach(index -> sql(index, "DROP TABLE t"));
    JobRecord job = run(INCREMENT, PLAIN);
    assertCounts(job, JobStatus.FINISHED, DATABASES - indexes.length, indexes.length, 0);
    return job;
  }

  private CompletableFuture<?> restore(int index, String source, Optional<Instant> at) {
    NewDatabase.Source from = new NewDatabase.Source(source, at);
    return edge()
        .management()
        .restores()
        .restore(account, name(index), from, now(), () -> completedFuture(true));
  }

  /** Lets time pass, and gives a moment that is far from any commit. */
  private Instant pause() {
    world.runFor(ofSeconds(3));
    Instant middle = Instant.ofEpochMilli(client.context().loop().wallMillis());
    world.runFor(ofSeconds(3));
    return middle;
  }

  private JobRecord run(String sql, JobTerms terms) {
    return await(create(sql, terms));
  }

  private JobRecord create(String sql, JobTerms terms) {
    NewJob.Builder job = NewJob.newBuilder().setTerms(terms).setScript(JobScripts.parse(sql));
    job.getRefBuilder().setAccount(account.account()).setLedgerShard(account.ledgerShard());
    return call(JobCalls.CREATE, job.build());
  }

  private JobRecord await(JobRecord job) {
    for (int polls = 0; polls < 1_000; polls++) {
      Optional<JobRecord> ended =
          tryCall(JobCalls.GET, job.getRef())
              .filter(it -> it.getStatus() != JobStatus.RUNNING && it.getStarted() == 0);
      if (ended.isPresent()) {
        return ended.get();
      }
      world.runFor(ofMillis(50));
    }
    throw new AssertionError("it has not ended: " + call(JobCalls.GET, job.getRef()));
  }

  private List<JobTarget> results(JobRecord job, TargetState state) {
    ResultsQuery query =
        ResultsQuery.newBuilder().setRef(job.getRef()).setState(state).setLimit(DATABASES).build();
    return call(JobCalls.RESULTS, query).getTargetsList();
  }

  private TargetState stateAfter(RunJob.Builder lot) {
    return world
        .await(edge().shards().call(lot.getShard(), JobCalls.RUN, lot.build(), Fleet.PATIENCE))
        .getTargets(0)
        .getState();
  }

  private <Q extends MessageLite, A extends MessageLite> A call(Method<Q, A> method, Q request) {
    return world.await(send(method, request));
  }

  private <Q extends MessageLite, A extends MessageLite> Optional<A> tryCall(
      Method<Q, A> method, Q request) {
    return world.await(send(method, request).handle((answer, _) -> Optional.ofNullable(answer)));
  }

  private <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> send(
      Method<Q, A> method, Q request) {
    return edge().shards().call(account.ledgerShard(), method, request, Fleet.PATIENCE);
  }

  private Machine coordinator() {
    return world.machine(edge().shards().lastLeader(account.ledgerShard()));
  }

  private CompletableFuture<Database> move(Database database) {
    List<Integer> others =
        edge().shards().directory().known().stream()
            .map(Placement::getShard)
            .filter(it -> !Shards.isLedger(it) && it != database.getRoute().getShard())
            .toList();
    return edge().management().databases().move(account, database.getName(), any(others), now());
  }

  private List<Long> counters() {
    return IntStream.range(0, DATABASES).mapToObj(i -> number(sql(i, "SELECT n FROM t"))).toList();
  }

  private StmtResult sql(int index, String text) {
    Grant grant = Grant.newBuilder().setAccount(account.account()).build();
    Access access =
        new Access(
            new DatabaseName(account.account(), name(index)),
            grant,
            databases.get(index).getRoute(),
            0);
    Stmt statement = Stmt.newBuilder().setSql(text).setWantRows(true).build();
    Buffer requests = Typed.encode(List.of(Sql.chain(List.of(statement)), Sql.CLOSE));
    Buffer answer =
        world.await(edge().queries().run(access, "", requests, Queries.THE_EDGE)).answer();
    return Typed.answer(answer)
        .getResults(0)
        .getOk()
        .getBatch()
        .getResult()
        .getStepResultsOrThrow(0);
  }

  private static long number(StmtResult result) {
    return result.getRows(0).getValues(0).getInteger();
  }

  private static String name(int index) {
    return "app-" + index;
  }

  private <T> T any(List<T> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }

  private Edge edge() {
    return fleet.edge(client);
  }

  private Deadline now() {
    return new Deadline(client.context().loop());
  }
}
