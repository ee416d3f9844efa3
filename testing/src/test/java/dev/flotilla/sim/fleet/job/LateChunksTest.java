package dev.flotilla.sim.fleet.job;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.job.JobCalls;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.wire.job.JobRecord;
import dev.flotilla.wire.job.RunJob;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A chunk reaches its shard after the job's counts are final, as one from a paused host does. */
class LateChunksTest extends JobsRig {
  private final List<RunJob> sent = new ArrayList<>();

  @BeforeEach
  void recordChunks() {
    boot(1);
    world
        .network()
        .observe(message -> {
          if (message.body() instanceof RunJob chunk) {
            sent.add(chunk);
          }
        });
  }

  @Test
  void aCancelledJobChangesNoMoreDatabases() {
    world
        .network()
        .dropIf(it -> it.body() instanceof RunJob chunk && chunk.getFailuresToStop() > 0);
    JobRecord job = create(INCREMENT, PLAIN);
    world.runFor(ofSeconds(1));
    call(JobCalls.CANCEL, job.getRef());
    long done = await(job).getDone();
    world.network().dropIf(_ -> false);

    deliverAgain();

    assertThat(counters().stream().mapToLong(Long::longValue).sum())
        .isEqualTo(done)
        .isLessThan(DATABASES);
  }

  @Test
  void aFailedDatabaseStaysUnchanged() {
    failOn(3);
    sql(3, "CREATE TABLE t AS SELECT 0 AS n");

    deliverAgain();

    assertThat(counters().get(3)).isZero();
  }

  private void deliverAgain() {
    assertThat(sent).isNotEmpty();
    for (RunJob chunk : List.copyOf(sent)) {
      var answer = edge().shards().call(chunk.getShard(), JobCalls.RUN, chunk, Fleet.PATIENCE);
      world.await(answer.handle((_, _) -> true));
    }
  }
}
