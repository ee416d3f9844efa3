package dev.flotilla.sim.fleet.job;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.manage.NewDatabase;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.job.JobCalls;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.job.JobRecord;
import dev.flotilla.wire.job.JobStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Data remembers its migrations, wherever it goes. */
class MigrationHistoryTest extends JobsRig {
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
}
