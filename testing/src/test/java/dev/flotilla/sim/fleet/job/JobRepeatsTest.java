package dev.flotilla.sim.fleet.job;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.job.JobCalls;
import dev.flotilla.job.JobRules;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.job.JobRecord;
import dev.flotilla.wire.job.JobStatus;
import dev.flotilla.wire.job.JobTargets;
import dev.flotilla.wire.job.MigrationsQuery;
import dev.flotilla.wire.job.NewJob;
import dev.flotilla.wire.job.TargetState;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A migration comes to a database again, since the ledger does not know that it has been there. */
class JobRepeatsTest extends JobsRig {
  @Test
  void oneThatItsOwnerHasUndoneMeanwhileStaysUndone() {
    boot(1);
    Instant before = pause();
    AtomicBoolean losesOutcomes = new AtomicBoolean(true);
    world.network().dropIf(it -> losesOutcomes.get() && it.body() instanceof JobTargets);
    JobRecord job = create(INCREMENT, PLAIN);
    pause();
    assertThat(counters()).containsOnly(1L);
    for (int i = 0; i < DATABASES; i++) {
      world.await(restore(i, name(i), Optional.of(before)));
    }
    assertThat(call(JobCalls.GET, job.getRef()).getStarted()).isPositive();

    losesOutcomes.set(false);

    assertCounts(await(job), JobStatus.FINISHED, DATABASES, 0, 0);
    assertThat(counters()).containsOnly(0L);
  }

  @Test
  void aKeyedOneRunsOnceThoughItsLedgerShardIsLost() {
    boot(new Globe(3, 3, 1), 1);
    List<Machine> lost = membersOf(account.ledgerShard());
    client = fleet.edges().stream().filter(it -> !lost.contains(it)).findFirst().orElseThrow();
    List<Integer> elsewhere =
        IntStream.range(0, DATABASES)
            .filter(i ->
                membersOf(databases.get(i).getRoute().getShard()).stream()
                    .noneMatch(lost::contains))
            .boxed()
            .toList();
    NewJob.Builder wanted = keyed("once").toBuilder();
    elsewhere.forEach(i -> wanted.getSelectionBuilder().setByName(true).addNames(name(i)));
    JobRecord first = await(call(JobCalls.CREATE, wanted.build()));
    for (Machine member : lost) {
      member.crash();
      member.disk().wipe();
    }
    lost.forEach(Machine::restart);
    world.runFor(ofSeconds(10));
    world.await(edge().management().fleet().override(account.ledgerShard(), now()));
    world.runFor(ofSeconds(10));

    JobRecord repeat = await(call(JobCalls.CREATE, wanted.build()));

    assertCounts(repeat, JobStatus.FINISHED, elsewhere.size(), 0, 0);
    assertThat(elsewhere).map(i -> number(sql(i, "SELECT n FROM t"))).containsOnly(1L);
    assertThat(repeat.getRef()).isEqualTo(first.getRef());
  }

  @Test
  void aKeyedOneWhoseRecordWasDroppedCatchesUpARestoredDatabase() {
    boot(1);
    Instant before = pause();
    JobRecord first = await(call(JobCalls.CREATE, keyed("once")));
    world.await(restore(0, name(0), Optional.of(before)));
    for (int i = 0; i < 101; i++) {
      run("SELECT 1", READ_ONLY);
    }
    pause();
    assertThat(tryCall(JobCalls.GET, first.getRef())).isEmpty();

    JobRecord again = await(call(JobCalls.CREATE, keyed("once")));

    assertCounts(again, JobStatus.FINISHED, DATABASES, 0, 0);
    assertThat(counters()).containsOnly(1L);
  }

