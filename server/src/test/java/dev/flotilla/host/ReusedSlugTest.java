package dev.flotilla.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.auth.Claims;
import dev.flotilla.control.store.MemoryCatalogStore;
import dev.flotilla.edge.manage.Accounts;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.node.Roles;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.PlainServices;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.wire.catalog.Account;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An organization takes the name of a deleted one, in a whole fleet of the production roles. */
class ReusedSlugTest {
  private static final String NEAR = "site-1-a";
  private static final String FAR = "site-3-a";

  private final World world = new World(1, Topologies.fleet(3, 1, 1));
  private final MemoryCatalogStore catalog = new MemoryCatalogStore(world);
  private final Map<String, Roles> roles = new TreeMap<>();

  @BeforeEach
  void start(@TempDir Path temporary) {
    world.boot(context ->
        roles.put(
            context.name(),
            Roles.start(context, PlainServices.of(context, catalog, temporary, 1 << 20))));
    world.runFor(Duration.ofSeconds(15));
    create();
    world.runFor(Duration.ofSeconds(1));
  }

  @Test
  void theScrubLeavesTheNameWithItsNewOwner() {
    Account second = deleteAndCreate();

    world.runFor(Duration.ofSeconds(90));

    assertThat(world.await(accounts(NEAR).get("acme")).getId()).isEqualTo(second.getId());
    assertThat(world.context(NEAR).metrics().counter("flotilla.routing.mended").count()).isZero();
  }

  @Test
  void anEdgeThatIsCutOffDoesNotTakeTheNameForTheDeletedOne() {
    world.network().partition(List.of(FAR));
    world.runFor(Duration.ofSeconds(5));
    Account second = deleteAndCreate();

    assertThat(world.awaitFailure(accounts(FAR).identify("acme")).code())
        .isEqualTo(Code.UNAVAILABLE);

    world.network().heal();
    world.runFor(Duration.ofSeconds(5));
    assertThat(world.await(accounts(FAR).identify("acme")).account()).isEqualTo(second.getId());
  }

  private Account deleteAndCreate() {
    Claims.Api first = world.await(accounts(NEAR).identify("acme"));
    world.await(accounts(NEAR).delete(first, /* force= */ false, deadline()));
    world.runFor(Duration.ofSeconds(2));
    return create();
  }

  private Account create() {
    return world.await(
        accounts(NEAR).create("acme", OptionalLong.empty(), OptionalLong.empty(), deadline()));
  }

  private Deadline deadline() {
    return new Deadline(world.context(NEAR).loop());
  }

  private Accounts accounts(String node) {
    return roles.get(node).edge().orElseThrow().management().accounts();
  }
}
