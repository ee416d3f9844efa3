package dev.flotilla.backup.upload;

import com.github.luben.zstd.util.Native;
import com.google.common.collect.Comparators;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.Bundles;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.backup.archive.LoopCalls;
import dev.flotilla.backup.archive.OwedRecoveries;
import dev.flotilla.backup.blob.Threads;
import dev.flotilla.control.Control;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.Host;
import dev.flotilla.host.history.CommitClock;
import dev.flotilla.raft.Replicas;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an {@link Uploader} for each log that this node leads. Use it on the loop only. */
public final class Uploaders {
  private static final Logger LOG = LoggerFactory.getLogger(Uploaders.class);
  private static final Duration MARKER_PERIOD = Duration.ofSeconds(4);
  private static final Duration PAUSE = Duration.ofMillis(250);
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(2);
  private static final Duration POLL = Duration.ofMillis(20);
  private static final int SNAPSHOTS_AT_ONCE = 2;
  private static final int SPARE_PUTS = 12;
  private static final Duration TIDY_PERIOD = Duration.ofSeconds(4);

  /** Bundles that are left behind go after twice this time, or twice this share, at most. */
  private static final Duration SWEEP_PERIOD = Duration.ofMinutes(15);

  private static final int SWEEPS_PER_RETENTION = 4;
  private static final int CATALOG_WATCHERS = 3;
  private static final int NAMED_DAMAGE = 3;
  private static final Duration OWED_PERIOD = Duration.ofSeconds(5);

  private record Running(BackedUpLog source, Uploader uploader, long sinceNanos) {}

  private final NodeContext context;
  private final Backup backup;
  private final Threads threads;
  private final UploadServices services;
  private final LoopCalls onLoop;
  private @Nullable RegionMarkers markers;
  private final List<Supplier<Stream<BackedUpLog>>> suppliers = new ArrayList<>();
  private final Map<BackedUpLog, Running> running = new LinkedHashMap<>();
  private volatile int logs;
  private volatile List<OwedRecoveries.Owed> owed = List.of();
  private @Nullable Bundler bundler;

  public Uploaders(
      NodeContext context, Backup backup, Threads threads, Executor spareCores, UploadSizes sizes) {
    Native.load(); // It is unpacked into a file, for which a disk may later have no room.
    this.context = context;
    this.backup = backup.prompt(threads);
    this.threads = threads;
    this.onLoop = new LoopCalls(context.loop(), threads);
    this.services =
        new UploadServices(
            this.backup,
            onLoop,
            sizes,
            threads.atMost(SNAPSHOTS_AT_ONCE),
            spareCores,
            threads.atMost(1),
            threads.atMost(1),
            new Semaphore(SPARE_PUTS),
            () -> logs);
  }

  /** Call it before any of the replicas can have led. */
  public void addShards(Host host) {
    Replicas replicas = host.replicas();
    CommitClock clock = host.commitClock();
    replicas.keepLogsUntilReleased();
    repeat(MARKER_PERIOD, () -> stopIfReplaced(replicas));
    startBundles(backup.bundlesIn(context.self().region()));
    RemoteCatalog catalog = new RemoteCatalog(onLoop, new RoutingClient(context));
    CatalogWatch watch = new CatalogWatch(backup.catalog(), catalog);
    if (backup.regions().containsKey(context.self().region())) {
      repeat(CatalogWatch.PERIOD, watch::step);
    }
    suppliers.add(() ->
        replicas.leaderLogs().stream()
            .map(log -> new ShardSource(context, log, clock.agreed(), catalog, watch)));
    CatalogTail tail = new CatalogTail(backup.catalog(), catalog, catalog::read);
    repeat(
        CatalogTail.PERIOD,
        () -> {
          if (onLoop.get(() -> running.keySet().stream().anyMatch(Uploaders::watchesCatalog))) {
            tail.step();
          }
        });
  }

  /** A folder has bundles only if it is the copy of a bucket. */
  private void startBundles(Bundles bundles) {
    if (bundles.place().isBucket()) {
      bundler = new Bundler(context.random().nextLong(), bundles, backup.catalog(), threads);
      repeat(TIDY_PERIOD, bundler::tidy);
    }
    Duration period =
        Comparators.min(SWEEP_PERIOD, backup.retention().dividedBy(SWEEPS_PER_RETENTION));
    repeat(
        period,
        () -> {
          long now = context.loop().wallMillis();
          bundles.sweep(now - period.toMillis(), now - backup.retention().toMillis());
        });
  }

  /** Every host looks, since the followers would otherwise elect another leader. */
  private void stopIfReplaced(Replicas replicas) {
    Map<Integer, Integer> eras = backup.replacedIn(context.self().region()).eras();
    onLoop.run(() -> eras.forEach(replicas::enterEra));
  }

  private void repeat(Duration pause, Runnable step) {
    threads.execute(() -> {
      while (true) {
        threads.sleep(pause);
        try {
          step.run();
        } catch (Failure failure) {
          LOG.debug("The backup's upkeep is held up: {}", failure.getMessage());
        }
      }
    });
  }

