package dev.flotilla.sim.fleet;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.sim.Logs;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Traffic.Load;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind {@code bin/simulate census}. */
@Command(
    name = "census",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Counts the work of the busiest node of each kind in a large fleet.")
public final class Census implements Runnable {
  private static final Duration IDLE = Duration.ofSeconds(10);
  private static final int METHODS_SHOWN = 5;

  @Option(names = "--regions")
  private int regions = 8;

  @Option(names = "--sites", description = "In each region.")
  private int sites = 5;

  @Option(names = "--nodes", description = "In each site.")
  private int nodes = 3;

  @Option(names = "--accounts")
  private int accounts = 100;

  @Option(names = "--databases", description = "Those that are written.")
  private int databases = 4_000;

  @Option(names = "--creates", description = "In a second, with as many deletes.")
  private int creates = 6_000;

  @Option(names = "--writes", description = "In a second.")
  private int writes = 50_000;

  @Option(names = "--seconds", description = "Of load, after one that is not counted.")
  private int seconds = 2;

  @Override
  public void run() {
    Logs.hide();
    try (Fleet fleet = new Globe(regions, sites, nodes).boot(1)) {
      World world = fleet.world();
      System.out.printf(
          "%d nodes were ready after %.0f s%n", world.machines().size(), world.nanos() / 1e9);
      Demand demand = new Demand(fleet, accounts, databases);
      world.runFor(IDLE);
      print("Idle", new Traffic(world, IDLE), fleet);

      demand.start(creates, writes);
      world.runFor(Duration.ofSeconds(1));
      print("Under load", new Traffic(world, Duration.ofSeconds(seconds)), fleet);
      demand.stop();
      world.runFor(Duration.ofSeconds(3));
      System.out.printf(
          "%nA create took %d ms at p50 and %d ms at p99. Usage lagged by %.0f ms at most."
              + " Failures: %s%n",
          demand.createMillis.getValueAtPercentile(50),
          demand.createMillis.getValueAtPercentile(99),
          longestUsageLagMillis(world),
          demand.failures);
    }
  }

  /** The nodes of each kind. A node counts as the first of these that it is. */
  public static Map<String, List<String>> kinds(Fleet fleet) {
    Map<String, NodeStatus> reports = fleet.reports();
    return reports.keySet().stream()
        .collect(
            groupingBy(node -> kindOf(fleet, node, reports.get(node)), TreeMap::new, toList()));
  }

  public static double longestUsageLagMillis(World world) {
    return world.machines().stream()
        .flatMap(
            machine -> machine.context().metrics().find("flotilla.usage.lag").timers().stream())
        .mapToDouble(timer -> timer.max(MILLISECONDS))
        .max()
        .orElse(0);
  }

  private static String kindOf(Fleet fleet, String node, NodeStatus status) {
    if (fleet.world().machine(node).node().has(Role.CONTROL)) {
      return status.hasSequencerEpoch() ? "sequencer" : "standby";
    }
    if (status.getReplicasList().stream()
        .anyMatch(it -> Shards.isLedger(it.getShard()) && it.getRole().equals("leader"))) {
      return "ledger";
    }
    return fleet.world().machine(node).node().has(Role.ROUTING) ? "routing" : "host";
  }

  private static void print(String title, Traffic traffic, Fleet fleet) {
    System.out.printf(
        "%n%-11s %9s %9s %9s %9s %12s  %s%n",
        title, "packets/s", "msgs/s", "KB/s", "tasks/s", "connections", "most messages");
    kinds(fleet)
        .forEach((kind, members) -> {
          Load load = traffic.busiest(members, it -> it.packets);
          System.out.printf(
              "%-11s %,9.0f %,9.0f %,9.0f %,9.0f %,12d  %s%n",
              kind,
              load.packets,
              load.messages,
              load.bytes / 1e3,
              load.tasks,
              load.connections,
              commonestMethods(load));
        });
  }

  private static String commonestMethods(Load load) {
    return load.messagesByMethod.entrySet().stream()
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(METHODS_SHOWN)
        .map(method -> "%s %.0f".formatted(method.getKey(), method.getValue()))
        .collect(joining(", "));
  }
}
