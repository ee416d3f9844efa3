package dev.flotilla.sim.fleet.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.backup.MemoryBlobs;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.upload.UploadSizes;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.fleet.Limits;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.FleetBackup;
import dev.flotilla.sim.fleet.OneShard;
import dev.flotilla.wire.catalog.Database;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** {@link OneShard} with a backup, whose parts are so small that a large row has its own. */
public final class BackedUpShard implements AutoCloseable {
  private static final UploadSizes SIZES = new UploadSizes(512 << 10, 4 << 20, 8 << 10, 16 << 10);

  public final Fleet fleet = OneShard.GLOBE.switchOn(1, Set.of(), Limits.DEFAULT);
  public final World world = fleet.world();
  public final FleetBackup backup;
  public final OneShard shard;

  public BackedUpShard(Duration retention, boolean isBucket) {
    backup = new FleetBackup(fleet, retention, isBucket, SIZES);
    world.machines().forEach(Machine::restart);
    fleet.awaitHealth();
    shard = new OneShard(fleet);
  }

  /** Another database on the shard, with one large row. */
  public Database addNeighbor(String name) {
    for (int tries = 0; ; tries++) {
      assertThat(tries).isLessThan(100);
      Edge edge = fleet.edge(fleet.edges().getFirst());
      Database made =
          world.await(NewDatabases.create(edge, shard.account, NewDatabases.empty(name + tries)));
      if (made.getRoute().getShard() == shard.number) {
        world.await(Demand.write(edge, made));
        world.await(Demand.write(edge, made, "CREATE TABLE large AS SELECT randomblob(60000)"));
        return made;
      }
    }
  }

  /** The shard's region gets a place of its own. */
  public void changePlace(boolean isBucket) {
    backup.addPlace(shard.a.node().region(), isBucket);
    world.machines().forEach(Machine::crash);
    world.machines().forEach(Machine::restart);
    fleet.awaitHealth();
    awaitClaim();
  }

  /** Returns as soon as the nodes claim that the backup has all that was confirmed before. */
  public void awaitClaim() {
    long now = now().toEpochMilli();
    await(
        Duration.ofSeconds(30),
        () -> fleet.reports().values().stream().allMatch(it -> it.getBackedUpAsOfMillis() > now));
  }

  public void await(Duration limit, BooleanSupplier condition) {
    long end = world.nanos() + limit.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(world.nanos()).as("the time of %s is up", limit).isLessThan(end);
      world.runFor(Duration.ofMillis(50));
    }
  }

  public Instant now() {
    return World.wallTime(world.nanos());
  }

  public Edge edge() {
    return fleet.edge(shard.client);
  }

  public Archive archive() {
    return backup.stored().shard(shard.number);
  }

  public List<String> warnings() {
    return fleet.reports().values().stream().flatMap(it -> it.getWarningsList().stream()).toList();
  }

  public MemoryBlobs mainPlace() {
    return backup.main.objects();
  }

  @Override
  public void close() {
    backup.close();
    fleet.close();
  }
}
