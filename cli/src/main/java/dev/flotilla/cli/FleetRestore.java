package dev.flotilla.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.flotilla.backup.CatalogRestore;
import dev.flotilla.control.store.JdbcCatalogStore;
import dev.flotilla.fleet.Topology;
import dev.flotilla.node.FleetFile;
import dev.flotilla.storage.PrivateFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The first step of a fleet's restore, which comes before any of its nodes starts. */
final class FleetRestore {
  private FleetRestore() {}

  /**
   * Fills the central store of {@code fresh} from the backup of {@code lost}, and gives the fleet
   * that can go on from there. An embedded store is made in {@code controlFolder}.
   */
  static FleetFile prepare(FleetFile lost, FleetFile fresh, Path controlFolder) throws IOException {
    CatalogRestore catalog = new CatalogRestore(lost.requireBackup().open(lost.id()));
    List<String> lacking =
        catalog.nodes().stream()
            .filter(node -> !fresh.topology().nodes().contains(node))
            .map(Topology.Node::name)
            .toList();
    checkArgument(
        lacking.isEmpty(),
        "the new fleet needs the nodes of the lost one, with the same names, sites, regions and"
            + " roles, and lacks %s",
        String.join(", ", lacking));
    FleetFile fleet = fresh.succeeding(lost, catalog.sequence());
    String url = fleet.effectiveCatalogUrl(PrivateFiles.createFolder(controlFolder));
    try (JdbcCatalogStore store = new JdbcCatalogStore(url, fleet.id())) {
      catalog.writeTo(store);
    }
    System.out.println(
        "Restored the catalog, whose last change was backed up at " + catalog.asOf() + ".");
    return fleet;
  }
}
