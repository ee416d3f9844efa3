package dev.flotilla.cli.fleet;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.restore.FleetRestore;
import dev.flotilla.cli.terminal.Wording;
import dev.flotilla.fleet.Topology;
import dev.flotilla.node.FleetFile;
import dev.flotilla.node.NodeEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "fleet",
    description = "Prepare, change or upgrade a fleet that runs on separate machines.",
    subcommands = {UpgradeCommand.class, ChartCommand.class},
    footerHeading = Wording.EXAMPLES,
    footer = {
      "  flotilla fleet init topology.json --dir production",
      "  flotilla fleet apply topology.json --dir production",
      "  flotilla fleet upgrade --dir production"
    })
public final class FleetCommand {
  @Command(
      name = "init",
      description = {
        "Turn a topology file into a folder for each node, with secrets and certificates.",
        "Run again, it keeps the secrets, takes changed settings and renews the certificates."
      })
  void init(
      @Parameters(paramLabel = "TOPOLOGY", description = "A JSON file of nodes and settings.")
          Path topology,
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "DIR",
              description = "Where to write. Keep it safe: it holds every secret.")
          Path dir)
      throws IOException {
    AdminPod.refuse();
    FleetFolder folder = new FleetFolder(dir);
    FleetFile earlier = folder.read();
    FleetFile fleet = FleetFolder.revise(earlier, topology);
    checkArgument(
        earlier == null || haveSameNodes(earlier, fleet),
        "`fleet init` cannot change the nodes of the fleet in %s; use `fleet apply` while it runs",
        dir);
    checkArgument(earlier != null || leavers(fleet).isEmpty(), "a new fleet has no node to drain");
    folder.write(fleet);
    announce(fleet, dir);
  }

  @Command(
      name = "restore",
      description = {
        "Like init, for a new fleet that goes on from the backup of a lost one.",
        "The topology needs the same nodes, at any addresses, and an empty central store."
      })
  void restore(
      @Parameters(paramLabel = "TOPOLOGY", description = "A JSON file of nodes and settings.")
          Path topology,
      @Option(
              names = "--from",
              required = true,
              paramLabel = "OLD",
              description = "The lost fleet's folder, with its fleet.json.")
          Path from,
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "DIR",
              description = "A new folder, for the new fleet.")
          Path dir,
      @Option(names = "--accept-older", description = FleetRestore.ACCEPT_OLDER)
          boolean acceptOlder)
      throws IOException {
    AdminPod.refuse();
    announce(new FleetFolder(dir).restore(topology, from, acceptOlder), dir);
    System.out.printf(
        "And then: SSL_CERT_FILE=%s/ca.crt flotilla shard restore --accept-data-loss --dir %1$s%n",
        dir);
  }

  private static void announce(FleetFile fleet, Path dir) {
    System.out.printf(
        """
        Prepared %s nodes. Copy each %s/nodes/NAME to %s/NAME on its machine, and run there:

          %s

        Then, from here: SSL_CERT_FILE=%2$s/ca.crt flotilla status --dir %2$s
        """,
        fleet.nodes().size(),
        dir,
        FleetFolder.CONFIG_DIR,
        String.join(" ", FleetFolder.command("NAME")));
  }

  @Command(
      name = "apply",
      description = {
        "Make a running fleet match its edited topology file, and write the nodes' folders.",
        "A new node is added, and one with \"drain\": true hands its work to the others.",
        "Delete a node from the file once `flotilla status` shows it as drained."
      })
  void apply(
      @Parameters(paramLabel = "TOPOLOGY", description = "A JSON file of nodes and settings.")
          Path topology,
      @Mixin Target target)
      throws IOException, InterruptedException {
    AdminPod.refuse();
    FleetFolder folder = new FleetFolder(target.dir());
    FleetFile earlier = folder.read();
    checkArgument(earlier != null, "%s holds no fleet; make one with `fleet init`", folder.dir());
    FleetFile fleet = FleetFolder.revise(earlier, topology);
    FleetChange.checkSameTls(earlier, fleet);

    List<JsonNode> changed = new FleetChange(target.admin(), folder, earlier, fleet).apply();

    StringBuilder text = new StringBuilder(changed.isEmpty() ? "No node has changed.\n" : "");
    for (JsonNode node : changed) {
      text.append("%s is %s.%n".formatted(node.path("name").asText(), node.path("state").asText()));
    }
    if (!shape(earlier).containsAll(shape(fleet))) {
      text.append("Start each new node from its folder in %s/nodes.%n".formatted(folder.dir()));
    }
    text.append("Follow the fleet with `flotilla status`.");
    target.print(ManagementClient.object().putPOJO("nodes", changed), text);
  }

  static boolean haveSameNodes(FleetFile one, FleetFile other) {
    return shape(one).equals(shape(other)) && leavers(one).equals(leavers(other));
  }

  private static Set<Topology.Node> shape(FleetFile fleet) {
    return Set.copyOf(fleet.topology().nodes());
  }

  private static Set<String> leavers(FleetFile fleet) {
    return fleet.nodes().stream().filter(NodeEntry::drains).map(NodeEntry::name).collect(toSet());
  }
}
