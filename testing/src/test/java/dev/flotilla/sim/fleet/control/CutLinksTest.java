package dev.flotilla.sim.fleet.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabase;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.fleet.Role;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.OneShard;
import dev.flotilla.wire.catalog.Configuration;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes of the catalog while a shard's leader has lost some of its links. */
class CutLinksTest {
  private final OneShard shard = new OneShard();
  private final World world = shard.world;
  private final Edge edge = shard.fleet.edge(shard.client);

  @BeforeEach
  void pinToTheLeadersSite() {
    world.await(
        edge.management()
            .groups()
            .create(
                shard.account,
                "pinned",
                shard.a.context().self().site(),
                new Deadline(edge.context().loop())));
  }

  @AfterEach
  void close() {
    shard.close();
  }

  @Test
  void theyWorkWhileItCannotReachTheCentre() {
    world.topology().with(Role.CONTROL).forEach(control -> cutFromLeader(control.name()));

    createAndDelete();
  }

  @Test
  void theyWorkWhileItCannotReachTheirEdge() {
    cutFromLeader(shard.client.name());

    createAndDelete();
  }

  private void createAndDelete() {
    shard.runSeconds(5);
    NewDatabase pinned =
        new NewDatabase(
            "new",
            Optional.of("pinned"),
            "",
            Configuration.getDefaultInstance(),
            Optional.empty(),
            Duration.ZERO);
    for (NewDatabase wanted : List.of(pinned, NewDatabases.branch("branch", "", "app"))) {
      world.await(
          Demand.write(edge, world.await(NewDatabases.create(edge, shard.account, wanted))));
    }
    world.await(NewDatabases.delete(edge, shard.account, "app", ""));

    assertThat(world.awaitFailure(shard.countAt(shard.b)).code()).isEqualTo(Code.NOT_FOUND);
  }

  private void cutFromLeader(String node) {
    world.network().cut(node, shard.a.name());
    world.network().cut(shard.a.name(), node);
  }
}
