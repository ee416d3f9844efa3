package dev.flotilla.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.World;
import dev.flotilla.storage.Records;
import dev.flotilla.transport.Caller;
import dev.flotilla.transport.Method;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodePollTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration ROUND_TRIP = Duration.ofMillis(300);
  private static final Duration HANDSHAKE_CPU = Duration.ofMillis(7);
  private static final List<String> NODES =
      IntStream.range(0, 1_000).mapToObj(i -> "n" + i).toList();

  private final World world =
      new World(1, new Topology(List.of(new Topology.Node("e", "s", "r", Set.of(Role.EDGE)))));
  private final Set<String> dead = new HashSet<>();
  private final Map<String, Long> lastAskedNanos = new HashMap<>();
  private final NodePoll nodePoll = new NodePoll(new DistantNodes());

  @Test
  void firstCallReachesEveryNodeOfALargeFleet() {
    assertThat(ask()).containsExactlyInAnyOrderElementsOf(NODES);
  }

  @Test
  void evenTheFirstAnswersAreOfOneMoment() {
    ask();
    assertThat(Set.copyOf(lastAskedNanos.values())).hasSize(1);
  }

  @Test
  void laterCallsTakeOneRoundTrip() {
    ask();
    long startNanos = world.nanos();

    assertThat(ask()).hasSameSizeAs(NODES);
    assertThat(Duration.ofNanos(world.nanos() - startNanos)).isEqualTo(ROUND_TRIP);
  }

  @Test
  void nodesThatAreDownAreLeftOutUntilTheyReturn() {
    dead.addAll(NODES.subList(0, 100));
    assertThat(ask()).containsExactlyInAnyOrderElementsOf(NODES.subList(100, NODES.size()));

    dead.clear();
    assertThat(ask()).hasSameSizeAs(NODES);
  }

  private Set<String> ask() {
    return world
        .await(nodePoll.ask(NODES, NodeCalls.STATUS, Empty.getDefaultInstance(), TIMEOUT))
        .keySet();
  }

  /** A first call to a node takes three more round trips, and its turn on the caller's core. */
  private final class DistantNodes implements Caller {
    private final Set<String> connected = new HashSet<>();
    private long coreFreeNanos;

    @Override
    public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
        String node, Method<Q, A> method, Q request, Duration timeout) {
      lastAskedNanos.put(node, world.nanos());
      CompletableFuture<A> result = new CompletableFuture<>();
      world.after(timeout, () -> result.completeExceptionally(Code.UNREACHABLE.because("late")));
      if (!dead.contains(node)) {
        world.after(
            connected.add(node) ? dial().plus(ROUND_TRIP) : ROUND_TRIP,
            () -> result.complete(Records.parse(method.answer(), new byte[0])));
      }
      return result;
    }

    private Duration dial() {
      coreFreeNanos = Math.max(coreFreeNanos, world.nanos()) + HANDSHAKE_CPU.toNanos();
      return ROUND_TRIP.multipliedBy(3).plusNanos(coreFreeNanos - world.nanos());
    }
  }
}
