package dev.flotilla.bench.scenario;

import dev.flotilla.bench.load.Population;
import dev.flotilla.bench.load.Terminal;
import dev.flotilla.bench.load.Workers;
import dev.flotilla.bench.load.Workload;
import dev.flotilla.client.ClusterFile;
import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/**
 * An experiment that kills the nodes of a cluster on this machine, and starts them again. It prints
 * its figures as JSON, exits with 1 if any answer was wrong, and leaves its databases in place.
 */
@Command(showDefaultValues = true, sortOptions = false)
abstract class Scenario implements Callable<Integer> {
  /** What a scenario works on. The population has its accounts, and no database yet. */
  record Stage(ClusterFile cluster, LocalFleet fleet, Workers workers, Population population) {}

  /** What it found. */
  record Outcome(Record figures, long wrongAnswers) {}

  @Mixin Terminal terminal = new Terminal();
  @Mixin Workload workload = new Workload();

  abstract Outcome run(Stage stage) throws IOException, InterruptedException, SQLException;

  @Override
  public final Integer call() throws IOException, InterruptedException, SQLException {
    workload.validate();
    ClusterFile cluster = terminal.cluster();
    cluster.nodes().forEach(LocalFleet::process);
    try (LocalFleet fleet = new LocalFleet(cluster);
        Workers workers = new Workers(cluster.edges(), workload.threads, workload.timeout())) {
      fleet.awaitHealth();
      Population population = new Population(workers, workload, cluster.adminToken());
      Outcome outcome = run(new Stage(cluster, fleet, workers, population));
      terminal.printJson(outcome.figures());
      return outcome.wrongAnswers() == 0 ? 0 : 1;
    }
  }

  final void fill(Stage stage) {
    terminal.progress("Creating " + workload.databases + " databases");
    stage.population().fill();
  }
}
