package dev.flotilla.sim.fleet.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.manage.NewDatabase;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.job.JobCalls;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.job.JobRecord;
import dev.flotilla.wire.job.JobStatus;
import dev.flotilla.wire.job.JobTarget;
import dev.flotilla.wire.job.NewJob;
import dev.flotilla.wire.job.ReduceQuery;
import dev.flotilla.wire.job.TargetState;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Jobs of an account that has a group pinned to each of two regions. */
class JobResidencyTest extends JobsRig {
  private static final List<Integer> REGIONS = List.of(1, 2);

  /** No database stores this text, so only an outcome can have it. */
  private static final String SECRET = "'secret of region-' || n";

  @BeforeEach
  void pinDatabases() {
    boot(new Globe(REGIONS.size(), 1, 3), 1);
    for (int region : REGIONS) {
      String group = "group-" + region;
      world.await(edge().management().groups().create(account, group, "site-" + region, now()));
      NewDatabase wanted = NewDatabases.inGroup(name(databases.size()), group);
      databases.add(world.await(NewDatabases.create(edge(), account, wanted)));
      sql(databases.size() - 1, "CREATE TABLE t AS SELECT %s AS n".formatted(region));
    }
  }

  @Test
  void rowsAreStoredOnlyInTheirRegionAndOnlyAsLongAsTheJob() {
    JobRecord job = run("SELECT %s AS secret FROM t WHERE n > 0".formatted(SECRET), READ_ONLY);
    assertShownAndKeptAtHome(results(job, TargetState.DONE));
    String count = "SELECT count(DISTINCT secret) FROM results";
    ReduceQuery query = ReduceQuery.newBuilder().setRef(job.getRef()).setSql(count).build();
    assertThat(number(call(JobCalls.REDUCE, query))).isEqualTo(REGIONS.size());

    NewJob.Builder ofNone = NewJob.newBuilder().setRef(job.getRef()).setTerms(READ_ONLY);
    ofNone.getSelectionBuilder().setByName(true);
    while (tryCall(JobCalls.GET, job.getRef()).isPresent()) {
      call(JobCalls.CREATE, ofNone.build());
    }
    world.runFor(ofSeconds(65));
    assertThat(regionsThatStore("secret of")).isEmpty();
  }

  @Test
  void soAreErrorsThatQuoteThem() {
    JobRecord job = run("SELECT json_extract('1', %s) FROM t WHERE n > 0".formatted(SECRET), PLAIN);
    assertShownAndKeptAtHome(results(job, TargetState.FAILED));

    sql(DATABASES, "DELETE FROM t");
    assertCounts(
        await(call(JobCalls.RETRY, job.getRef())), JobStatus.FINISHED, DATABASES + 1, 1, 0);
    assertThat(results(job, TargetState.DONE)).noneMatch(JobTarget::hasError);
  }

  private void assertShownAndKeptAtHome(List<JobTarget> results) {
    for (int region : REGIONS) {
      String secret = "secret of region-" + region;
      assertThat(results).anyMatch(it -> it.toByteString().toStringUtf8().contains(secret));
      assertThat(regionsThatStore(secret)).containsOnly("region-" + region);
    }
  }

  private List<String> regionsThatStore(String text) {
    return fleet.edges().stream()
        .map(Machine::context)
        .filter(node -> stores(node.store(), text))
        .map(node -> node.self().region())
        .toList();
  }

  private static boolean stores(View store, String text) {
    try (View.Scan scan = store.scan(Space.STATE, new byte[] {0}, new byte[] {-1})) {
      while (scan.next()) {
        if (new String(scan.value(), UTF_8).contains(text)) {
          return true;
        }
      }
      return false;
    }
  }
}
