package dev.flotilla.bench.scenario;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.flotilla.bench.app.Database;
import dev.flotilla.bench.app.Verdict;
import dev.flotilla.bench.load.Load;
import dev.flotilla.bench.load.Pacer;
import dev.flotilla.bench.load.Population;
import dev.flotilla.bench.load.Workers;
import dev.flotilla.bench.measure.Sample;
import dev.flotilla.bench.measure.Tally;
import dev.flotilla.client.Answer;
import dev.flotilla.client.DatabaseClient;
import dev.flotilla.client.Reply;
import dev.flotilla.client.Sql;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Times the first query of databases that have rested for {@code --idle} seconds: the load's own
 * small ones, and large ones that take turns. They sleep only if the hosts are short of memory.
 */
@Command(
    name = "wakes",
    description = "Time the first query of sleeping databases, small and large, under load.")
public final class Wakes extends Scenario {
  private static final String WOKEN = "flotilla_objects_woken_total";
  private static final long ROW_BYTES = 1_000;
  private static final long ROWS_PER_MEGABYTE = 1_000;
  private static final Sql CREATE =
      Sql.of("CREATE TABLE IF NOT EXISTS ballast (id INTEGER PRIMARY KEY, square, bytes)");
  private static final String INSERT =
      "WITH n (i) AS (VALUES (?) UNION ALL SELECT i + 1 FROM n LIMIT ?)"
          + " INSERT OR IGNORE INTO ballast SELECT i, i * i, randomblob(?) FROM n";

  /** A database sleeps after about {@code awake / wokenPerSecond} seconds of rest. */
  record Figures(long awake, double wokenPerSecond, Tally.Summary small, Tally.Summary large) {}

  @Option(names = "--seconds", description = "How long to measure.")
  int seconds = 60;

  @Option(names = "--warm-up", description = "Seconds of the same load before measuring.")
  int warmUpSeconds = 30;

  @Option(names = "--large", description = "How many large databases there are.")
  int large = 40;

  @Option(names = "--megabytes", description = "The size of each.")
  int megabytes = 40;

  @Override
  Outcome run(Stage stage) throws InterruptedException {
    checkArgument(
        seconds > 0 && large > 0 && megabytes > 0 && workload.idleSeconds > 0,
        "--seconds, --large, --megabytes and --idle must be above 0");
    try (Workers own = new Workers(stage.cluster().edges(), 1, workload.timeout())) {
      Population sleepers = Crowd.create(stage, own, large, 1).population();
      terminal.progress("Filling " + large + " databases of " + megabytes + " MB");
      for (int index = 0; index < large; index++) {
        fillLarge(own, sleepers.client(index));
      }
      fill(stage);
      return measure(stage, own, sleepers);
    }
  }

  private Outcome measure(Stage stage, Workers own, Population sleepers)
      throws InterruptedException {
    Tally small = new Tally(workload.timeout());
    Tally ofLarge = new Tally(workload.timeout());
    Load load = new Load(stage.workers(), workload, stage.population(), small, small::sentLate);
    AtomicLong dueNanos = new AtomicLong(System.nanoTime());
    long gapNanos = (long) (workload.idleSeconds * 1e9 / large);
    AtomicInteger turn = new AtomicInteger();
    Pacer pacer =
        new Pacer(
            own.thread(0).loop(),
            () -> dueNanos.addAndGet(gapNanos),
            due -> read(sleepers, turn.getAndIncrement() % large, due).thenAccept(ofLarge));
    pacer.start();
    Thread.sleep(Duration.ofSeconds(warmUpSeconds));

    long wokenBefore = stage.fleet().total("host", WOKEN);
    small.begin();
    ofLarge.begin();
    Thread.sleep(Duration.ofSeconds(seconds));
    long woken = stage.fleet().total("host", WOKEN) - wokenBefore;
    long awake = stage.fleet().total("host", "flotilla_objects_awake");
    load.stop();
    pacer.stop().join();

    Figures figures =
        new Figures(awake, (double) woken / seconds, small.summary(), ofLarge.summary());
    return new Outcome(figures, figures.small().wrongAnswers() + figures.large().wrongAnswers());
  }

  /** Each write adds a megabyte, and is safe to repeat. */
  private void fillLarge(Workers own, DatabaseClient client) {
    for (long first = 0; first < rows(); first += ROWS_PER_MEGABYTE) {
      List<Sql> write = List.of(CREATE, Sql.of(INSERT, first, ROWS_PER_MEGABYTE, ROW_BYTES));
      Answer answer = own.insist(0, () -> client.transaction(write)).join().value();
      checkState(answer.failure().isEmpty(), "cannot fill a database: %s", answer.failure());
    }
  }

  private CompletableFuture<Sample> read(Population sleepers, int index, long dueNanos) {
    Database database = sleepers.database(index);
    long id = ThreadLocalRandom.current().nextLong(rows());
    return sleepers
        .client(index)
        .execute(Sql.of("SELECT square, length(bytes) FROM ballast WHERE id = ?", id))
        .thenApply(reply ->
            new Sample(Sample.Kind.WAKE_UP, database.name, dueNanos, judge(reply, database, id)));
  }

  private static Verdict judge(Reply<Answer> reply, Database database, long id) {
    Verdict verdict = Verdict.ofQuery(reply, database.id);
    return verdict instanceof Verdict.Right
            && !reply.value().rows(0).rows().equals(List.of(List.of(id * id, ROW_BYTES)))
        ? new Verdict.Wrong("row " + id + " was " + reply.value())
        : verdict;
  }

  private long rows() {
    return megabytes * ROWS_PER_MEGABYTE;
  }
}
