package dev.flotilla.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.wire.catalog.NodeRecord.State;
import dev.flotilla.wire.shard.Cursor;
import dev.flotilla.wire.shard.Follow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewaysTest {
  /** A call through a node that is stopped under it would have an unknown outcome. */
  @ParameterizedTest
  @CsvSource({"true, site-1-c, site-1-b", "false, site-3-c, site-3-b"})
  void aDrainingNodeIsNoGateway(boolean fromCentre, String gateway, String successor) {
    World world = new World(1, Topologies.fleet(3, 3, 1));
    world.boot(context -> Gateway.serve(context.network()));
    NodeContext caller = world.context(fromCentre ? "central-a" : "site-2-a");
    NodeContext callee = world.context(fromCentre ? "site-2-a" : "central-a");
    Gateways gateways = fromCentre ? Gateways.fromCentre(caller) : Gateways.toCentre(caller);
    List<String> passedBy = new ArrayList<>();
    callee
        .network()
        .serve(
            ShardCalls.FOLLOW,
            (from, _) -> {
              passedBy.add(from);
              return CompletableFuture.completedFuture(Cursor.getDefaultInstance());
            });
    Follow follow = Follow.getDefaultInstance();

    world.await(gateways.call(callee.name(), ShardCalls.FOLLOW, follow, Duration.ofSeconds(1)));
    var record = world.topology().node(gateway).toRecord();
    caller.roster().adopt(record.setState(State.DRAINING).setSequence(1).build());
    world.await(gateways.call(callee.name(), ShardCalls.FOLLOW, follow, Duration.ofSeconds(1)));

    assertThat(passedBy).containsExactly(gateway, successor);
  }
}
