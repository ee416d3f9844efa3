package dev.flotilla.sim.fleet.judge;

import static dev.flotilla.sim.fleet.judge.Check.BACKUP_CLAIMS_HOLD;
import static dev.flotilla.sim.fleet.judge.Check.BACKUP_EXPIRES;
import static dev.flotilla.sim.fleet.judge.Check.BACKUP_HEALS;
import static dev.flotilla.sim.fleet.judge.Check.BACKUP_RESTORES;
import static dev.flotilla.sim.fleet.judge.Check.NAMED_OBJECTS_STAY;
import static dev.flotilla.sim.fleet.judge.Check.PROGRESS;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.backup.archive.PlacedSnapshot;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.backup.archive.ShardReplay;
import dev.flotilla.backup.archive.SnapshotParts;
import dev.flotilla.backup.archive.Verifier;
import dev.flotilla.backup.blob.BlobStore;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.raft.recovery.Restoration;
import dev.flotilla.runtime.Failure;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.SimBucket;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.FleetBackup;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.storage.rocks.ScratchStore;
import dev.flotilla.wire.backup.IndexedPart;
import dev.flotilla.wire.backup.Loading;
import dev.flotilla.wire.status.NodeStatus;
import dev.flotilla.wire.status.ReplicaStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds a fleet's backup to its promises, while it is written and by restoring it. */
public final class BackupPromises {
  private static final Logger LOG = LoggerFactory.getLogger(BackupPromises.class);
  private static final Duration PERIOD = Duration.ofMillis(700);
  private static final Pattern PART = Pattern.compile("(fleet/[^/]+)/parts/.*");

  /** The tags of the keys that hold pages, their history and branches, and databases' names. */
  private static final String DATA_TAGS = "abhinpx";

  private final Fleet fleet;
  private final World world;
  private final FleetBackup places;
  private final Backup backup;

  /** By shard, the latest time that a leader has claimed for its backup. */
  private final Map<Integer, Long> claims = new TreeMap<>();

  public BackupPromises(Fleet fleet, FleetBackup places) {
    this.fleet = fleet;
    this.world = fleet.world();
    this.places = places;
    this.backup = places.stored();
    places.places().forEach(place -> place.observeDeletes(path -> onDeleted(place, path)));
    world.after(PERIOD, this::watchClaims);
  }

  /** Call it when the fleet is at rest. Every snapshot that leads to a leader's state must. */
  public void requireRestores() {
    Map<Integer, ReplicaStatus> leaders = new TreeMap<>();
    Map<Integer, View> disks = new HashMap<>();
    fleet
        .reports()
        .forEach((node, report) ->
            ledBy(report)
                .forEach(it -> {
                  leaders.put(it.getShard(), it);
                  disks.put(it.getShard(), world.machine(node).disk().copy());
                }));
    leaders.forEach((shard, leader) -> {
      await(PROGRESS, () -> reaches(shard, leader), "the backup of shard %s stays behind", shard);
      if (!Shards.isLedger(shard)) {
        backup
            .placesOf(shard)
            .snapshots()
            .map(PlacedSnapshot::chain)
            .filter(chain -> passes(chain, leader))
            .limit(3)
            .forEach(chain -> compare(chain, leader, disks.get(shard)));
      }
    });
    awaitCatchUp();
    for (Verifier.Report report : Verifier.verify(backup)) {
      BACKUP_RESTORES.require(report.faults().isEmpty(), "%s", report);
    }
  }

  /** What was written before the call must go once no restore within the retention needs it. */
  public void requireExpiry() {
    long now = World.wallTime(world.nanos()).toEpochMilli();
    // Requests that failed may still land, and a short retention is no longer than a review.
    world.runFor(backup.retention().multipliedBy(5).dividedBy(4).plusSeconds(20));
    for (int shard : placedShards()) {
      Archive archive = backup.shard(shard);
      await(
          BACKUP_EXPIRES,
          () ->
              archive.snapshots().stream().filter(it -> it.timeMillis() < now).count() <= 1
                  && leftovers(archive, now).isEmpty(),
          "shard %s keeps objects that no restore needs",
          shard);
    }
  }

