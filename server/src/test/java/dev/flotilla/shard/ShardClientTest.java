package dev.flotilla.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.wire.catalog.NodeRecord.State;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Query;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardClientTest implements ShardClient.Directory {
  private final World world = new World(1, Topologies.of("edge", "a", "b", "c"));
  private Placement placement =
      Placement.newBuilder().addAllMembers(List.of("a", "b", "c")).build();
  private ShardClient client;
  private String leader = "";
  private String hint = "";
  private CompletableFuture<Answer> reply = completedFuture(Answer.getDefaultInstance());
  private int asked;

  @BeforeEach
  void boot() {
    world.boot(context ->
        context
            .network()
            .serve(
                ShardCalls.QUERY,
                (_, _) -> {
                  asked++;
                  return context.name().equals(leader)
                      ? reply
                      : failedFuture(Failure.notLeader("", hint));
                }));
    client = new ShardClient(world.context("edge"), this);
  }

  @Test
  void callsThatWaitForAnElectionDoNotEachKeepAsking() {
    var calls = Stream.generate(this::call).limit(1_000).toList();
    world.runFor(Duration.ofSeconds(2));
    leader = "c";
    world.runFor(Duration.ofMillis(200));

    assertThat(calls).allSatisfy(call -> assertThat(call).isCompleted());
    assertThat(asked).isLessThan(4_200);
  }

  @Test
  void everyWaitingCallEndsWhenNoLeaderAppears() {
    var calls = Stream.generate(this::call).limit(1_000).toList();
    world.runFor(Duration.ofMillis(5_200));

    assertThat(calls).allSatisfy(call -> assertThat(call).isCompletedExceptionally());
    assertThat(world.awaitFailure(calls.getLast()).code()).isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void aCallThatALeaderHeldForLongFollowsItsSuccessor() {
    CompletableFuture<Answer> held = new CompletableFuture<>();
    leader = "a";
    reply = held;
    CompletableFuture<Answer> call = call();
    world.runFor(Duration.ofSeconds(9));

    leader = "b";
    reply = completedFuture(Answer.getDefaultInstance());
    held.completeExceptionally(Code.NOT_LEADER.because("it has handed over"));
    world.runFor(Duration.ofMillis(200));

    assertThat(call).isCompleted();
  }

  @Test
  void noCallWaitsForAFormerLeaderThatWasDrainedAndSwitchedOff() {
    leader = "a";
    world.await(call());
    hearThat("a", State.DRAINING);
    world.await(call());
    assertThat(asked).isEqualTo(2);

    leader = "b";
    placement = Placement.newBuilder().addAllMembers(List.of("b", "c")).build();
    world.machine("a").powerLoss();
    CompletableFuture<Answer> call = call();
    world.runFor(Duration.ofMillis(20));

    assertThat(call).isCompleted();
  }

  @ParameterizedTest
  @CsvSource({"DRAINING, true", "DRAINED, false"})
  void aRedirectCountsForMoreThanAnOldPlacementUnlessItNamesADrainedNode(
      State state, boolean followed) {
    placement = Placement.newBuilder().addAllMembers(List.of("b", "c")).build();
    leader = "a";
    hint = "a";
    hearThat("a", state);
    CompletableFuture<Answer> call = call();
    world.runFor(Duration.ofMillis(20));

    assertThat(call.isDone()).isEqualTo(followed);
  }

  private void hearThat(String node, State state) {
    var record = world.topology().node(node).toRecord().setState(state).setSequence(1);
    world.context("edge").roster().adopt(record.build());
  }

  private CompletableFuture<Answer> call() {
    return client.call(1, ShardCalls.QUERY, Query.getDefaultInstance(), Duration.ofSeconds(30));
  }

  @Override
  public CompletableFuture<Placement> placement(int shard) {
    return completedFuture(placement);
  }

  @Override
  public List<Placement> known() {
    return List.of(placement);
  }
}
