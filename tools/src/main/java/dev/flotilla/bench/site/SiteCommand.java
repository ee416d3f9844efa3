package dev.flotilla.bench.site;

import static com.google.common.base.Preconditions.checkArgument;

import dev.flotilla.bench.load.Terminal;
import dev.flotilla.bench.load.Workers;
import dev.flotilla.bench.load.Workload;
import dev.flotilla.bench.measure.ThisProcess;
import dev.flotilla.client.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * One of the processes, one for each site, that together put a fleet under load. They never talk to
 * each other. Each is given the whole fleet's numbers, and does its site's share, which is the
 * site's share of the edges.
 */
@Command(showDefaultValues = true, sortOptions = false)
abstract class SiteCommand implements Callable<Integer> {
  /** What a site's process works with. */
  record Site(ClusterFile cluster, double share, Workers workers, Mix mix, Inventory inventory) {}

  @Mixin Terminal terminal = new Terminal();

  @Option(names = "--site", required = true, description = "The site that it runs beside.")
  String name = "";

  @Option(
      names = "--inventory",
      required = true,
      description = "The file that lists the site's databases, with their tokens.")
  Path inventoryFile = Path.of("");

  @Mixin Workload workload = new Workload();

  SiteCommand() {
    workload.ownSchemas = 0.5;
    workload.empty = 100;
  }

  /** Gives the exit code. */
  abstract int run(Site site) throws IOException, InterruptedException, SQLException;

  @Override
  public final Integer call() throws IOException, InterruptedException, SQLException {
    workload.validate();
    ClusterFile cluster = terminal.cluster();
    long edges = cluster.edges().stream().filter(this::isOwn).count();
    checkArgument(edges > 0, "the fleet has no edge in a site named %s", name);
    checkArgument(
        edges < cluster.edges().size() || workload.remote == 0,
        "the fleet has edges in only one site, so --remote must be 0");
    var connections =
        new ConnectionBudget(
            cluster.edges(), name, workload.threads, ThisProcess.descriptorLimit());
    try (Inventory inventory = new Inventory(inventoryFile);
        Workers workers =
            new Workers(cluster.edges(), workload.threads, connections, workload.timeout())) {
      Mix mix = new Mix(workers.only(this::isOwn), workload, name, cluster.adminToken());
      double share = (double) edges / cluster.edges().size();
      return run(new Site(cluster, share, workers, mix, inventory));
    }
  }

  final boolean isOwn(ClusterFile.Edge edge) {
    return edge.site().equals(name);
  }

  /** Picks the share {@code --remote} of a list, evenly spaced. They live at other sites. */
  final boolean livesAway(int index) {
    return awayAmong(index + 1) > awayAmong(index);
  }

  final int awayAmong(int count) {
    return (int) (count * workload.remote);
  }
}
