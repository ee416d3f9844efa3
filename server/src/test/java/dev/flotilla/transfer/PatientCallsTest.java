package dev.flotilla.transfer;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.copy.TakeSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PatientCallsTest {
  private static final class OneShard implements ShardClient.Directory {
    @Override
    public CompletableFuture<Placement> placement(int shard) {
      return completedFuture(known().getFirst());
    }

    @Override
    public List<Placement> known() {
      return List.of(Placement.newBuilder().addMembers("b").build());
    }
  }

  @Test
  void aLargeReadOutlastsFiveSecondsOfRefusals() {
    World world = new World(1, Topologies.of("a", "b"));
    world.boot(_ -> {});
    NodeContext edge = world.context("a");
    PatientCalls leaders = new PatientCalls(edge.loop(), new ShardClient(edge, new OneShard()));

    var read =
        leaders.<String>readLarge(() ->
            world.nanos() < Duration.ofSeconds(5).toNanos()
                ? CompletableFuture.failedFuture(Code.OUTCOME_UNKNOWN.because("the link is busy"))
                : completedFuture("pages"));

    assertThat(world.await(read)).isEqualTo("pages");
  }

  @Test
  void aReadOutlastsAFailoverButNotHalfOfAQuerysTime() {
    World world = new World(1, Topologies.of("a", "b"));
    world.boot(_ -> {});
    world.machine("b").crash();
    NodeContext edge = world.context("a");
    PatientCalls leaders = new PatientCalls(edge.loop(), new ShardClient(edge, new OneShard()));

    var read =
        leaders.read(
            Route.getDefaultInstance(), CopyCalls.SNAPSHOT, TakeSnapshot.getDefaultInstance());

    assertThat(world.awaitFailure(read).code()).isEqualTo(Code.UNAVAILABLE);
    assertThat(Duration.ofNanos(world.nanos()))
        .isBetween(Duration.ofSeconds(10), Duration.ofSeconds(17));
  }
}
