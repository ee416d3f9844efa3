package dev.flotilla.sim.fleet.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.auth.Claims;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.edge.manage.Orders;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The third region is restored elsewhere, though it is only cut off. */
class ReplacedRegionTest {
  private final Fleet fleet = new Globe(3, 3, 1).boot(1);
  private final World world = fleet.world();
  private final Edge outside = fleet.edge(world.machine("site-1-a"));
  private final Edge inside = fleet.edge(world.machine("site-7-a"));
  private final List<String> region =
      world.machines().stream()
          .filter(it -> it.node().region().equals("region-3"))
          .map(Machine::name)
          .toList();
  private final Database database = create();

  @AfterEach
  void close() {
    fleet.close();
  }

  @Test
  void thatIsRefusedWhileAnyOtherSiteReachesIt() {
    world.network().partition(region);
    link("site-5-a", "site-8-a");
    world.runFor(ofSeconds(20));

    var restore =
        outside
            .management()
            .regionRestores()
            .begin("region-3", "region-2", /* acceptOlder= */ false, now());

    assertThat(world.awaitFailure(restore)).hasMessageContaining("site-8-a still answers site-5-a");
    world.await(Demand.write(inside, database));
  }

  @Test
  void oneLinkBetweenRoutingReplicasStopsIt() {
    replace();

    link("site-5-a", "site-8-a");
    world.runFor(ofSeconds(5));

    assertTakesNoWrite();
  }

  /** It sees just what it would in a partition with no restore, in which it must serve. */
  @Test
  @ExpectedToFail("a write to the old copy")
  void itStopsWithNoLinkToo() {
    replace();

    assertTakesNoWrite();
  }

  private void replace() {
    world.network().partition(region);
    world.runFor(ofSeconds(20));
    assertThat(world.await(Orders.rehome(outside, "region-3", "region-2")).getEmptyShardsList())
        .contains(database.getRoute().getShard());
    world.runFor(ofSeconds(5));
  }

  private void link(String one, String other) {
    world.network().mend(one, other);
    world.network().mend(other, one);
  }

  private void assertTakesNoWrite() {
    var write = Demand.write(inside, database);
    world.runUntil(write::isDone);
    assertThat(write).as("a write to the old copy").isCompletedExceptionally();
  }

  private Database create() {
    var accounts = outside.management().accounts();
    Account made =
        world.await(accounts.create("acme", OptionalLong.empty(), OptionalLong.empty(), now()));
    var account = new Claims.Api(made.getId(), "acme", made.getLedgerShard());
    return world.await(NewDatabases.create(inside, account, NewDatabases.empty("app")));
  }

  private Deadline now() {
    return new Deadline(outside.context().loop());
  }
}
