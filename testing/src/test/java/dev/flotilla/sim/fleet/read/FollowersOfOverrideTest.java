package dev.flotilla.sim.fleet.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import dev.flotilla.edge.live.ChangeEvents;
import dev.flotilla.edge.live.EventIds;
import dev.flotilla.edge.live.TableFilter;
import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.edge.query.Access;
import dev.flotilla.host.sync.ModelReplica;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.fleet.Globe;
import dev.flotilla.sim.fleet.OneShard;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.shard.Grant;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * An override gives a commit up that a replica and a listener have seen, and uses its version
 * again.
 */
class FollowersOfOverrideTest extends ReadRig implements ModelReplica.Leaders {
  private final Machine edge = world.machine("site-1-b");

  FollowersOfOverrideTest() {
    super(new Globe(1, 5, 2, HOT_PER_SECOND));
  }

  @Override
  public <Q extends MessageLite, A extends MessageLite> A call(
      int shard, Method<Q, A> method, Q request) {
    return world.await(
        fleet.edge(edge).shards().read(shard, method, request, Duration.ofSeconds(10)));
  }

  @Test
  void theReplicaGetsEveryPageAndTheListenerIsToldToQueryAgain() {
    List<Machine> members = describe().getReplicasList().stream().map(world::machine).toList();
    Machine behind = members.stream().filter(it -> !it.equals(home)).findFirst().orElseThrow();
    ModelReplica replica = new ModelReplica(this, database, 7);
    Grant grant = Grant.newBuilder().setAccount(account.account()).build();
    Access access =
        new Access(new DatabaseName(account.account(), "app"), grant, database.getRoute(), 0);
    ChangeEvents events =
        new ChangeEvents(
            world.await(fleet.edge(edge).subscriptions().listen(access, null)),
            new TableFilter(grant, List.of()),
            new EventIds(edge.context(), "secret"));
    behind.crash();
    ask(home, "UPDATE t SET x = 20");
    assertThat(replica.sync(database)).isEqualTo(2);
    assertThat(new String(world.await(events.next()), UTF_8)).contains("event: change");

    // It sleeps until the database has the same version again.
    edge.suspend();
    members.stream().filter(Machine::isUp).forEach(OneShard::restartEmpty);
    behind.restart();
    world.runFor(Duration.ofSeconds(10));
    world.await(
        fleet.edge(home).management().fleet().override(database.getRoute().getShard(), deadline()));
    assertThat(ask(home, "UPDATE t SET x = 30").ok()).isTrue();
    edge.resume();
    world.runFor(Duration.ofSeconds(10));

    assertThat(replica.sync(database)).isEqualTo(2);
    assertThat(new String(world.await(events.next()), UTF_8)).contains("event: reset");
  }
}
