package dev.flotilla.cli.local;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.flotilla.backup.archive.BackupSettings;
import dev.flotilla.backup.restore.Ancestor;
import dev.flotilla.cli.fleet.FleetFolder;
import dev.flotilla.cli.remote.DirOption;
import dev.flotilla.cli.restore.DeleteRecovery;
import dev.flotilla.cli.restore.FleetRestore;
import dev.flotilla.cli.terminal.Sizes;
import dev.flotilla.cli.terminal.Wording;
import dev.flotilla.client.ClusterFile;
import dev.flotilla.client.Http;
import dev.flotilla.client.Reply;
import dev.flotilla.node.Delays;
import dev.flotilla.node.EmbeddedCatalog;
import dev.flotilla.node.FleetFile;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.storage.FileChecks;
import dev.flotilla.storage.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    description = {
      "Start a local cluster. Ctrl-C stops it.",
      "Run again on the same folder, it has all its data and remembers its options."
    },
    footerHeading = Wording.EXAMPLES,
    footer = {
      "  flotilla up",
      "  flotilla up --dir /tmp/demo --sites 5 --port 9001 --detach",
      "  flotilla up --sites 6 --regions 2 --region-delay 80 --site-delay 2"
    })
public final class UpCommand implements Callable<Integer> {
  /** It is in the folder from before a restore writes the fleet file until every shard is back. */
  private static final String RESTORING_SHARDS = "restoring-shards";

  @Mixin private DirOption dir;

  @Option(names = "--sites", paramLabel = "N", description = "How many sites (default: 3).")
  private @Nullable Integer sites;

  @Option(
      names = "--nodes-per-site",
      paramLabel = "M",
      description = "How many nodes in each (default: 1).")
  private @Nullable Integer nodesPerSite;

  @Option(
      names = "--regions",
      paramLabel = "R",
      description =
          "How many regions the sites are dealt into (default: one for every five sites).")
  private @Nullable Integer regions;

  @Option(
      names = "--region-delay",
      paramLabel = "MS",
      description =
          "The round trip to add between regions, in milliseconds (default: as between sites).")
  private @Nullable Double regionDelay;

  @Option(
      names = "--site-delay",
      paramLabel = "MS",
      description =
          "The round trip to add between the sites of a region, in milliseconds (default: 0).")
  private @Nullable Double siteDelay;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The first of its ports (default: 7001).")
  private @Nullable Integer port;

  @Option(
      names = "--catalog",
      paramLabel = "JDBC-URL",
      description = "A PostgreSQL database for the catalog (default: an embedded one).")
  private @Nullable String catalog;

  @Option(
      names = "--backup",
      paramLabel = "FOLDER",
      description = "Back the cluster up to this folder, continuously.")
  private @Nullable Path backup;

  @Option(
      names = "--restore",
      paramLabel = "OLD",
      description = "Make this new cluster from the backup of the one whose fleet.json is in OLD.")
  private @Nullable Path restore;

  @Option(names = "--accept-older", description = FleetRestore.ACCEPT_OLDER)
  private boolean acceptOlder;

  @Option(
      names = "--limit",
      paramLabel = "NAME=VALUE",
      description = "Change a limit, such as request_millis=5000.")
  private Map<String, Long> limits = new LinkedHashMap<>();

  @Option(
      names = "--object-memory",
      paramLabel = "SIZE",
      converter = Sizes.class,
      description = "A node's memory for open databases (default: 560 MiB).")
  private @Nullable Long objectMemoryBytes;

  @Option(
      names = "--node-tls",
      negatable = true,
      description = "Use mutual TLS between the nodes, as a real fleet does.")
  private @Nullable Boolean nodeTls;

