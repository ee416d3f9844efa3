package dev.flotilla.sim.fleet.job;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.job.JobCalls;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.job.JobRecord;
import dev.flotilla.wire.job.JobStatus;
import dev.flotilla.wire.job.JobTarget;
import dev.flotilla.wire.job.MigrationsQuery;
import dev.flotilla.wire.job.NewJob;
import dev.flotilla.wire.job.ResultsQuery;
import dev.flotilla.wire.job.TargetState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A region's data shards are overridden, and lose a migration that the ledger calls done. */
class JobLossTest extends JobsRig {
  private List<Database> setBack;
  private JobRecord kept;
  private JobRecord lost;

  @BeforeEach
  void loseTheSecondMigration() {
    boot(new Globe(3, 3, 1), 1);
    client = coordinator();
    String home = client.context().self().region();
    int shard =
        databases.stream()
            .map(it -> it.getRoute().getShard())
            .filter(it ->
                membersOf(it).stream()
                    .noneMatch(node -> node.context().self().region().equals(home)))
            .findFirst()
            .orElseThrow();
    List<Machine> members = membersOf(shard);
    setBack =
        databases.stream()
            .filter(it -> members.containsAll(membersOf(it.getRoute().getShard())))
            .toList();
    kept = run(INCREMENT, PLAIN);
    pause();
    members.getLast().crash();
    lost = await(call(JobCalls.CREATE, keyed("lost")));
    for (Machine ahead : members.subList(0, 2)) {
      ahead.crash();
      ahead.disk().wipe();
    }
    members.forEach(Machine::restart);
    world.runFor(ofSeconds(10));
    setBack.stream()
        .map(it -> it.getRoute().getShard())
        .distinct()
        .forEach(it -> world.await(edge().management().fleet().override(it, now())));
  }

  @Test
  void aLostMigrationIsFailedAtOnceAndARetryAppliesItOnce() {
    JobRecord job = call(JobCalls.GET, lost.getRef());
    assertThat(job.getDone()).isEqualTo(DATABASES - setBack.size());
    assertFailedThenMended();
  }

  @Test
  void aDatabaseThatHasMovedSinceIsCheckedWhereItIs() {
    pause();
    world.await(move(setBack.getFirst()));
    pause();
    assertFailedThenMended();
  }

  @Test
  void soIsOneThatWasMigratedElsewhereSinceARestoreMayHaveRepeatedItsMove() {
    Set<String> checked = new HashSet<>();
    world
        .network()
        .observe(it -> {
          if (it.body() instanceof MigrationsQuery asked && asked.getRef().equals(lost.getRef())) {
            asked.getTargetsList().forEach(target -> checked.add(target.getName()));
          }
        });
    // The last override's era closes after its answer, and that starts a check of its own.
    pause();
    await(lost);

    assertThat(checked)
        .containsAll(
            databases.stream()
                .filter(it -> !membersOf(it.getRoute().getShard()).contains(client))
                .map(Database::getName)
                .toList());
    checked.clear();
    await(lost);
    assertThat(checked).isEmpty();
  }

  @Test
  void untilTheShardAnswersItsDatabasesAreUnderWay() {
    world
        .network()
        .dropIf(it ->
            it.body() instanceof MigrationsQuery asked
                && setBack.stream()
                    .anyMatch(database -> database.getRoute().getShard() == asked.getShard()));
    JobRecord job = call(JobCalls.LIST, lost.getRef()).getJobs(0);
    assertCounts(job, JobStatus.RUNNING, DATABASES - setBack.size(), 0, 0);
    assertThat(job.getStarted()).isEqualTo(setBack.size());
    assertThat(results(lost, TargetState.DONE)).hasSize(DATABASES - setBack.size());
    ResultsQuery all = ResultsQuery.newBuilder().setRef(lost.getRef()).setLimit(DATABASES).build();
    assertThat(call(JobCalls.RESULTS, all).getTargetsList())
        .filteredOn(it -> it.getState() == TargetState.STARTED)
        .hasSameSizeAs(setBack);
  }

  @Test
  void aCheckThatOutlivesItsJobLeavesTheNextOfThatIdAlone() {
    NewJob.Builder idle = keyed("").toBuilder().setTerms(READ_ONLY);
    idle.getSelectionBuilder().setByName(true);
    world.network().dropIf(it -> it.method().equals(JobCalls.MIGRATIONS));
    for (int later = 1; later < 100; later++) {
      call(JobCalls.CREATE, idle.build());
    }
    world.runFor(ofSeconds(30));
    world.network().dropIf(_ -> false);
    world
        .network()
        .partition(
            membersOf(setBack.getFirst().getRoute().getShard()).stream()
                .map(Machine::name)
                .toList());
    world.runFor(ofSeconds(2));
    call(JobCalls.CREATE, idle.build());

    JobRecord again = call(JobCalls.CREATE, keyed("lost"));
    call(JobCalls.CANCEL, again.getRef());
    world.network().heal();
    pause();

    assertThat(await(again).getNumber()).isGreaterThan(lost.getNumber());
    assertCounts(await(call(JobCalls.RETRY, again.getRef())), JobStatus.FINISHED, DATABASES, 0, 0);
    assertThat(counters()).containsOnly(2L);
  }

  private void assertFailedThenMended() {
    assertCounts(await(lost), JobStatus.FINISHED, DATABASES - setBack.size(), setBack.size(), 0);
    assertThat(results(lost, TargetState.FAILED))
        .allMatch(it -> it.getError().getCode().equals("MIGRATION_LOST"))
        .map(JobTarget::getName)
        .hasSameElementsAs(setBack.stream().map(Database::getName).toList());
    assertCounts(await(kept), JobStatus.FINISHED, DATABASES, 0, 0);
    assertCounts(await(call(JobCalls.RETRY, lost.getRef())), JobStatus.FINISHED, DATABASES, 0, 0);
    assertThat(counters()).containsOnly(2L);
  }
}
