package dev.flotilla.sim.fleet.backup;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.auth.Claims;
import dev.flotilla.backup.upload.UploadSizes;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.edge.manage.Orders;
import dev.flotilla.fleet.Limits;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.FleetBackup;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A region that is cut off from the fleet hears of its restore through the backup's store. */
class RegionMarkersTest {
  private final Fleet fleet = new Globe(3, 3, 1).switchOn(1, Set.of(), Limits.DEFAULT);
  private final World world = fleet.world();
  private final FleetBackup backup =
      new FleetBackup(fleet, Duration.ofDays(7), /* isBucket= */ true, UploadSizes.DEFAULT);

  @AfterEach
  void close() {
    backup.close();
    fleet.close();
  }

  /** No host loads a shard here, as none does for a shard that has a copy outside the region. */
  @Test
  void itStopsOnceTheStoreTakesPutsThoughNoShardIsLoaded() {
    world.machines().forEach(Machine::restart);
    fleet.awaitHealth();
    Edge outside = fleet.edge(world.machine("site-1-a"));
    Edge inside = fleet.edge(world.machine("site-7-a"));
    Deadline now = new Deadline(outside.context().loop());
    Account made =
        world.await(
            outside
                .management()
                .accounts()
                .create("acme", OptionalLong.empty(), OptionalLong.empty(), now));
    var account = new Claims.Api(made.getId(), "acme", made.getLedgerShard());
    Database database =
        world.await(NewDatabases.create(inside, account, NewDatabases.empty("app")));
    world.network().isolate("site-7-a", "site-8-a", "site-9-a");
    world.runFor(ofSeconds(20));

    backup.main.setFailureRate(1);
    world.await(Orders.rehome(outside, "region-3", "region-2"));
    world.runFor(ofSeconds(40));
    assertThat(world.await(outside.management().fleet().status()).warnings())
        .anyMatch(it -> it.contains("the region region-3 may still serve"));
    backup.main.setFailureRate(0);
    world.runFor(ofSeconds(30));

    var write = Demand.write(inside, database);
    world.runUntil(write::isDone);
    assertThat(write).as("a write to the old copy").isCompletedExceptionally();
    assertThat(world.await(outside.management().fleet().status()).warnings())
        .noneMatch(it -> it.contains("may still serve"));
  }
}
