package dev.flotilla.bench.scenario;

import dev.flotilla.bench.load.Load;
import dev.flotilla.bench.load.Population;
import dev.flotilla.bench.load.Workers;
import dev.flotilla.bench.load.Workload;
import dev.flotilla.bench.measure.Tally;
import java.time.Duration;

/** Databases in accounts of their own, whose load can be started and measured again and again. */
record Crowd(Workers workers, Workload workload, Population population) {
  /** A load that is running. */
  record Run(Load load, Tally tally) {
    Tally.Summary stop() {
      load.stop();
      return tally.summary();
    }
  }

  /** Creates one account with this many databases, which get the usual mix of queries. */
  static Crowd create(Scenario.Stage stage, Workers workers, int databases, double rate) {
    Workload workload = new Workload();
    workload.accounts = 1;
    workload.databases = databases;
    workload.rate = rate;
    workload.lifecycles = 0;
    Population population = new Population(workers, workload, stage.cluster().adminToken());
    population.fill();
    return new Crowd(workers, workload, population);
  }

  static Crowd of(Scenario.Stage stage, Workload workload) {
    return new Crowd(stage.workers(), workload, stage.population());
  }

  Run start() {
    Tally tally = new Tally(workload.timeout());
    tally.begin();
    return new Run(new Load(workers, workload, population, tally, tally::sentLate), tally);
  }

  Tally.Summary runFor(int seconds) throws InterruptedException {
    Run run = start();
    Thread.sleep(Duration.ofSeconds(seconds));
    return run.stop();
  }
}
