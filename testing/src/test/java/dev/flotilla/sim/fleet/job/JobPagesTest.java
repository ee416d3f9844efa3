package dev.flotilla.sim.fleet.job;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.job.JobCalls;
import dev.flotilla.job.JobScripts;
import dev.flotilla.sim.Machine;
import dev.flotilla.wire.job.JobRecord;
import dev.flotilla.wire.job.JobStatus;
import dev.flotilla.wire.job.JobTerms;
import dev.flotilla.wire.job.NewJob;
import dev.flotilla.wire.job.Selection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Jobs whose targets are listed, stored and read in more than one page. */
class JobPagesTest extends JobsRig {
  private static final int MANY = 1_200;

  @Test
  void everyPageIsSelectedAndRunOnceThroughAFailover() {
    boot(1);
    for (int i = DATABASES; i < MANY; i++) {
      world.await(NewDatabases.create(edge(), account, NewDatabases.empty(name(i))));
    }
    assertThat(count(Selection.newBuilder().setPrefix("app-"))).isEqualTo(MANY);
    assertThat(count(Selection.newBuilder().setPrefix("app-9"))).isEqualTo(111);
    assertThat(count(Selection.newBuilder().setByName(true))).isZero();
    List<String> names = List.of("absent", name(0), name(999), "zzz");
    assertThat(count(Selection.newBuilder().setByName(true).addAllNames(names))).isEqualTo(2);

    // A second run on any database would fail.
    JobRecord job = create("CREATE TABLE once (x)", JobTerms.newBuilder().setCanary(3).build());
    while (call(JobCalls.GET, job.getRef()).getDone() < DATABASES) {
      world.runFor(ofMillis(1));
    }
    assertThat(call(JobCalls.GET, job.getRef()).getStatus()).isEqualTo(JobStatus.RUNNING);
    Machine lost = coordinator();
    lost.crash();
    world.runFor(ofSeconds(3));
    lost.restart();

    assertCounts(await(job), JobStatus.FINISHED, MANY, 0, 0);
  }

  private long count(Selection.Builder selection) {
    NewJob.Builder job = NewJob.newBuilder().setTerms(READ_ONLY).setSelection(selection);
    job.setScript(JobScripts.parse("SELECT 1"));
    job.getRefBuilder().setAccount(account.account()).setLedgerShard(account.ledgerShard());
    return await(call(JobCalls.CREATE, job.build())).getDone();
  }
}
