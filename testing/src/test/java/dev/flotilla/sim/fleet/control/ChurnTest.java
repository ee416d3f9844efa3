package dev.flotilla.sim.fleet.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.flotilla.auth.Claims;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.sim.fleet.Scenario;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * What deleted databases leave in the nodes' stores, by the space and the tag of its keys. These
 * calls pass the audit list by, whose bound {@code AuditBlocksTest} holds.
 */
class ChurnTest {
  private final Fleet fleet = new Globe(1, 3, 1).boot(1, Set.of(), Scenario.LIMITS);
  private final World world = fleet.world();
  private final Edge edge = fleet.edge(fleet.edges().getFirst());
  private final Claims.Api account = newAccount();
  private int names;

  @AfterEach
  void close() {
    fleet.close();
  }

  @Test
  void noKindOfKeyGrowsWithTheDatabasesThatHaveBeenDeleted() {
    churn(30);
    Multiset<String> early = keys();
    churn(90);

    assertThat(early).contains("STATE f", "STATE g").doesNotContain("STATE p", "ROUTING n");
    assertThat(keys()).isEqualTo(early);
  }

  /** Each database is written, read and branched, and is deleted before its branch. */
  private void churn(int times) {
    for (int i = 0; i < times; i++) {
      String name = "app-" + names++;
      use(world.await(NewDatabases.create(edge, account, NewDatabases.empty(name))));
      use(
          world.await(
              NewDatabases.create(edge, account, NewDatabases.branch("of-" + name, "", name))));
      world.await(NewDatabases.delete(edge, account, name, ""));
      world.await(NewDatabases.delete(edge, account, "of-" + name, ""));
    }
    world.runFor(Duration.ofMinutes(1));
  }

  private void use(Database database) {
    world.await(Demand.write(edge, database));
    world.await(Demand.count(edge, database));
  }

  private Multiset<String> keys() {
    Multiset<String> kinds = TreeMultiset.create();
    for (Machine machine : world.machines()) {
      for (Space space : Space.values()) {
        try (View.Scan scan = machine.disk().copy().scan(space, new byte[0], new byte[] {-1})) {
          while (scan.next()) {
            kinds.add(space + " " + (char) scan.key()[space == Space.STATE ? Integer.BYTES : 0]);
          }
        }
      }
    }
    return kinds;
  }

  private Claims.Api newAccount() {
    Deadline now = new Deadline(edge.context().loop());
    Account made =
        world.await(
            edge.management()
                .accounts()
                .create("org", OptionalLong.empty(), OptionalLong.empty(), now));
    return new Claims.Api(made.getId(), "org", made.getLedgerShard());
  }
}