  /**
   * Damages a part of a shard's newest snapshot. That must be replaced within the retention, and an
   * older snapshot which cannot be mended is gone after as long again.
   */
  public void requireHealing() {
    List<Integer> shards = placedShards();
    Archive archive = backup.shard(shards.get(world.random().nextInt(shards.size())));
    List<IndexedPart> index = new SnapshotParts(archive).indexOf(archive.snapshots().getLast());
    String name = index.get(world.random().nextInt(index.size())).getName();
    archive.store().put(archive.root() + "/parts", name, new byte[] {1});
    world.runFor(backup.retention());
    await(BACKUP_HEALS, () -> isSound(archive), "the part %s stays damaged", name);
    long deadline = world.nanos() + backup.retention().plus(Fleet.PATIENCE).toNanos();
    while (!Verifier.verify(backup).stream().allMatch(it -> it.faults().isEmpty())) {
      BACKUP_HEALS.require(world.nanos() < deadline, "%s", Verifier.verify(backup));
      world.runFor(Duration.ofSeconds(5));
    }
  }

  /** A shard may have had a leader for a moment, and then be dropped since it was never placed. */
  private List<Integer> placedShards() {
    List<Integer> placed = fleet.placedShards();
    return claims.keySet().stream().filter(placed::contains).toList();
  }

  private static boolean isSound(Archive archive) {
    try {
      archive.parts(archive.snapshots().getLast()).forEach(_ -> {});
      return true;
    } catch (Failure _) {
      return false;
    }
  }

  /** The objects from before a time that no listed snapshot leads to, or names. */
  private static List<String> leftovers(Archive archive, long millis) {
    List<Point> snapshots = archive.snapshots();
    Set<String> named = new HashSet<>();
    snapshots.forEach(
        it -> new SnapshotParts(archive).indexOf(it).forEach(part -> named.add(part.getName())));
    String first =
        archive.store().list(archive.root() + "/snapshots", "").findFirst().orElseThrow().name();
    return Stream.of(
            archive.store().list("fleet/bundles", ""),
            archive.store().list(archive.root() + "/parts", ""),
            archive
                .store()
                .list(archive.root() + "/log", "")
                .filter(it -> it.name().compareTo(first) < 0))
        .flatMap(objects -> objects)
        .filter(it -> it.writtenMillis() < millis && !named.contains(it.name()))
        .map(BlobStore.Listed::name)
        .toList();
  }

  /** Empties every host's disk, and restores each shard as an operator would. */
  public void loseHostsAndRestore() {
    awaitCatchUp();
    fleet.expectTrouble();
    List<Integer> shards = placedShards();
    for (Machine machine : world.machines()) {
      if (machine.node().has(Role.HOST)) {
        machine.crash();
        machine.disk().wipe();
      }
    }
    world.machines().stream().filter(it -> !it.isUp()).forEach(Machine::restart);
    world.runFor(Duration.ofSeconds(5));
    for (int shard : shards) {
      await(PROGRESS, () -> isRestored(shard), "shard %s is not restored", shard);
    }
    fleet.awaitHealth();
  }

  private boolean isRestored(int shard) {
    var edge = fleet.edge(fleet.anyEdge());
    CompletableFuture<Loading> step =
        edge.management().fleet().restore(shard, false, new Deadline(edge.context().loop()));
    world.runUntil(step::isDone);
    if (step.isCompletedExceptionally()) {
      LOG.debug("Shard {} is not restored: {}", shard, step.exceptionNow().getMessage());
      return false;
    }
    return step.resultNow().getDone();
  }

  private void awaitCatchUp() {
    long now = World.wallTime(world.nanos()).toEpochMilli();
    await(
        PROGRESS,
        () -> fleet.reports().values().stream().allMatch(it -> it.getBackedUpAsOfMillis() > now),
        "the backup does not come up to %s",
        now);
  }

  private void await(Check check, BooleanSupplier condition, String otherwise, Object of) {
    long deadline = world.nanos() + Fleet.PATIENCE.toNanos();
    while (!condition.getAsBoolean()) {
      check.require(world.nanos() < deadline, otherwise, of);
      world.runFor(Duration.ofMillis(250));
    }
  }