  @Test
  void aDatabaseThatItPassesOverRemembersItForAsLongAsANewOne() {
    boot(1);
    await(call(JobCalls.CREATE, keyed("once")));
    for (int i = 0; i < 105; i++) {
      run("SELECT 1", i < 80 ? READ_ONLY : PLAIN);
    }
    JobRecord again = await(call(JobCalls.CREATE, keyed("once")));
    for (int i = 0; i < 8; i++) {
      run("SELECT 1", PLAIN);
    }

    assertThat(recheck(databases.getFirst(), again, /* incarnation= */ 0))
        .isEqualTo(TargetState.DONE);
    assertThat(counters()).containsOnly(1L);
  }

  @Test
  void alsoIfARestoreInPlaceBringsTheOlderMarkBack() {
    boot(1);
    await(call(JobCalls.CREATE, keyedForApps()));
    for (int i = 0; i < 105; i++) {
      run("SELECT 1", i < 80 ? READ_ONLY : PLAIN);
    }
    world.await(NewDatabases.create(edge(), account, NewDatabases.branch("copy", "", name(0))));
    JobRecord again = await(call(JobCalls.CREATE, keyedForApps()));
    world.await(restore(0, "copy", Optional.empty()));
    for (int i = 0; i < 8; i++) {
      run("SELECT 1", PLAIN);
    }

    assertThat(recheck(databases.getFirst(), again, JobRules.incarnationOf(again)))
        .isEqualTo(TargetState.DONE);
    assertThat(counters()).containsOnly(1L);
  }

  @Test
  void aMarkThatABranchWasBornWithAndHasUndoneHidesNoLossOfALaterRun() {
    boot(1);
    Instant before = pause();
    JobRecord first = await(call(JobCalls.CREATE, keyed("once")));
    Database branch =
        world.await(
            NewDatabases.create(
                edge(), account, NewDatabases.branch(name(DATABASES), "", name(0))));
    world.await(restore(DATABASES, name(0), Optional.of(before)));

    long lostMaking = JobRules.incarnationOf(first) + 1;
    assertThat(recheck(branch, first, lostMaking)).isEqualTo(TargetState.FAILED);
  }

  private NewJob keyedForApps() {
    NewJob.Builder job = keyed("once").toBuilder();
    job.getSelectionBuilder().setPrefix("app-");
    return job.build();
  }

  /** What the ledger asks after a shard's restore. */
  private TargetState recheck(Database database, JobRecord job, long incarnation) {
    Route route = database.getRoute();
    MigrationsQuery.Builder check =
        MigrationsQuery.newBuilder()
            .setRef(job.getRef())
            .setIncarnation(incarnation)
            .setShard(route.getShard());
    check.addTargetsBuilder().setRoute(route);
    var found =
        edge().shards().call(route.getShard(), JobCalls.MIGRATIONS, check.build(), Fleet.PATIENCE);
    return world.await(found).getTargets(0).getState();
  }

  @Test
  void callsWithOneKeyThatComeTogetherMakeOneJob() {
    boot(1);
    List<CompletableFuture<JobRecord>> calls =
        Stream.generate(() -> send(JobCalls.CREATE, keyed("once"))).limit(5).toList();

    assertThat(calls)
        .map(it -> world.await(it).getRef())
        .containsOnly(calls.getFirst().join().getRef());
    assertCounts(await(calls.getFirst().join()), JobStatus.FINISHED, DATABASES, 0, 0);
    assertThat(counters()).containsOnly(1L);
  }

  @Test
  void aRepeatMakesTheJobThatALostLeaderHadBegun() {
    boot(1);
    for (long round = 1; round <= 10; round++) {
      Machine leader = coordinator();
      client = fleet.edges().stream().filter(it -> !it.equals(leader)).findFirst().orElseThrow();
      NewJob wanted = keyed("round " + round);
      CompletableFuture<?> cutShort = send(JobCalls.CREATE, wanted).exceptionally(_ -> null);
      world.runFor(ofMillis(4 * round));
      leader.crash();
      world.await(cutShort);
      pause();

      assertCounts(await(call(JobCalls.CREATE, wanted)), JobStatus.FINISHED, DATABASES, 0, 0);
      leader.restart();
      world.runFor(ofSeconds(10));
      assertThat(counters()).containsOnly(round);
    }
  }
}
