package dev.flotilla.bench;

import static com.google.common.base.Preconditions.checkArgument;

import dev.flotilla.bench.hosts.SmallHosts;
import dev.flotilla.bench.load.Audit;
import dev.flotilla.bench.load.Load;
import dev.flotilla.bench.load.Population;
import dev.flotilla.bench.load.Terminal;
import dev.flotilla.bench.load.Workers;
import dev.flotilla.bench.load.Workload;
import dev.flotilla.bench.measure.Monitor;
import dev.flotilla.bench.measure.Tally;
import dev.flotilla.bench.measure.ThisProcess;
import dev.flotilla.bench.scenario.BigTenant;
import dev.flotilla.bench.scenario.ColdCaches;
import dev.flotilla.bench.scenario.Failover;
import dev.flotilla.bench.scenario.MassRestart;
import dev.flotilla.bench.scenario.Moving;
import dev.flotilla.bench.scenario.Neighbours;
import dev.flotilla.bench.scenario.Overload;
import dev.flotilla.bench.scenario.RollingRestart;
import dev.flotilla.bench.scenario.Turnover;
import dev.flotilla.bench.scenario.Wakes;
import dev.flotilla.bench.site.Fill;
import dev.flotilla.bench.site.Merge;
import dev.flotilla.bench.site.SiteLoad;
import dev.flotilla.bench.space.Branching;
import dev.flotilla.bench.space.Churn;
import dev.flotilla.client.ClusterFile;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code flotilla bench}. It exits with 1 if any answer was wrong. */
@Command(
    name = "bench",
    description = "Put a running cluster under load, check every answer, and report the waits.",
    showDefaultValues = true,
    sortOptions = false,
    subcommands = {
      SmallHosts.class,
      ColdCaches.class,
      MassRestart.class,
      BigTenant.class,
      Failover.class,
      RollingRestart.class,
      Moving.class,
      Neighbours.class,
      Overload.class,
      Wakes.class,
      Churn.class,
      Branching.class,
      Turnover.class,
      Fill.class,
      SiteLoad.class,
      Merge.class
    })
public final class BenchCommand implements Callable<Integer> {
  @Mixin Terminal terminal = new Terminal();

  @Option(names = "--seconds", description = "How long to measure.")
  int seconds = 30;

  @Option(names = "--warm-up", description = "Seconds of the same load before measuring.")
  int warmUpSeconds = 10;

  @Mixin Workload workload = new Workload();

  @Option(names = "--keep", description = "Leave the databases in place afterward.")
  boolean keep;

  @Option(names = "--json", description = "Print the report as JSON.")
  boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    workload.validate();
    checkArgument(seconds > 0, "--seconds must be at least 1");
    checkArgument(warmUpSeconds >= 0, "--warm-up must not be negative");
    ClusterFile cluster = terminal.cluster();
    try (Workers workers = new Workers(cluster.edges(), workload.threads, workload.timeout())) {
      terminal.progress("Creating " + workload.databases + " databases");
      long startNanos = System.nanoTime();
      Population population = new Population(workers, workload, cluster.adminToken());
      population.fill();
      Report report = measure(cluster, workers, population, secondsSince(startNanos));
      print(report);
      if (report.traffic().wrongAnswers() > 0) {
        terminal.progress("The databases are left in place, as evidence");
        return 1;
      }
      if (!keep) {
        terminal.progress("Deleting the databases");
        population.clear();
      }
      return 0;
    }
  }

  private Report measure(
      ClusterFile cluster, Workers workers, Population population, double setUpSeconds)
      throws InterruptedException {
    Tally tally = new Tally(workload.timeout());
    terminal.progress(
        "Warming up for " + warmUpSeconds + " s, then measuring for " + seconds + " s");
    Load load = new Load(workers, workload, population, tally, tally::sentLate);
    Thread.sleep(Duration.ofSeconds(warmUpSeconds));
    try (Monitor monitor = new Monitor(cluster.nodes())) {
      long startNanos = System.nanoTime();
      Duration startCpu = ThisProcess.cpu();
      tally.begin();
      Thread.sleep(Duration.ofSeconds(seconds));
      load.stop();
      // It includes the last answers, so that a backlog lowers the rate.
      double elapsed = secondsSince(startNanos);
      Duration ownCpu = ThisProcess.cpu().minus(startCpu);
      List<Monitor.Cost> nodes = monitor.finish();

      terminal.progress("Reading the writes back, and comparing them with usage");
      Audit.Writes writes = new Audit(workers, population, tally).run(Audit.USAGE_LAG);
      Tally.Summary traffic = tally.summary();
      double queries = Math.max(1, traffic.queries());
      return new Report(
          workload.databases,
          setUpSeconds,
          elapsed,
          traffic.queries() / elapsed,
          nodes.stream().mapToDouble(Monitor.Cost::cpuSeconds).sum() * 1e6 / queries,
          ownCpu.toNanos() / 1e3 / queries,
          nodes.stream().mapToLong(Monitor.Cost::woken).sum(),
          traffic,
          writes,
          nodes);
    }
  }

  private void print(Report report) throws IOException {
    if (json) {
      terminal.printJson(report);
    } else {
      report.print(terminal.out());
    }
  }

  private static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }
}
