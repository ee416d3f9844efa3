package dev.flotilla.sim.fleet.job;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.job.JobCalls;
import dev.flotilla.job.JobRules;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Sql;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.control.ChangeDatabase;
import dev.flotilla.wire.job.JobRecord;
import dev.flotilla.wire.job.JobStatus;
import dev.flotilla.wire.job.JobTargets;
import dev.flotilla.wire.job.JobTerms;
import dev.flotilla.wire.job.ReduceQuery;
import dev.flotilla.wire.job.RunJob;
import dev.flotilla.wire.job.TargetState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs over the databases of one account. */
class JobsTest extends JobsRig {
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

    // A chunk that may run nothing is answered from the database's record alone.
    RunJob.Builder lookUp = RunJob.newBuilder().setRef(job.getRef()).setShard(moved.getShard());
    lookUp.addTargetsBuilder().setRoute(moved).setState(TargetState.STARTED);
    assertThat(stateAfter(lookUp)).isEqualTo(TargetState.DONE);
    lookUp.getRefBuilder().setId(job.getRef().getId() + 1);
    assertThat(stateAfter(lookUp)).isEqualTo(TargetState.WAITING);
  }

  @Test
  void aDatabaseThatMayHaveForgottenAMigrationFailsItOnceTheLedgerIsSetBack() {
    boot(1);
    JobRecord job = run(INCREMENT, PLAIN);
    List<Long> others = new ArrayList<>();
    for (int later = 0; later < 2 * JobRules.LIVE_MIGRATIONS; later++) {
      others.add(run("SELECT 1", PLAIN).getRef().getId());
    }
    Route route = databases.getFirst().getRoute();
    RunJob.Builder lookUp = RunJob.newBuilder().setRef(job.getRef()).setShard(route.getShard());
    lookUp.setIncarnation(JobRules.incarnationOf(job));
    lookUp.addTargetsBuilder().setRoute(route).setState(TargetState.STARTED);

    assertThat(stateAfter(lookUp.setIsSetBack(true))).isEqualTo(TargetState.FAILED);
    assertThat(stateAfter(lookUp.addAllEarlierJobs(others))).isEqualTo(TargetState.WAITING);
  }

  @Test
  void butEarlierMigrationsCountAsSuchThoughTheirRecordsAreGone() {
    boot(1);
    for (int earlier = 0; earlier < 2 * JobRules.LIVE_MIGRATIONS; earlier++) {
      run("SELECT 1", PLAIN);
    }
    JobRecord job = failOn(0);
    Route route = databases.getFirst().getRoute();
    RunJob.Builder lookUp = RunJob.newBuilder().setRef(job.getRef()).setShard(route.getShard());
    lookUp.setIncarnation(JobRules.incarnationOf(job));
    lookUp.addTargetsBuilder().setRoute(route).setState(TargetState.STARTED);

    assertThat(stateAfter(lookUp.setIsSetBack(true))).isEqualTo(TargetState.WAITING);
  }

  @Test
  void aShardLeavesARouteThatItHasNeverHadToTheCatalog() {
    boot(1);
    Route real = databases.getFirst().getRoute();
    RunJob.Builder chunk = RunJob.newBuilder().setShard(real.getShard());
    chunk.setRef(run(INCREMENT, PLAIN).getRef());
    // A restored catalog has either not reached the route's number, or used it for something else.
    chunk.addTargetsBuilder().setRoute(real.toBuilder().setSequence(1_000_000));
    chunk
        .addTargetsBuilder()
        .setRoute(real.toBuilder().setId(databases.getLast().getRoute().getId()));
    chunk.getTargetsBuilderList().forEach(it -> it.setState(TargetState.STARTED));

    JobTargets outcomes =
        world.await(
            edge().shards().call(chunk.getShard(), JobCalls.RUN, chunk.build(), Fleet.PATIENCE));

    assertThat(outcomes.getTargetsList())
        .hasSize(2)
        .allMatch(it -> it.getAskCatalog() && it.getState() == TargetState.STARTED);
  }

  @Test
  void aDatabaseAtAnotherVersionIsSkippedWithoutItsWriteLock() {
    boot(1);
    sql(0, "PRAGMA user_version = 1");
    sql(0, "BEGIN IMMEDIATE", Sql.chain(List.of(Sql.NOTHING)));

    JobRecord job = create(INCREMENT, JobTerms.newBuilder().setIfUserVersion(0).build());
    world.runFor(ofSeconds(3));

    assertCounts(call(JobCalls.GET, job.getRef()), JobStatus.FINISHED, DATABASES - 1, 0, 1);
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
  void aTableThatIsNamedAsAPragmaTurnsNoCheckOff() {
    boot(1);
    sql(0, "CREATE TABLE pragma_foreign_key_check (\"table\", parent)");
    sql(0, "CREATE TABLE pragma_user_version (user_version)");

    String orphan = "CREATE TABLE c (id PRIMARY KEY, p REFERENCES c); INSERT INTO c VALUES (1, 2)";
    assertCounts(run(orphan, PLAIN), JobStatus.FINISHED, 0, DATABASES, 0);
    JobTerms ifSeventh = JobTerms.newBuilder().setIfUserVersion(7).build();
    assertCounts(run(INCREMENT, ifSeventh), JobStatus.FINISHED, 0, 0, DATABASES);
  }

  @Test
  void reduceTakesColumnsThatAreNamedAsTheRowid() {
    boot(1);
    JobRecord job = run("SELECT rowid, 2 AS oid FROM t", READ_ONLY);
    String sum = "SELECT sum(rowid + oid) FROM results";
    ReduceQuery query = ReduceQuery.newBuilder().setRef(job.getRef()).setSql(sum).build();
    assertThat(number(call(JobCalls.REDUCE, query))).isEqualTo(3 * DATABASES);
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

  @Test
  void largeRowsOfManyDatabasesAreAllKept() {
    boot(1);
    JobRecord job = run("SELECT zeroblob(200000) AS b", READ_ONLY);
    assertCounts(job, JobStatus.FINISHED, DATABASES, 0, 0);
    String sum = "SELECT sum(length(b)) FROM results";
    ReduceQuery query = ReduceQuery.newBuilder().setRef(job.getRef()).setSql(sum).build();
    assertThat(number(call(JobCalls.REDUCE, query))).isEqualTo(200_000L * DATABASES);
  }

  @Test
  void aQueryWithLargeRowsIsBilledOnceOnEachDatabase() {
    boot(1);
    pause();
    long before = world.await(edge().management().accounts().usage(account)).getRequests();
    run("SELECT zeroblob(200000)", READ_ONLY);
    pause();
    assertThat(world.await(edge().management().accounts().usage(account)).getRequests())
        .isEqualTo(before + DATABASES);
  }

  @Test
  void aDryRunFailsWhereTheQuotaOfWritesIsUsedUp() {
    boot(1);
    ChangeDatabase.Builder quota = ChangeDatabase.newBuilder();
    quota.getLimitsBuilder().getSetBuilder().setRowsWritten(1);
    world.await(edge().management().databases().change(account, name(2), quota, now()));
    pause();

    JobRecord dry = run(INCREMENT, JobTerms.newBuilder().setDryRun(true).build());

    assertCounts(dry, JobStatus.FINISHED, DATABASES - 1, 1, 0);
    assertThat(results(dry, TargetState.FAILED))
        .isEqualTo(results(run(INCREMENT, PLAIN), TargetState.FAILED));
  }

  @Test
  void aJobLeavesNothingInMemoryButWhatClientsUse() {
    boot(1);
    sql(0, INCREMENT);
    sql(0, "SELECT n FROM t");
    double loads = sumOfMeters("flotilla.objects.page.loads");
    run(INCREMENT + " WHERE n = 0", PLAIN);
    run("SELECT n FROM t", READ_ONLY);
    assertThat(number(sql(0, "SELECT n FROM t"))).isEqualTo(1);
    assertThat(sumOfMeters("flotilla.objects.awake")).isEqualTo(1);
    assertThat(sumOfMeters("flotilla.objects.page.loads")).isEqualTo(loads);
  }

  private double sumOfMeters(String name) {
    return fleet.edges().stream()
        .map(host -> host.context().metrics().get(name).meter())
        .mapToDouble(meter -> meter.measure().iterator().next().getValue())
        .sum();
  }
}
