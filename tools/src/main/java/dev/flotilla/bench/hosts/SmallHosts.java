package dev.flotilla.bench.hosts;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.flotilla.bench.load.Audit;
import dev.flotilla.bench.load.Doors;
import dev.flotilla.bench.load.Population;
import dev.flotilla.bench.load.Workers;
import dev.flotilla.bench.load.Workload;
import dev.flotilla.bench.measure.Tally;
import dev.flotilla.bench.scenario.LocalFleet;
import dev.flotilla.client.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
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
      "Start three sites on cores of their own, fill them, and measure a realistic load.",
      "The hosts take the caller's first cores. Control and the generator share the rest."
    },
    showDefaultValues = true,
    sortOptions = false)
public final class SmallHosts implements Callable<Integer> {
  private static final int LARGE_WRITES_AT_ONCE = 12;

  @Parameters(
      index = "0",
      paramLabel = "LOAD",
      description = "usual, wide, full, sized, leader or region.")
  String load = "";

  @Parameters(
      index = "1..*",
      paramLabel = "STEP",
      converter = Step.Parser.class,
      description = {
        "What to measure, in order. Each takes :SECONDS, and lasts a minute without.",
        "RATE: that many queries a second, with the load's share of lifecycles.",
        "peak: find the highest rate with 99.99%% answered within a second.",
        "N%%: that share of the peak. lifecycles: 200 a second, and no query.",
        "flood=RATE: the hot database gets that, beside the others' last rate.",
        "memory: at the last rate, print each host's memory after each minute.",
        "The faults come at the last rate. crash: kill and start every node.",
        "kill, pause: one host is away for so long. return: it is back for so long.",
        "slow: it keeps a third of its CPU. upgrade: restart each host in turn."
      })
  List<Step> steps = List.of();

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
      names = "--cores",
      split = ",",
      paramLabel = "N",
      description = "The cores of a host at each site, such as 8,4,4, and not the load's own.")
  @Nullable List<Integer> cores;

  @Option(names = "--homes", description = "The sites that have databases, and not the load's own.")
  @Nullable Integer homes;

  @Option(
      names = "--threads",
      description =
          "The generator's threads for each part of the load, which a flood needs more of.")
  @Nullable Integer threads;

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
    List<Workload> workloads = shape.workloads(requireNonNullElse(databases, shape.databases));
    int homeSites = requireNonNullElse(homes, shape.homes());
    checkArgument(homeSites >= 1 && homeSites <= LoadShape.SITES, "--homes must be 1, 2 or 3");
    List<Path> files = MoreFiles.listFiles(Files.createDirectories(dir));
    boolean filled = files.contains(KeptDatabases.file(dir, workloads.getLast()));
    checkArgument(filled || files.isEmpty(), "%s is not empty, and holds no filled cluster", dir);
    PinnedCluster pinned = new PinnedCluster(program(), dir, Cores.ofCaller(hostSizes(shape)));
    Thread cleanUp = new Thread(() -> delete(pinned));
    if (!(filled && keep)) {
      Runtime.getRuntime().addShutdownHook(cleanUp);
    }
    ClusterFile cluster =
        filled && !restart
            ? pinned.recordPids(ClusterFile.read(dir))
            : pinned.start(port, LoadShape.SITES, shape.siteDelayMillis());
    pinned.standAside();
    List<ClusterFile.Edge> homeEdges = cluster.edges().subList(0, homeSites * hostsPerSite);
    int usualThreads = Math.max(1, pinned.cores().generatorThreads() / workloads.size());
    try (Closer closer = Closer.create()) {
      List<Traffic> parts = new ArrayList<>();
      for (Workload workload : workloads) {
        Workers workers =
            new Workers(
                cluster.edges(), requireNonNullElse(threads, usualThreads), workload.timeout());
        closer.register(workers::close);
        Workers atHome = workers.only(homeEdges::contains);
        Population population =
            filled
                ? KeptDatabases.read(dir, shape, atHome, workload)
                : fill(shape, cluster, atHome, workload);
        parts.add(new Traffic(workers, workload, population));
      }
      if (keep) {
        Runtime.getRuntime().removeShutdownHook(cleanUp);
      }
      Doors doors = Doors.among(cluster.edges(), homeEdges.size(), workloads.getFirst().remote);
      return measure(cluster, pinned.cores(), parts, doors, filled);
    }
  }

  private Path program() {
    return servers == null
        ? Path.of(System.getProperty("flotilla.command", "flotilla"))
        : servers.resolve("bin/flotilla");
  }

  private List<Integer> hostSizes(LoadShape shape) {
    List<Integer> bySite = requireNonNullElse(cores, shape.cores);
    checkArgument(
        bySite.size() == LoadShape.SITES && Collections.min(bySite) > 0,
        "--cores takes three numbers, each at least 1");
    return bySite.stream()
        .flatMap(size -> Collections.nCopies(hostsPerSite, size).stream())
        .toList();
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
    KeptDatabases.write(KeptDatabases.file(dir, workload), shape, population);
    System.out.printf(
        "Filled %s databases in %s s%n",
        workload.databases, (System.nanoTime() - startNanos) / 1_000_000_000);
    return population;
  }

  private int measure(
      ClusterFile cluster, Cores pinned, List<Traffic> parts, Doors doors, boolean usedBefore)
      throws IOException, InterruptedException {
    Tally all = new Tally(parts.getFirst().workload().timeout());
    List<Audit> audits =
        parts.stream().map(part -> new Audit(part.workers(), part.population(), all)).toList();
    Map<String, Long> countedBefore = new HashMap<>();
    if (usedBefore) {
      audits.forEach(audit -> countedBefore.putAll(audit.counted()));
    }
    SlowQueries slow = new SlowQueries();
    try (LocalFleet fleet = new LocalFleet(cluster)) {
      Driver driver = new Driver(parts, doors, fleet, slowFile == null ? all : all.andThen(slow));
      Outages outages = new Outages(driver, cluster, fleet, pinned.hosts().getFirst());
      StepRunner runner = new StepRunner(driver, outages, System.out);
      Step own = new Step(Step.Kind.RATE, (int) driver.ownRate(), Step.MINUTE);
      for (Step step : steps.isEmpty() ? List.of(own, own) : steps) {
        runner.take(step);
      }
    }
    if (slowFile != null) {
      slow.write(slowFile);
    }
    audits.stream()
        .flatMap(audit -> audit.charges(countedBefore, Audit.USAGE_LAG).stream())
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
