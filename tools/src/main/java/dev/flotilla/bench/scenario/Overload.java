package dev.flotilla.bench.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import dev.flotilla.bench.app.Database;
import dev.flotilla.bench.app.Query;
import dev.flotilla.bench.app.Verdict;
import dev.flotilla.bench.load.Load;
import dev.flotilla.bench.load.Popularity;
import dev.flotilla.bench.load.Workers;
import dev.flotilla.bench.measure.Sample;
import dev.flotilla.bench.measure.Tally;
import dev.flotilla.bench.measure.Waits;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Finds the fleet's peak, and shows how it behaves a little below it and far above it. */
@Command(
    name = "overload",
    description = "Find the peak rate, then offer 70%% of it, and twice it beside a small account.")
public final class Overload extends Scenario {
  private static final int BYSTANDER_DATABASES = 100;
  private static final int BYSTANDER_RATE = 200;

  /**
   * @param goodput right answers a second, until the last request had ended
   * @param answered the waits of the queries that were answered
   * @param refused the waits of the queries that got 429
   * @param elections those that any shard held meanwhile
   */
  record Phase(
      double offered,
      double goodput,
      Waits.Summary answered,
      Waits.Summary refused,
      long elections,
      Tally.Summary traffic,
      Tally.Summary bystander) {}

  /**
   * @param peak right answers a second, to clients that each wait for one before the next
   */
  record Figures(
      int databases,
      double peak,
      Map<String, Integer> errorsAtPeak,
      Phase atSeventyPercent,
      Phase atTwice) {}

  @Option(names = "--seconds", description = "How long each rate is offered.")
  int seconds = 30;

  @Option(names = "--queries", description = "Queries to warm up with, and again to find the peak.")
  int queries = 1_000_000;

  @Override
  Outcome run(Stage stage) throws InterruptedException {
    checkArgument(seconds > 0 && queries > 0, "--seconds and --queries must be at least 1");
    checkArgument(workload.databases >= workload.threads, "--databases must be at least --threads");
    fill(stage);
    // With connections of its own, the bystander cannot queue behind the flood in this process.
    try (Workers own = new Workers(stage.cluster().edges(), 1, workload.timeout())) {
      return measure(stage, Crowd.create(stage, own, BYSTANDER_DATABASES, BYSTANDER_RATE));
    }
  }

  private Outcome measure(Stage stage, Crowd bystander) throws InterruptedException {
    terminal.progress("Finding the peak");
    // The other phases have creates and the bystander beside them, so the peak must too.
    workload.rate = 1;
    Crowd.Run lifecycles = Crowd.of(stage, workload).start();
    Crowd.Run beside = bystander.start();
    Tally.Summary warmUp = saturate(stage);
    long startNanos = System.nanoTime();
    Tally.Summary saturated = saturate(stage);
    double peak = saturated.queries() * 1e9 / (System.nanoTime() - startNanos);
    long wrongBeside = lifecycles.stop().wrongAnswers() + beside.stop().wrongAnswers();

    Phase below = offer(stage, 0.7 * peak, bystander);
    Phase above = offer(stage, 2 * peak, bystander);
    return new Outcome(
        new Figures(workload.databases, peak, saturated.errors(), below, above),
        wrongBeside
            + Stream.of(
                    warmUp,
                    saturated,
                    below.traffic(),
                    below.bystander(),
                    above.traffic(),
                    above.bystander())
                .mapToLong(Tally.Summary::wrongAnswers)
                .sum());
  }

  private Tally.Summary saturate(Stage stage) {
    Popularity popularity = new Popularity(workload.databases, workload.zipf, 0);
    Tally tally = new Tally(workload.timeout());
    tally.begin();
    stage.workers().forEach(queries, task -> query(stage, task, popularity).thenAccept(tally));
    return tally.summary();
  }

  private CompletableFuture<Sample> query(Stage stage, int task, Popularity popularity) {
    RandomGenerator random = ThreadLocalRandom.current();
    int index;
    do {
      index = popularity.draw(random, 0);
    } while (index % workload.threads != task % workload.threads);
    Database database = stage.population().database(index);
    boolean write = random.nextDouble() < workload.writes;
    Query query = write ? Query.anyWrite(database, random) : Query.anyRead(database, random);
    Sample.Kind kind = write ? Sample.Kind.WRITE : Sample.Kind.WARM_READ;
    long sentNanos = System.nanoTime();
    database.usedNanos = sentNanos;
    return query
        .send(
            stage.workers().edge(index, random.nextDouble() < workload.remote ? index + 1 : index))
        .thenApply(verdict -> new Sample(kind, database.name, sentNanos, verdict));
  }

  private Phase offer(Stage stage, double rate, Crowd bystander) throws InterruptedException {
    terminal.progress("Offering " + Math.round(rate) + " queries a second");
    workload.rate = rate;
    long electionsBefore = elections(stage);
    long startNanos = System.nanoTime();
    Crowd.Run beside = bystander.start();
    Tally tally = new Tally(workload.timeout());
    Waits answered = new Waits();
    Waits refused = new Waits();
    tally.begin();
    Load load =
        new Load(
            stage.workers(),
            workload,
            stage.population(),
            tally.andThen(sample -> time(sample, answered, refused)),
            tally::sentLate);
    Thread.sleep(Duration.ofSeconds(seconds));
    load.stop();
    Tally.Summary traffic = tally.summary();
    double goodput = traffic.queries() * 1e9 / (System.nanoTime() - startNanos);
    Tally.Summary besideTraffic = beside.stop();
    return new Phase(
        rate,
        goodput,
        answered.summary(),
        refused.summary(),
        elections(stage) - electionsBefore,
        traffic,
        besideTraffic);
  }

  private static void time(Sample sample, Waits answered, Waits refused) {
    if (!sample.kind().isQuery()) {
      return;
    }
    if (sample.verdict() instanceof Verdict.Right) {
      answered.add(sample.waitNanos());
    } else if (sample.verdict() instanceof Verdict.Failed failed
        && failed.code().startsWith("429")) {
      refused.add(sample.waitNanos());
    }
  }

  private static long elections(Stage stage) {
    return stage.fleet().total("host", "flotilla_raft_elections_won_total");
  }
}
