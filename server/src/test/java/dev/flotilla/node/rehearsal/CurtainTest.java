package dev.flotilla.node.rehearsal;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.wire.status.Load;
import dev.flotilla.wire.status.NodeStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Host a has just started. */
class CurtainTest {
  private final World world = new World(1, Topologies.of("a", "b", "c"));
  private final CompletableFuture<Void> clearedUp = new CompletableFuture<>();

  /** The end of each rehearsal that was started. */
  private final List<CompletableFuture<Void>> ends = new ArrayList<>();

  private float queriesPerEdge = 2_500;
  private boolean isCatchingUp;
  private boolean leads;
  private boolean awaitsShards;

  CurtainTest() {
    world.boot(context ->
        context
            .network()
            .serve(
                NodeCalls.STATUS,
                (_, _) ->
                    completedFuture(
                        NodeStatus.newBuilder()
                            .setLoad(Load.newBuilder().addQueriesByWait(queriesPerEdge))
                            .build())));
  }

  @Test
  void inABusyFleetItRehearsesOnceItHasCaughtUp() {
    isCatchingUp = true;
    Curtain curtain = lowered();
    world.runFor(ofSeconds(3));
    assertThat(ends).isEmpty();

    isCatchingUp = false;
    world.runFor(ofSeconds(60));
    assertThat(ends).singleElement().matches(end -> !end.isDone());
    assertThat(curtain.isDown()).isTrue();
    assertThat(curtain.strainNanos()).isPositive();
    assertThat(unreadiness(curtain)).containsExactly(NodeCalls.REHEARSING);

    clearedUp.complete(null);
    world.runFor(ofMillis(1));
    assertIsUp(curtain);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void thenItTakesClientsButNoOtherNodeShouldStopUntilItsShardsAreBack(boolean doTheyCome) {
    awaitsShards = true;
    Curtain curtain = lowered();
    world.runFor(ofSeconds(2));
    clearedUp.complete(null);
    world.runFor(ofSeconds(10));
    assertThat(curtain.isDown()).isFalse();
    assertThat(curtain.strainNanos()).isZero();
    assertThat(unreadiness(curtain)).containsExactly(NodeCalls.REHEARSING);

    awaitsShards = !doTheyCome;
    world.runFor(doTheyCome ? ofMillis(200) : ofSeconds(21));
    assertIsUp(curtain);
  }

  @Test
  void aRehearsalThatFailsHoldsNothingBack() {
    Curtain curtain = lowered();
    world.runFor(ofSeconds(2));
    clearedUp.completeExceptionally(new IOException("no port is free"));
    world.runFor(ofMillis(1));

    assertIsUp(curtain);
  }

  @Test
  void aShardThatItIsGivenEndsTheRehearsal() {
    Curtain curtain = lowered();
    world.runFor(ofSeconds(2));
    leads = true;
    world.runFor(ofMillis(200));

    assertThat(ends).singleElement().matches(CompletableFuture::isDone);
    assertIsUp(curtain);
  }

  @Test
  void afterARestartOfEverythingNoneBegins() {
    Curtain curtain = lowered();
    world.runFor(ofMillis(400));
    leads = true;

    assertThatNoneBegins(curtain);
  }

  @Test
  void norInAQuietFleet() {
    queriesPerEdge = 500;
    awaitsShards = true;

    assertThatNoneBegins(lowered());
  }

  @Test
  void norWhenTheOthersAreDown() {
    world.machine("b").crash();
    world.machine("c").crash();

    assertThatNoneBegins(lowered());
  }

  @Test
  void norOnADiskWithLittleRoom() {
    world.machine("a").disk().setRoom(/* freeBytes= */ 1L << 30, /* capacityBytes= */ 8L << 30);

    assertThatNoneBegins(lowered());
  }

  private Curtain lowered() {
    Curtain curtain =
        new Curtain(world.context("a"), () -> isCatchingUp, () -> leads, () -> awaitsShards);
    curtain.lower(end -> {
      ends.add(end);
      return clearedUp;
    });
    return curtain;
  }

  private void assertThatNoneBegins(Curtain curtain) {
    world.runFor(ofMillis(200));
    assertIsUp(curtain);
    world.runFor(ofSeconds(10));
    assertThat(ends).isEmpty();
  }

  private static void assertIsUp(Curtain curtain) {
    assertThat(curtain.isDown()).isFalse();
    assertThat(curtain.strainNanos()).isZero();
    assertThat(unreadiness(curtain)).isEmpty();
  }

  private static List<String> unreadiness(Curtain curtain) {
    NodeStatus.Builder status = NodeStatus.newBuilder();
    curtain.describe(status);
    return status.getStuckList();
  }
}
