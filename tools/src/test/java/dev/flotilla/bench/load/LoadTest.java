package dev.flotilla.bench.load;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.bench.app.Apps;
import dev.flotilla.bench.load.FakeEdge.Fault;
import dev.flotilla.bench.measure.Tally;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The whole generator, against real SQLite behind an edge with planted faults. */
class LoadTest {
  private record Run(Tally.Summary traffic, Audit.Writes writes) {}

  private static Run run(Fault fault) throws Exception {
    Workload workload = new Workload();
    workload.databases = 12;
    workload.accounts = 1;
    workload.rate = 500;
    workload.writes = 0.3;
    try (FakeEdge edge = new FakeEdge();
        Workers workers = new Workers(List.of(edge.address()), 2, workload.timeout())) {
      Population population = new Population(workers, workload, "admin");
      population.fill();
      assertThat(population.databases()).map(database -> database.app).containsAll(Apps.ALL);
      edge.misbehave(fault);
      Tally tally = new Tally(workload.timeout());
      tally.begin();
      CountDownLatch enough = new CountDownLatch(300);
      Load load =
          new Load(workers, workload, population, tally.andThen(_ -> enough.countDown()), _ -> {});
      assertThat(enough.await(60, SECONDS)).isTrue();
      load.stop();
      edge.misbehave(Fault.NONE);
      Audit.Writes writes = new Audit(workers, population, tally).run(Duration.ZERO);
      return new Run(tally.summary(), writes);
    }
  }

  @Test
  void findsNothingWrongWithACorrectServer() throws Exception {
    Run run = run(Fault.NONE);

    assertThat(run.traffic().wrongExamples()).isEmpty();
    assertThat(run.traffic().errors()).isEmpty();
    assertThat(run.traffic().waits().get("create_to_first_answer").count()).isPositive();
    assertThat(run.writes().doubtful()).isZero();
    assertThat(run.writes().counted()).isEqualTo(run.writes().made()).isGreaterThan(50);
  }

  @ParameterizedTest
  @CsvSource({"REFUSES_WRITES, 503", "LEAVES_WRITES_IN_DOUBT, 504"})
  void countsHonestFailuresAsErrorsAndAsTheLongestWaits(Fault fault, String status)
      throws Exception {
    Run run = run(fault);

    assertThat(run.traffic().wrongExamples()).isEmpty();
    assertThat(run.traffic().errors().keySet()).anyMatch(e -> e.startsWith("write: " + status));
    assertThat(run.traffic().waits().get("write").p99Ms()).isGreaterThanOrEqualTo(10_000);
  }

  @ParameterizedTest
  @CsvSource({
    "LOSES_WRITES, which has",
    "APPLIES_WRITES_TWICE, which has",
    "APPLIES_REFUSED_WRITES, which has",
    "COUNTS_WRITES_TWICE, but its usage says",
    "READS_ANOTHER_DATABASE, app-0 ",
    "FORGETS_DATABASES, 404",
    "ANSWERS_AFTER_DELETE, does not exist"
  })
  void catchesAPlantedBug(Fault fault, String complaint) throws Exception {
    assertThat(run(fault).traffic().wrongExamples()).anyMatch(wrong -> wrong.contains(complaint));
  }
}
