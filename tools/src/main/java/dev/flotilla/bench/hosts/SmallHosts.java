package dev.flotilla.bench.hosts;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.flotilla.bench.load.Audit;
import dev.flotilla.bench.load.Population;
import dev.flotilla.bench.load.Workers;
import dev.flotilla.bench.load.Workload;
import dev.flotilla.bench.measure.Tally;
import dev.flotilla.bench.scenario.LocalFleet;
import dev.flotilla.client.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code flotilla bench small-hosts}. It exits with 1 if any answer was wrong. */
@Command(
    name = "small-hosts",
    description = {
      "Start three hosts of one core each, fill them, and measure a realistic load.",
      "The hosts take the caller's first cores. Control and the generator share the rest."
    },
    showDefaultValues = true,
    sortOptions = false)
public final class SmallHosts implements Callable<Integer> {
  private static final int SITES = 3;
  private static final int LARGE_WRITES_AT_ONCE = 12;

  @Parameters(index = "0", paramLabel = "LOAD", description = "usual, wide or full.")
  String load = "";

  @Parameters(
      index = "1..*",
      paramLabel = "STEP",
      converter = Step.Parser.class,
      description = {
        "What to measure, in order. Each takes :SECONDS, and lasts a minute without.",
        "RATE: that many queries a second, and a lifecycle for every 83.",
        "peak: find the highest rate with 99.99%% answered within a second.",
        "N%%: that share of the peak. lifecycles: 200 a second, and no query.",
        "memory: at the last rate, print each host's memory after each minute.",
        "crash: at the last rate, kill and start every node. kill: kill one host.",
        "return: at the last rate, start a host that was killed."
      })
  List<Step> steps = List.of(Step.CUSTOMER, Step.CUSTOMER);

  @Option(
      names = "--dir",
      required = true,
      description = "The cluster's folder: empty, or kept by an earlier run.")
  Path dir = Path.of("");

  @Option(names = "--port", description = "The first of its ports.")
  int port = 7001;

  @Option(names = "--hosts-per-site", description = "Hosts in each of the three sites.")
  int hostsPerSite = 1;

  @Option(
      names = "--servers",
      paramLabel = "CHECKOUT",
      description = "Run the nodes of another checkout or release.")
  @Nullable Path servers;

  @Option(names = "--databases", description = "Another number of databases than the load's own.")
  @Nullable Integer databases;

  @Option(
      names = "--keep",
      description = "Leave the cluster running and filled, for later runs. Else it is deleted.")
  boolean keep;

  @Option(
      names = "--restart",
      description = "Start a kept cluster anew, with today's program and FLOTILLA_JAVA_OPTS.")
  boolean restart;

  @Option(
      names = "--slow",
      paramLabel = "FILE",
      description = "List each query that took over 5 ms: when it was due, and its wait.")
  @Nullable Path slowFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LoadShape shape = LoadShape.valueOf(load.toUpperCase(Locale.ROOT));
    List<Path> files = MoreFiles.listFiles(Files.createDirectories(dir));
    boolean filled = files.contains(dir.resolve(KeptDatabases.NAME));
    checkArgument(filled || files.isEmpty(), "%s is not empty, and holds no filled cluster", dir);
    Path program =
        servers == null
            ? Path.of(System.getProperty("flotilla.command", "flotilla"))
            : servers.resolve("bin/flotilla");
    PinnedCluster pinned = new PinnedCluster(program, dir, Cores.ofCaller(SITES * hostsPerSite));
    Thread cleanUp = new Thread(() -> delete(pinned));
    Runtime.getRuntime().addShutdownHook(cleanUp);
    if (filled && keep) {
      Runtime.getRuntime().removeShutdownHook(cleanUp);
    }
    ClusterFile cluster =
        filled && !restart ? pinned.recordPids(ClusterFile.read(dir)) : pinned.start(port, SITES);
    pinned.standAside();
    Workload workload = shape.workload(requireNonNullElse(databases, shape.databases));
    int threads = Math.clamp(pinned.cores().rest().size() - 1, 1, 4);
    try (Workers workers = new Workers(cluster.edges(), threads, workload.timeout())) {
      Population population =
          filled
              ? KeptDatabases.read(dir, shape, workers, workload)
              : fill(shape, cluster, workers, workload);
      if (keep) {
        Runtime.getRuntime().removeShutdownHook(cleanUp);
      }
      return measure(cluster, workers, workload, population, filled);
    }
  }

  private Population fill(LoadShape shape, ClusterFile cluster, Workers workers, Workload workload)
      throws IOException {
    long startNanos = System.nanoTime();
    Population population = new Population(workers, workload, cluster.adminToken());
    population.fill();
    workers.forEach(
        workload.databases,
        LARGE_WRITES_AT_ONCE,
        index -> population.grow(index, shape.blocks(index)));
    KeptDatabases.write(dir, shape, population);
    System.out.printf(
        "Filled %s databases in %s s%n",
        workload.databases, (System.nanoTime() - startNanos) / 1_000_000_000);
    return population;
  }

  private int measure(
      ClusterFile cluster,
      Workers workers,
      Workload workload,
      Population population,
      boolean usedBefore)
      throws IOException, InterruptedException {
    Tally all = new Tally(workload.timeout());
    Audit audit = new Audit(workers, population, all);
    Map<String, Long> countedBefore = usedBefore ? audit.counted() : Map.of();
    SlowQueries slow = new SlowQueries();
    try (LocalFleet fleet = new LocalFleet(cluster)) {
      Driver driver =
          new Driver(
              workers, workload, population, fleet, slowFile == null ? all : all.andThen(slow));
      StepRunner runner =
          new StepRunner(driver, new Outages(driver, cluster, fleet, population), System.out);
      for (Step step : steps) {
        runner.take(step);
      }
    }
    if (slowFile != null) {
      slow.write(slowFile);
    }
    audit.charges(countedBefore, Audit.USAGE_LAG).stream()
        .filter(charge -> !charge.addsUp())
        .forEach(charge -> all.wrong(charge.toString()));
    Tally.Summary verdicts = all.summary();
    System.out.println("Wrong answers: " + verdicts.wrongAnswers());
    verdicts.wrongExamples().forEach(System.out::println);
    return verdicts.wrongAnswers() == 0 ? 0 : 1;
  }

  private static void delete(PinnedCluster pinned) {
    try {
      pinned.stop();
      MoreFiles.deleteRecursively(pinned.dir(), RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException | InterruptedException e) {
      System.err.println("cannot delete the cluster in " + pinned.dir() + ": " + e);
    }
  }
}
