package dev.flotilla.cli.fleet;

import static com.google.common.base.Preconditions.checkArgument;

import dev.flotilla.cli.restore.DeleteRecovery;
import dev.flotilla.cli.restore.FleetRestore;
import dev.flotilla.client.ClusterFile;
import dev.flotilla.fleet.Role;
import dev.flotilla.node.Authority;
import dev.flotilla.node.EmbeddedCatalog;
import dev.flotilla.node.FleetFile;
import dev.flotilla.node.NodeEntry;
import dev.flotilla.storage.FileChecks;
import dev.flotilla.storage.PrivateFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operator's folder for a fleet: its secrets, its authority, and a folder for each node. */
public record FleetFolder(Path dir) {
  static final String CONFIG_DIR = "/etc/flotilla";
  private static final String DATA_DIR = "/var/lib/flotilla";

  /** The fleet as it was last written, or null. */
  @Nullable FleetFile read() throws IOException {
    checkArgument(
        !FileChecks.exists(dir.resolve("up.lock")),
        "%s belongs to a cluster of `flotilla up`",
        dir);
    Path file = dir.resolve(FleetFile.NAME);
    FleetFile fleet = FileChecks.exists(file) ? FleetFile.read(file) : null;
    checkArgument(fleet == null || fleet.onlyFor() == null, "%s is a node's folder", dir);
    return fleet;
  }

  /** Whether it is an operator's or a node's, and no local cluster's. */
  public boolean isInUse() throws IOException {
    Path file = dir.resolve(FleetFile.NAME);
    if (!FileChecks.exists(file)) {
      return false;
    }
    FleetFile fleet = FleetFile.read(file);
    for (NodeEntry node : fleet.nodes()) {
      if (FileChecks.exists(bundleOf(node).resolve(FleetFile.NAME))) {
        return true;
      }
    }
    return fleet.onlyFor() != null;
  }

  Path bundleOf(NodeEntry node) {
    return dir.resolve("nodes").resolve(node.name());
  }

  UnfinishedApply unfinishedApply() {
    return new UnfinishedApply(dir.resolve("apply.unfinished"));
  }

  /** The fleet that a topology file describes, as the next revision of {@code earlier}. */
  static FleetFile revise(@Nullable FleetFile earlier, Path topology) throws IOException {
    FleetFile fleet = FleetFile.fromTopology(topology, earlier);
    checkArgument(
        fleet.catalogUrl() != null || fleet.topology().with(Role.CONTROL).size() == 1,
        "several control nodes cannot share the embedded catalog; set catalog_url");
    // The time keeps it above the revision of an attempt that reached the fleet but not the folder.
    long next = earlier == null ? 0 : earlier.revision() + 1;
    return fleet.with("revision", Math.max(next, System.currentTimeMillis()));
  }

  /** Writes a fleet that goes on from the backup of the one whose folder is {@code from}. */
  FleetFile restore(Path topology, Path from, boolean acceptOlder) throws IOException {
    FleetFile fleet = read();
    FleetFile planned = fleet == null ? revise(null, topology) : fleet;
    String control = planned.topology().with(Role.CONTROL).getFirst().name();
    Path controlFolder = dir.resolve("nodes").resolve(control);
    if (fleet == null) {
      FleetFile lost = FleetFile.read(from.resolve(FleetFile.NAME));
      fleet =
          FleetRestore.prepare(
              lost, planned, controlFolder.resolve(EmbeddedCatalog.RESTORED), acceptOlder);
      DeleteRecovery.planForFleet(lost, from, fleet, dir);
    } else {
      // An earlier run filled the store, and was cut short while it wrote the nodes' folders.
      checkArgument(
          fleet.restoredFrom() != null && FleetRestore.isUnfinished(controlFolder),
          "%s already holds a fleet",
          dir);
      checkArgument(
          revise(fleet, topology).nodes().equals(fleet.nodes()),
          "the restore in %s began with other nodes; finish it with those, and then apply the"
              + " change",
          dir);
    }
    write(fleet);
    FleetRestore.finish(controlFolder);
    return fleet;
  }

  /** Writes the fleet's secrets, and then every node's folder, with a fresh certificate. */
  public void write(FleetFile fleet) throws IOException {
    PrivateFiles.createFolder(dir);
    fleet.write(dir.resolve(FleetFile.NAME));
    writeNodes(fleet);
  }

  /** The same for a change of nodes. If it fails, {@link #read} still gives the earlier fleet. */
  void replace(FleetFile fleet) throws IOException {
    writeNodes(fleet);
    fleet.write(dir.resolve(FleetFile.NAME));
  }

  private void writeNodes(FleetFile fleet) throws IOException {
    Authority authority = new Authority(fleet, dir);
    List<ClusterFile.Node> nodes = new ArrayList<>();
    for (NodeEntry node : fleet.nodes()) {
      Path bundle = PrivateFiles.createFolder(bundleOf(node));
      fleet.copyFor(node).write(bundle.resolve(FleetFile.NAME));
      authority.issue(node, bundle);
      String dataDir = DATA_DIR + "/" + node.name();
      nodes.add(ClusterFiles.node(node, /* pid= */ 0, dataDir, command(node.name())));
    }
    ClusterFiles.write(dir, fleet, nodes);
  }

  static List<String> command(String node) {
    String fleet = CONFIG_DIR + "/" + node + "/" + FleetFile.NAME;
    return List.of(
        "flotilla", "node", "--fleet", fleet, "--name", node, "--dir", DATA_DIR + "/" + node);
  }
}