  private boolean reaches(int shard, ReplicaStatus leader) {
    return backup
        .shard(shard)
        .listFromNewest()
        .fromNewest()
        .map(Chain::end)
        .filter(end -> end.term() >= leader.getTerm() && end.index() >= leader.getAppliedIndex())
        .isPresent();
  }

  private static boolean passes(Chain chain, ReplicaStatus leader) {
    return chain.snapshot().era() == Restoration.eraOf(leader.getTerm())
        && chain.snapshot().index() <= leader.getAppliedIndex()
        && chain.end().index() >= leader.getAppliedIndex();
  }

  /** Half of the time it restores only one family, as the export of a database does. */
  private void compare(Chain chain, ReplicaStatus leader, View disk) {
    int shard = leader.getShard();
    Map<ByteString, ByteString> wanted = dataIn(disk, shard);
    Optional<ByteString> family =
        wanted.keySet().stream()
            .filter(key -> key.byteAt(Integer.BYTES) == 'p')
            .map(key -> key.substring(0, Integer.BYTES + 1 + Long.BYTES))
            .max(ByteString.unsignedLexicographicalComparator())
            .filter(_ -> world.random().nextBoolean());
    Predicate<ByteString> counts = key -> key.startsWith(family.orElse(ByteString.EMPTY));
    try (ScratchStore store = ScratchStore.in(FleetBackup.TEMPORARY)) {
      ShardReplay replay =
          family
              .map(it -> Longs.fromByteArray(it.substring(Integer.BYTES + 1).toByteArray()))
              .map(it -> ShardReplay.forFamily(chain, store, shard, it))
              .orElseGet(() -> ShardReplay.fromSnapshotOf(chain, store, shard));
      chain
          .archive()
          .entries(chain)
          .filter(it -> it.index() <= leader.getAppliedIndex())
          .forEachOrdered(entry -> {
            ByteString command = Restoration.commandOf(entry.bytes());
            if (!command.isEmpty()) {
              replay.apply(entry.index(), command);
            }
          });
      BACKUP_RESTORES.require(
          Maps.filterKeys(dataIn(store, shard), counts::test)
              .equals(Maps.filterKeys(wanted, counts::test)),
          "shard %s comes back from %s with other data than its leader had",
          shard,
          chain.snapshot());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Map<ByteString, ByteString> dataIn(View store, int shard) {
    Map<ByteString, ByteString> data = new HashMap<>();
    try (View.Scan scan = store.scanPrefix(Space.STATE, new Key().int32(shard).bytes())) {
      while (scan.next()) {
        if (DATA_TAGS.indexOf(scan.key()[Integer.BYTES]) >= 0) {
          data.put(ByteString.copyFrom(scan.key()), ByteString.copyFrom(scan.value()));
        }
      }
    }
    return data;
  }

  private void onDeleted(SimBucket place, String path) {
    Matcher part = PART.matcher(path);
    if (part.matches()) {
      Archive archive = new Archive(place.objects(), part.group(1), part.group(1), () -> 0);
      for (Point snapshot : archive.snapshots()) {
        NAMED_OBJECTS_STAY.require(archive.isWhole(snapshot), "%s needed %s", snapshot, path);
      }
    }
  }

  private void watchClaims() {
    for (NodeStatus report : fleet.reports().values()) {
      ledBy(report)
          .forEach(it -> claims.merge(it.getShard(), report.getBackedUpAsOfMillis(), Math::max));
    }
    claims.forEach((shard, claim) -> {
      if (claim > 0) {
        Chain.Listing listing = backup.shard(shard).listFromNewest();
        Chain chain = listing.fromNewest().orElseThrow();
        BACKUP_CLAIMS_HOLD.require(
            chain.completeMillis() >= claim,
            "the backup of shard %s reaches to %s, and a leader has claimed %s: %s",
            shard,
            chain.completeMillis(),
            claim,
            listing);
      }
    });
    world.after(PERIOD, this::watchClaims);
  }

  private static List<ReplicaStatus> ledBy(NodeStatus report) {
    return report.getReplicasList().stream().filter(it -> it.getRole().equals("leader")).toList();
  }
}
