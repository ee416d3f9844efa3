package dev.flotilla.sim.fleet;

import com.google.common.collect.Maps;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.blob.BlobStore;
import dev.flotilla.backup.restore.ShardLoads;
import dev.flotilla.backup.restore.StoredEnds;
import dev.flotilla.backup.upload.UploadSizes;
import dev.flotilla.backup.upload.Uploaders;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Topology;
import dev.flotilla.node.Roles;
import dev.flotilla.sim.SimBucket;
import dev.flotilla.sim.SimThreads;
import dev.flotilla.sim.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The production backup on every node of a fleet, its places, and their faults. */
public final class FleetBackup implements AutoCloseable {
  public static final Path TEMPORARY = Path.of(System.getProperty("java.io.tmpdir"));

  public final SimBucket main;

  private final World world;
  private final Duration retention;
  private final UploadSizes sizes;
  private final Map<String, SimBucket> regions = new TreeMap<>();
  private final List<SimThreads> processes = new ArrayList<>();
  private final Timetable timetable;

  /** Call it before the boot. */
  public FleetBackup(Fleet fleet, Duration retention, boolean isBucket, UploadSizes sizes) {
    this.sizes = sizes;
    this.world = fleet.world();
    this.retention = retention;
    this.main = new SimBucket(world, isBucket);
    this.timetable = new Timetable(world);
    fleet.onStart(this::start);
  }

  /** With a retention so short that snapshots follow each other, and expire, within a run. */
  static FleetBackup draw(Fleet fleet) {
    RandomGenerator random = fleet.world().random();
    boolean isBucket = random.nextInt(4) > 0;
    int enoughBytes = 1 << random.nextInt(10, 20);
    int partBytes = 1 << random.nextInt(11, 16);
    UploadSizes sizes = new UploadSizes(enoughBytes, enoughBytes, partBytes / 2, partBytes);
    FleetBackup backup =
        new FleetBackup(fleet, Duration.ofSeconds(random.nextInt(5, 70)), isBucket, sizes);
    for (Topology.Node node : fleet.world().topology().nodes()) {
      if (random.nextInt(6) == 0) {
        backup.regions.putIfAbsent(node.region(), new SimBucket(fleet.world(), isBucket));
      }
    }
    return backup;
  }

  /** Nodes use it from their next start. */
  public void addPlace(String region, boolean isBucket) {
    regions.put(region, new SimBucket(world, isBucket));
  }

  public List<SimBucket> places() {
    return Stream.concat(Stream.of(main), regions.values().stream()).toList();
  }

  /** What the places hold, for a check. */
  public Backup stored() {
    return seenAs(SimBucket::objects);
  }

  void startStorm() {
    timetable.step(
        timetable.upTo(4_000),
        () -> {
          strike(places().get(world.random().nextInt(places().size())));
          startStorm();
        });
  }

  void heal() {
    timetable.end();
  }

  @Override
  public void close() {
    processes.forEach(SimThreads::close);
  }

  private void strike(SimBucket place) {
    RandomGenerator random = world.random();
    String node = world.machines().get(random.nextInt(world.machines().size())).name();
    Runnable undo =
        switch (random.nextInt(3)) {
          case 0 -> {
            place.setFailureRate(random.nextInt(3) == 0 ? 1 : random.nextDouble(0.3));
            yield () -> place.setFailureRate(0);
          }
          case 1 -> {
            place.setDelay(timetable.upTo(1_500));
            yield () -> place.setDelay(SimBucket.USUAL_DELAY);
          }
          default -> {
            place.setCutOff(node, true);
            yield () -> place.setCutOff(node, false);
          }
        };
    timetable.undoAfter(timetable.upTo(6_000), undo);
  }

  private Backup seenAs(Function<SimBucket, BlobStore> view) {
    return new Backup(
        view.apply(main),
        new TreeMap<>(Maps.transformValues(regions, view::apply)),
        "fleet",
        retention);
  }

  private void start(NodeContext context, Roles roles) {
    SimThreads threads = new SimThreads(context);
    processes.add(threads);
    Backup backup = seenAs(place -> place.seenFrom(context.name(), threads));
    roles
        .replicas()
        .ifPresent(it -> new ShardLoads(context, it, backup, null, threads, TEMPORARY).start());
    Uploaders uploaders =
        new Uploaders(
            context, backup.writtenAt(context.level()::get), threads, context.background(), sizes);
    roles.host().ifPresent(uploaders::addShards);
    roles.control().ifPresent(uploaders::addCatalog);
    uploaders.start();
    new StoredEnds(backup, threads).start(context);
    roles.describeWith(uploaders::describe);
    roles.describeWith(status -> status.setBackupPlace("simulated"));
  }
}