  /** A few hosts are enough, and the first shards' leaders are a few that are up. */
  private static boolean watchesCatalog(BackedUpLog source) {
    return source instanceof ShardSource it && it.log().shard() <= CATALOG_WATCHERS;
  }

  public void addCatalog(Control control) {
    markers = new RegionMarkers(control, backup, onLoop);
    repeat(RegionMarkers.PERIOD, markers::step);
    suppliers.add(() ->
        control.activeEpoch().stream()
            .map(epoch -> new CatalogSource(control, epoch, control.clock())));
    control.backUpRevocationsWith(this::backUpCatalog);
    Purges purges = new Purges(backup);
    repeat(
        purges.pause(),
        () -> {
          if (onLoop.get(this::isSequencer)) {
            purges.step(context.loop().nanoTime(), context.loop().wallMillis());
          }
        });
    repeat(
        OWED_PERIOD,
        () -> owed = onLoop.get(this::isSequencer) ? backup.owedRecoveries().list() : List.of());
  }

  private boolean isSequencer() {
    return running.keySet().stream().anyMatch(CatalogSource.class::isInstance);
  }

  /**
   * Says whether the store has all that the catalog has now, once it has, or fails, or time is up.
   */
  private CompletableFuture<Boolean> backUpCatalog(Duration patience) {
    followLeadership();
    for (Running it : running.values()) {
      if (it.source() instanceof CatalogSource) {
        long last = it.source().last().getIndex();
        return Futures.poll(context.loop(), POLL, patience, it.uploader().hurry(last, threads))
            .thenApply(_ -> it.uploader().canRestore(last));
      }
    }
    return CompletableFuture.completedFuture(false);
  }

  public void start() {
    context.loop().repeat(PAUSE, PAUSE, this::followLeadership);
    Patrol patrol = new Patrol(backup.fleet(), threads);
    repeat(Patrol.PAUSE, () -> patrol.walk(onLoop.get(this::footprints), bundler));
    repeat(Patrol.GLANCE_PAUSE, () -> patrol.glance(onLoop.get(this::footprints), bundler));
  }

  private List<Patrol.Footprint> footprints() {
    return running.values().stream().flatMap(it -> it.uploader().footprint().stream()).toList();
  }

  public void describe(NodeStatus.Builder status) {
    followLeadership();
    if (markers != null) {
      markers.describe(status);
    }
    // One that has won its election has no uploader until it has committed an entry.
    long elected =
        status.getReplicasList().stream().filter(it -> it.getRole().equals("leader")).count();
    status.setBackedUpAsOfMillis(
        elected > running.keySet().stream().filter(ShardSource.class::isInstance).count()
            ? 0
            : running.values().stream()
                .mapToLong(it -> it.uploader().completeAsOfMillis())
                .min()
                .orElse(context.loop().wallMillis()));
    status.addAllWarnings(backup.warnings());
    running.values().stream()
        .flatMap(it -> it.uploader().damage().sorted())
        .limit(NAMED_DAMAGE)
        .forEach(it -> status.addWarnings("a new snapshot is due, since " + it));
    if (isSequencer() && !owed.isEmpty()) {
      status.addWarnings(OwedRecoveries.warning(owed));
    }
    status.setBackupLagMillis(running.values().stream().mapToLong(this::lagMillis).max().orElse(0));
    running.values().stream()
        .filter(it -> lagMillis(it) > Chain.MAX_LAG.toMillis())
        .max(Comparator.comparingLong(this::lagMillis))
        .ifPresent(worst ->
            status.addWarnings(
                "the backup of %s is %s s behind: %s"
                    .formatted(
                        worst.uploader().archive.title(),
                        lagMillis(worst) / 1_000,
                        worst.uploader().problem().isEmpty()
                            ? "its store is slow"
                            : worst.uploader().problem())));
  }

  /** A new leader is not blamed for an archive that was last written long ago, for being idle. */
  private long lagMillis(Running it) {
    long ledMillis = (context.loop().nanoTime() - it.sinceNanos()) / 1_000_000;
    return Math.clamp(it.source().nowMillis() - it.uploader().completeAsOfMillis(), 0, ledMillis);
  }

  private void followLeadership() {
    running.keySet().removeIf(source -> !source.isCurrent());
    suppliers.stream()
        .flatMap(Supplier::get)
        .filter(source -> !running.containsKey(source))
        .forEach(source -> {
          Uploader uploader =
              new Uploader(source, services, source instanceof ShardSource ? bundler : null);
          running.put(source, new Running(source, uploader, context.loop().nanoTime()));
          threads.execute(() -> run(source, uploader));
        });
    logs = running.size();
  }

  private void run(BackedUpLog source, Uploader uploader) {
    while (onLoop.get(source::isCurrent)) {
      uploader.pause(uploader.step() ? PAUSE : PAUSE_AFTER_FAILURE);
    }
    uploader.close();
  }
}
