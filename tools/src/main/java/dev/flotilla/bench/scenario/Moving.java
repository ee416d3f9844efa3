package dev.flotilla.bench.scenario;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.flotilla.bench.app.Database;
import dev.flotilla.bench.load.Audit;
import dev.flotilla.bench.load.Load;
import dev.flotilla.bench.load.Population;
import dev.flotilla.bench.measure.Sample;
import dev.flotilla.bench.measure.Tally;
import dev.flotilla.bench.measure.Waits;
import dev.flotilla.client.AdminClient;
import dev.flotilla.client.DatabaseClient;
import dev.flotilla.client.Sql;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Moves the most popular database from shard to shard under load. A move's pause is taken to be the
 * longest wait of any of the database's queries, from the move's start until after its end.
 */
@Command(name = "moves", description = "Move a busy database between shards, and time the pause.")
public final class Moving extends Scenario {
  /** With no drift, the first database stays the most popular. */
  private static final int HOTTEST = 0;

  private static final int BALLAST_MIB_PER_WRITE = 4;
  private static final Duration POLL = Duration.ofMillis(20);

  /** It lets every edge find the database again. */
  private static final Duration TAIL = Duration.ofMillis(500);

  /**
   * @param pause for each move, the longest wait of the database's queries
   * @param longestWaitAtRest the same for as long a time after each move, to compare with
   * @param duration from the order until the catalog shows the new shard
   */
  record Figures(
      int megabytes,
      int moves,
      int calledOff,
      Waits.Summary pause,
      Waits.Summary longestWaitAtRest,
      Waits.Summary duration,
      Tally.Summary moved,
      Tally.Summary others,
      Audit.Writes writes,
      List<String> audit) {}

  private record Span(long fromNanos, long untilNanos) {}

  @Option(names = "--moves", description = "How many times to move it.")
  int moves = 20;

  @Option(names = "--megabytes", description = "Random bytes to add to it first.")
  int megabytes;

  @Option(names = "--warm-up", description = "Seconds of the same load before the first move.")
  int warmUpSeconds = 10;

  Moving() {
    workload.databases = 1;
    workload.accounts = 1;
    workload.lifecycles = 0;
    workload.drift = 0;
    workload.writes = 0.5;
  }

  @Override
  Outcome run(Stage stage) throws InterruptedException {
    checkArgument(moves > 0, "--moves must be at least 1");
    List<Integer> shards =
        LocalFleet.dataShards(stage.fleet().status())
            .map(it -> it.required("shard").asInt())
            .toList();
    checkArgument(shards.size() > 1, "it needs two data shards");
    fill(stage);
    Database hottest = stage.population().database(HOTTEST);
    addBallast(stage, hottest);

    Queue<Sample> ofHottest = new ConcurrentLinkedQueue<>();
    Tally moved = new Tally(workload.timeout());
    Tally others = new Tally(workload.timeout());
    Load load =
        new Load(
            stage.workers(),
            workload,
            stage.population(),
            sample -> {
              if (sample.database().equals(hottest.name)) {
                ofHottest.add(sample);
                moved.accept(sample);
              } else {
                others.accept(sample);
              }
            },
            moved::sentLate);
    Thread.sleep(Duration.ofSeconds(warmUpSeconds));
    moved.begin();
    others.begin();

    List<Span> moving = new ArrayList<>();
    List<Span> resting = new ArrayList<>();
    Waits durations = new Waits();
    int calledOff = 0;
    for (int i = 0; i < moves; i++) {
      long startNanos = System.nanoTime();
      calledOff += moveOn(stage, hottest, shards) ? 0 : 1;
      durations.add(System.nanoTime() - startNanos);
      Thread.sleep(TAIL);
      long endNanos = System.nanoTime();
      Thread.sleep(Duration.ofNanos(endNanos - startNanos));
      moving.add(new Span(startNanos, endNanos));
      resting.add(new Span(endNanos, System.nanoTime()));
    }
    load.stop();

    Tally audit = new Tally(workload.timeout());
    Audit.Writes writes =
        new Audit(stage.workers(), stage.population(), audit).run(Audit.USAGE_LAG);
    return new Outcome(
        new Figures(
            megabytes,
            moves,
            calledOff,
            longestWaits(ofHottest, moving),
            longestWaits(ofHottest, resting),
            durations.summary(),
            moved.summary(),
            others.summary(),
            writes,
            audit.summary().wrongExamples()),
        Stream.of(audit, moved, others).mapToLong(tally -> tally.summary().wrongAnswers()).sum());
  }

  private void addBallast(Stage stage, Database database) {
    DatabaseClient client = stage.population().client(HOTTEST);
    for (int added = 0; added < megabytes; added += BALLAST_MIB_PER_WRITE) {
      long bytes = (long) Math.min(BALLAST_MIB_PER_WRITE, megabytes - added) << 20;
      List<Sql> write =
          List.of(
              Sql.of("CREATE TABLE IF NOT EXISTS ballast(bytes)"),
              Sql.of("INSERT INTO ballast VALUES (randomblob(?))", bytes));
      DatabaseClient once = client.withKey("ballast-" + added);
      var answer = stage.workers().insist(HOTTEST, () -> once.transaction(write)).join().value();
      checkState(answer.failure().isEmpty(), "cannot fill the database: %s", answer.failure());
      database.account.setUpWrites().increment();
    }
  }

  /** Moves it to the next shard, which is usually another site's. False if that is called off. */
  private static boolean moveOn(Stage stage, Database database, List<Integer> shards)
      throws InterruptedException {
    Population population = stage.population();
    AdminClient admin = population.home(HOTTEST).admin(stage.cluster().adminToken());
    String org = database.account.slug();
    AdminClient.Move move =
        stage.workers().insist(HOTTEST, () -> admin.watchMove(org, database.name)).join().value();
    int target = shards.get((shards.indexOf(move.shard()) + 1) % shards.size());
    move =
        stage
            .workers()
            .insist(HOTTEST, () -> admin.move(org, database.name, target))
            .join()
            .value();
    while (move.movingTo() != null) {
      Thread.sleep(POLL);
      move =
          stage.workers().insist(HOTTEST, () -> admin.watchMove(org, database.name)).join().value();
    }
    return move.shard() == target;
  }

  private static Waits.Summary longestWaits(Queue<Sample> samples, List<Span> spans) {
    Waits longest = new Waits();
    for (Span span : spans) {
      samples.stream()
          .filter(
              it -> it.dueNanos() - span.fromNanos() >= 0 && it.dueNanos() - span.untilNanos() < 0)
          .mapToLong(Sample::waitNanos)
          .max()
          .ifPresent(longest::add);
    }
    return longest.summary();
  }
}