  @Option(
      names = "--detach",
      description = "Return once the cluster is ready, and leave it running.")
  private boolean detach;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterFolder folder = ClusterFolder.at(PrivateFiles.createFolder(dir.path()));
    checkArgument(
        !new FleetFolder(folder.path()).isInUse(),
        "%s holds a fleet of `flotilla fleet init`; choose another --dir or FLOTILLA_DIR",
        dir.path());
    LocalCluster nodes;
    ClusterFile cluster;
    boolean isRestoring;
    boolean isNew = restore == null && !FileChecks.exists(folder.fleetFile());
    Path unfinished = folder.path().resolve(RESTORING_SHARDS);
    Thread stopper = new Thread(folder.runningNodes()::stop, "stop");
    try (FileChannel lock = FileChannel.open(folder.path().resolve("up.lock"), CREATE, WRITE)) {
      if (lock.tryLock() == null || folder.runningNodes().any()) {
        throw new IOException(
            "a cluster is already running in %s; stop it with `flotilla down --dir %s`"
                .formatted(folder.path(), dir.path()));
      }
      FleetFile lost = restore == null ? null : FleetFile.read(restore.resolve(FleetFile.NAME));
      if (lost != null && FileChecks.exists(unfinished) && succeeds(folder, lost)) {
        lost = null; // An earlier run has restored the catalog.
      }
      FleetFile fleet = configure(folder, lost);
      LocalCluster.checkPortsAreFree(fleet);
      if (lost != null) {
        fleet =
            FleetRestore.prepare(
                lost, fleet, folder.path().resolve(EmbeddedCatalog.LIVE), acceptOlder);
        DeleteRecovery.planForFleet(lost, requireNonNull(restore), fleet, folder.path());
        PrivateFiles.write(unfinished, new byte[0]);
      }
      isRestoring = fleet.restoredFrom() != null && FileChecks.exists(unfinished);
      nodes = new LocalCluster(folder, fleet);
      fleet.write(folder.fleetFile());
      FleetRestore.finish(folder.path());
      // From here on, any end of this process but success stops the nodes.
      Runtime.getRuntime().addShutdownHook(stopper);
      cluster = nodes.start();
    }
    boolean isDone;
    try (Http http = new Http()) {
      isDone = !isRestoring || restoreShards(nodes, http, cluster);
      nodes.awaitReady(http, cluster);
      if (isNew) {
        nodes.awaitNewestLevel(http, cluster);
      }
    }
    Files.deleteIfExists(unfinished);
    announce(folder, cluster);
    if (!detach) {
      nodes.watch();
    }
    release(stopper);
    return isDone ? 0 : 1;
  }

  /** With no {@code --restore}, the nodes run on, so that a refused shard can be overridden. */
  private boolean restoreShards(LocalCluster nodes, Http http, ClusterFile cluster)
      throws IOException, InterruptedException {
    try {
      return nodes.restoreShards(http, cluster);
    } catch (Reply.FailedException e) {
      if (restore != null) {
        throw e;
      }
      System.err.printf(
          "%s%nWaiting for `flotilla shard restore` of the shards that are left. If that one's"
              + " backup is of no use, `flotilla shard override --discard-backup`"
              + " founds it empty.%n",
          e.getMessage());
      return true; // That command does the rest.
    }
  }

  private static boolean succeeds(ClusterFolder folder, FleetFile lost) throws IOException {
    if (!FileChecks.exists(folder.fleetFile())) {
      return false;
    }
    Ancestor ancestor = FleetFile.read(folder.fleetFile()).restoredFrom();
    return ancestor != null && ancestor.id().equals(lost.id());
  }

  private static void release(Thread stopper) {
    try {
      Runtime.getRuntime().removeShutdownHook(stopper);
    } catch (IllegalStateException _) {
      // Ctrl-C has already set the hook running.
    }
  }

  private FleetFile configure(ClusterFolder folder, @Nullable FleetFile lost) throws IOException {
    boolean exists = FileChecks.exists(folder.fleetFile());
    checkArgument(
        lost == null || !exists, "--restore needs a new --dir, and %s holds a cluster", dir.path());
    FleetFile fleet =
        exists
            ? reshape(FleetFile.read(folder.fleetFile()))
            : FleetFile.generate(
                lost == null
                    ? layout(LocalLayout.DEFAULT).nodes()
                    : layout(LocalLayout.of(lost)).nodesOf(lost));
    if (lost != null) {
      fleet = fleet.with("backup", lost.requireBackup()).with("limits", lost.limits());
    }
    if (backup != null) {
      fleet =
          fleet.with(
              "backup", BackupSettings.inFolder(PrivateFiles.createFolder(backup), fleet.backup()));
    }
    if (catalog != null) {
      fleet = fleet.with("catalog_url", catalog);
    }
    String sqlite = System.getenv(Sqlite.LIBRARY_VARIABLE);
    if (sqlite != null) {
      // A node that is restarted from another shell must not fall back to an older library.
      fleet = fleet.with("sqlite_library", sqlite);
    }
    if (nodeTls != null) {
      fleet = fleet.with("node_tls", nodeTls);
    }
    if (objectMemoryBytes != null) {
      fleet = fleet.with("object_memory_bytes", objectMemoryBytes);
    }
    if (regionDelay != null || siteDelay != null) {
      fleet = fleet.with("delays", delays(fleet));
    }
    Map<String, Long> allLimits = new LinkedHashMap<>(fleet.limits());
    allLimits.putAll(limits);
    return fleet.with("limits", allLimits);
  }

  private Delays delays(FleetFile fleet) {
    Delays.check("--region-delay", regionDelay);
    Delays.check("--site-delay", siteDelay);
    if (regions == null && regionDelay != null && regionDelay > 0) {
      checkArgument(
          LocalLayout.of(fleet).regions() > 1,
          "--region-delay would do nothing, because the cluster has one region; a new cluster can"
              + " have more with --regions");
    }
    Delays before = fleet.effectiveDelays();
    return new Delays(
        regionDelay == null ? before.regionMillis() : regionDelay,
        siteDelay == null ? before.siteMillis() : siteDelay);
  }

  private FleetFile reshape(FleetFile fleet) {
    LocalLayout before = LocalLayout.of(fleet);
    LocalLayout asked = layout(before);
    checkArgument(
        asked.sites() == before.sites()
            && asked.nodesPerSite() == before.nodesPerSite()
            && asked.regions() == before.regions(),
        "the cluster in %s was made with --sites %s --nodes-per-site %s --regions %s, which"
            + " cannot change; leave those options out, or use another --dir",
        dir.path(),
        before.sites(),
        before.nodesPerSite(),
        before.regions());
    return asked.equals(before) ? fleet : fleet.withNodes(asked.nodesOf(fleet));
  }

  private LocalLayout layout(LocalLayout defaults) {
    int siteCount = requireNonNullElse(sites, defaults.sites());
    int defaultRegions =
        siteCount == defaults.sites() ? defaults.regions() : LocalLayout.usualRegions(siteCount);
    return new LocalLayout(
        siteCount,
        requireNonNullElse(nodesPerSite, defaults.nodesPerSite()),
        requireNonNullElse(regions, defaultRegions),
        requireNonNullElse(port, defaults.firstPort()));
  }

  private void announce(ClusterFolder folder, ClusterFile cluster) {
    String program = System.getProperty("flotilla.command", "flotilla");
    String where = dir.asArguments();
    System.out.printf(
        "Flotilla is up, with %s nodes in %s.%n%n", cluster.nodes().size(), folder.path());
    cluster
        .edges()
        .forEach(
            edge -> System.out.printf("  %-8s %-9s %s%n", edge.site(), edge.region(), edge.url()));
    System.out.printf(
        """

        The console is at %6$s/console, and its admin token is in %3$s.
        For a first query, paste this%4$s:

          %1$s org create demo%2$s
          %1$s db create hello%2$s
          %1$s shell hello "select 'Hello from SQLite ' || sqlite_version()"%2$s

        %5$s
        """,
        program,
        where,
        ClusterFile.NAME,
        detach ? "" : " into another terminal",
        detach ? "Stop it with: " + program + " down" + where : "Ctrl-C stops the cluster.",
        cluster.edges().getFirst().url());
  }
}
