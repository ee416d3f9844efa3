package dev.flotilla.cli.restore;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.CatalogEnd;
import dev.flotilla.backup.restore.CatalogRestore;
import dev.flotilla.control.store.JdbcCatalogStore;
import dev.flotilla.fleet.Topology;
import dev.flotilla.node.FleetFile;
import dev.flotilla.storage.FileChecks;
import dev.flotilla.storage.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The first step of a fleet's restore, which comes before any of its nodes starts. */
public final class FleetRestore {
  public static final String ACCEPT_OLDER =
      "Restore though the backup of the catalog has lost its end.";

  /** Has the id of a new fleet that is not finished, to which its central store may be bound. */
  private static final String ATTEMPT = "restoring";

  private FleetRestore() {}

  public static boolean isUnfinished(Path controlFolder) throws IOException {
    return FileChecks.exists(controlFolder.resolve(ATTEMPT));
  }

  /** Call it once the new fleet's file is written, after which its store is never cleared. */
  public static void finish(Path controlFolder) throws IOException {
    Files.deleteIfExists(controlFolder.resolve(ATTEMPT));
  }

  /**
   * Fills the central store of {@code fresh} from the backup of {@code lost}, and gives the fleet
   * that can go on from there. An embedded store is made as {@code embedded}.
   */
  public static FleetFile prepare(
      FleetFile lost, FleetFile fresh, Path embedded, boolean acceptOlder) throws IOException {
    Backup backup = lost.requireBackup().open(lost.id());
    CatalogRestore catalog = new CatalogRestore(backup);
    if (!acceptOlder) {
      new CatalogEnd(backup).check();
    }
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
    Path attempt =
        PrivateFiles.createFolder(embedded.toAbsolutePath().resolveSibling("")).resolve(ATTEMPT);
    if (!FileChecks.exists(attempt)) {
      PrivateFiles.write(attempt, fresh.id().getBytes(UTF_8));
    }
    FleetFile fleet =
        fresh
            .with("id", Files.readString(attempt))
            .succeeding(lost, catalog.sequence(), catalog.undoneMoves());
    String url = fleet.catalogUrlOr(embedded);
    try (JdbcCatalogStore store = new JdbcCatalogStore(url, fleet.id())) {
      catalog.writeTo(store, fleet.topology().records());
    }
    System.out.println("Restored the catalog as of " + catalog.asOf() + ".");
    return fleet;
  }
}
