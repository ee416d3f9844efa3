package dev.flotilla.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.flotilla.client.ClusterFile;
import dev.flotilla.fleet.Role;
import dev.flotilla.node.Authority;
import dev.flotilla.node.FleetFile;
import dev.flotilla.node.NodeEntry;
import dev.flotilla.storage.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "fleet",
    description = "Prepare a fleet that runs on separate machines.",
    footerHeading = Main.EXAMPLES,
    footer = "  flotilla fleet init topology.json --dir production")
final class FleetCommand {
  private static final String CONFIG_DIR = "/etc/flotilla";
  private static final String DATA_DIR = "/var/lib/flotilla";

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
    Path fleetFile = dir.resolve(FleetFile.NAME);
    FleetFile earlier = Files.exists(fleetFile) ? FleetFile.read(fleetFile) : null;
    FleetFile fleet = FleetFile.fromTopology(topology, earlier);
    checkArgument(
        earlier == null || earlier.topology().nodes().equals(fleet.topology().nodes()),
        "the nodes' names, order, sites, regions and roles cannot change; %s has the fleet's",
        fleetFile);
    checkArgument(
        fleet.catalogUrl() != null || fleet.topology().with(Role.CONTROL).size() == 1,
        "several control nodes cannot share the embedded catalog; set catalog_url");
    PrivateFiles.createFolder(dir);
    fleet.write(fleetFile);

    Authority authority = new Authority(fleet, dir);
    List<ClusterFile.Node> nodes = new ArrayList<>();
    for (NodeEntry node : fleet.nodes()) {
      Path bundle = PrivateFiles.createFolder(dir.resolve("nodes").resolve(node.name()));
      fleet.write(bundle.resolve(FleetFile.NAME));
      authority.issue(node, bundle);
      String dataDir = DATA_DIR + "/" + node.name();
      nodes.add(ClusterFiles.node(node, /* pid= */ 0, dataDir, command(node.name())));
    }
    ClusterFiles.write(dir, fleet, nodes);
    System.out.printf(
        """
        Prepared %d nodes. Copy each %s/nodes/NAME to %s/NAME on its machine, and run there:

          %s

        Then, from here: SSL_CERT_FILE=%2$s/ca.crt flotilla status --dir %2$s
        """,
        nodes.size(), dir, CONFIG_DIR, String.join(" ", command("NAME")));
  }

  private static List<String> command(String node) {
    String fleet = CONFIG_DIR + "/" + node + "/" + FleetFile.NAME;
    return List.of(
        "flotilla", "node", "--fleet", fleet, "--name", node, "--dir", DATA_DIR + "/" + node);
  }
}
