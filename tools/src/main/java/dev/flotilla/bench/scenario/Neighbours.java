package dev.flotilla.bench.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import dev.flotilla.bench.load.Lanes;
import dev.flotilla.bench.load.Population;
import dev.flotilla.bench.load.Workers;
import dev.flotilla.bench.measure.Tally;
import dev.flotilla.client.DatabaseClient;
import dev.flotilla.client.Sql;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shows what one badly behaved account does to the waits of the others. */
@Command(
    name = "neighbours",
    description = "Time bystanders beside runaway scans, held transactions and a viral database.")
public final class Neighbours extends Scenario {
  /** It keeps a core busy for a second or so, and is then sent again. */
  private static final Sql SCAN =
      Sql.of(
          "WITH n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 1e7) SELECT sum(i) FROM"
              + " n");

  private static final List<Sql> TAKE_LOCK = List.of(Sql.of("BEGIN IMMEDIATE"));
  private static final long HOLD_MILLIS = 2_000;

  /**
   * @param bystanders their traffic in each phase
   * @param viral the viral database's own traffic
   */
  record Figures(Map<String, Tally.Summary> bystanders, Tally.Summary viral) {}

  @Option(names = "--seconds", description = "How long each phase lasts.")
  int seconds = 20;

  @Option(names = "--scans", description = "Databases that run one long query after another.")
  int scans = 12;

  @Option(
      names = "--held",
      description = "Databases with a write transaction open and another queued.")
  int held = 300;

  @Option(names = "--viral-rate", description = "Queries a second to the viral database.")
  double viralRate = 10_000;

  Neighbours() {
    workload.lifecycles = 0;
  }

  @Override
  Outcome run(Stage stage) throws InterruptedException {
    checkArgument(
        seconds > 0 && scans > 0 && held > 0 && viralRate > 0,
        "--seconds, --scans, --held and --viral-rate must be above 0");
    fill(stage);
    // With a thread and connections of its own, the noise cannot delay the bystanders here.
    try (Workers own = new Workers(stage.cluster().edges(), 1, workload.timeout())) {
      return measure(stage, own);
    }
  }

  private Outcome measure(Stage stage, Workers own) throws InterruptedException {
    Crowd bystanders = Crowd.of(stage, workload);
    Population noisy = Crowd.create(stage, own, Math.max(scans, held), 1).population();
    Crowd viral = Crowd.create(stage, own, 1, viralRate);
    Map<String, Tally.Summary> phases = new LinkedHashMap<>();

    terminal.progress("Measuring five phases of " + seconds + " s");
    phases.put("warming_up", bystanders.runFor(seconds));
    phases.put("alone", bystanders.runFor(seconds));
    phases.put("beside_scans", beside(bystanders, scans, i -> noisy.client(i).execute(SCAN)));
    phases.put(
        "beside_held_transactions",
        beside(bystanders, 2 * held, i -> hold(own, i, noisy.client(i % held))));
    Crowd.Run viralRun = viral.start();
    phases.put("beside_viral_database", bystanders.runFor(seconds));
    Tally.Summary viralTraffic = viralRun.stop();

    long wrong = phases.values().stream().mapToLong(Tally.Summary::wrongAnswers).sum();
    return new Outcome(new Figures(phases, viralTraffic), wrong + viralTraffic.wrongAnswers());
  }

  private static CompletableFuture<?> hold(Workers workers, int task, DatabaseClient client) {
    return client.stream(null, TAKE_LOCK, /* close= */ false)
        .thenCompose(begun ->
            workers
                .pause(task, HOLD_MILLIS)
                .thenCompose(_ ->
                    client.stream(
                        begun.ok() ? begun.value().baton() : null, List.of(), /* close= */ true)));
  }

  /** Measures the bystanders while each of some nuisances repeats itself. */
  private Tally.Summary beside(
      Crowd bystanders, int nuisances, IntFunction<CompletableFuture<?>> nuisance)
      throws InterruptedException {
    AtomicBoolean stopping = new AtomicBoolean();
    CompletableFuture<Void> running =
        Lanes.start(
            nuisances,
            lane -> {
              while (!stopping.get()) {
                nuisance.apply(lane).join();
              }
            });
    Tally.Summary traffic = bystanders.runFor(seconds);
    stopping.set(true);
    Lanes.await(running);
    return traffic;
  }
}
