package dev.flotilla.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Int64Value;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.transport.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WorldTest {
  private static final Method<Int64Value, Int64Value> ECHO =
      new Method<>(1, "echo", Method.Lane.REQUEST, Int64Value.parser(), Int64Value.parser());
  private static final byte[] KEY = {1};

  private final World world = new World(1, Topologies.of("a", "b"));
  private final List<Long> heard = new ArrayList<>();

  @BeforeEach
  void serveEcho() {
    world.boot(context ->
        context
            .network()
            .serve(
                ECHO,
                (_, request) -> {
                  heard.add(request.getValue());
                  return CompletableFuture.completedFuture(request);
                }));
    world.await(echo(-1));
    heard.clear();
  }

  @Test
  void aLaneKeepsItsOrderUnderDelay() {
    world.network().setDelay(0.5, ofMillis(20));
    LongStream.range(0, 50).forEach(this::echo);
    world.runFor(ofSeconds(1));
    assertThat(heard).hasSize(50).isSorted();
  }

  @Test
  void aFurtherLoopKeepsItsOrderAndPausesWithItsProcess() {
    Loop further = world.machine("a").newLoop().loop();
    world.machine("a").pause();
    LongStream.range(0, 200).forEach(number -> further.execute(() -> heard.add(number)));
    world.runFor(ofSeconds(1));
    assertThat(heard).isEmpty();

    world.machine("a").resume();
    world.runFor(ofSeconds(1));
    assertThat(heard).hasSize(200).isSorted();
  }

  @Test
  void onlyItsOwnerMayTouchALoopsState() {
    NodeContext node = world.context("a");
    Loop further = world.machine("a").newLoop().loop();
    List<Runnable> trespasses =
        List.of(
            () -> node.background().execute(() -> echo(1)),
            () -> node.loop().execute(further::checkOwner),
            () -> further.execute(() -> echo(2)));
    for (Runnable trespass : trespasses) {
      trespass.run();
      assertThatThrownBy(() -> world.runFor(ofSeconds(1)))
          .hasMessageContaining("touches another loop's state");
    }
    assertThat(heard).isEmpty();
  }

  @Test
  void aCrashIsNoticedAtOnce() {
    var inFlight = echo(1);
    world.machine("b").crash();
    assertThat(world.awaitFailure(inFlight).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(world.awaitFailure(echo(2)).code()).isEqualTo(Code.UNREACHABLE);
    assertThat(world.nanos()).isLessThan(ofMillis(20).toNanos());

    world.machine("b").restart();
    world.runFor(ofMillis(100));
    world.await(echo(3));
    assertThat(heard).containsExactly(3L);
  }

  @Test
  void aPausedPeerFallsSilentAndThenActsLate() {
    world.machine("b").pause();
    assertThat(world.awaitFailure(echo(1)).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(world.awaitFailure(echo(2)).code()).isEqualTo(Code.UNREACHABLE);
    assertThat(heard).isEmpty();

    world.machine("b").resume();
    world.runFor(ofMillis(100));
    assertThat(heard).containsExactly(1L);
  }

  @Test
  void aOneWayCutLosesOnlyTheAnswer() {
    world.network().cut("b", "a");
    assertThat(world.awaitFailure(echo(1)).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(heard).containsExactly(1L);
  }

  @Test
  void aTimerNeverFiresEarlyAndDiesWithItsProcess() {
    Loop loop = world.context("a").loop();
    long start = loop.nanoTime();
    loop.repeat(ofSeconds(1), ofSeconds(1), () -> heard.add(loop.nanoTime() - start));
    world.runFor(ofMillis(1500));
    world.machine("a").restart();
    world.runFor(ofSeconds(5));
    assertThat(heard).singleElement().matches(nanos -> nanos >= 1_000_000_000);
  }

  @Test
  void powerLossKeepsWhatWasSyncedAndChangesTheIncarnation() {
    Store before = world.context("a").store();
    long incarnation = before.incarnation();
    before.write(new Batch().put(Space.LOG, KEY, new byte[] {7}));
    world.await(before.sync());
    world.machine("a").restart();
    assertThat(world.context("a").store().incarnation()).isEqualTo(incarnation);

    world.machine("a").powerLoss();
    world.machine("a").restart();
    assertThat(world.context("a").store().get(Space.LOG, KEY)).containsExactly(7);
    assertThat(world.context("a").store().incarnation()).isNotEqualTo(incarnation);
  }

  @Test
  void aFailedSyncStopsTheNode() {
    world.machine("a").disk().setFailing(true);
    world.context("a").store().write(new Batch().put(Space.LOG, KEY, new byte[] {7}));
    var sync = world.context("a").store().sync();
    world.runFor(ofSeconds(1));
    assertThat(sync).isNotDone();
    assertThat(world.machine("a").isUp()).isFalse();
  }

  @Test
  void anExceptionThatIsOnlyLoggedFailsTheRun() {
    world.context("a").loop().execute(() -> Failure.of(new IllegalStateException("planted")));
    assertThatThrownBy(() -> world.runFor(ofSeconds(1))).hasMessageContainingAll("on a", "planted");
  }

  @Test
  void aBugThatACallbackSwallowsFailsTheRun() {
    echo(1).thenRun(() -> heard.get(7));
    assertThatThrownBy(() -> world.runFor(ofSeconds(1)))
        .hasCauseInstanceOf(IndexOutOfBoundsException.class);

    world.machine("b").crash();
    echo(2).whenComplete((_, _) -> heard.get(7));
    assertThatThrownBy(() -> world.runFor(ofSeconds(1)))
        .hasCauseInstanceOf(IndexOutOfBoundsException.class);
  }

  private CompletableFuture<Int64Value> echo(long value) {
    return world.context("a").network().call("b", ECHO, Int64Value.of(value), ofSeconds(30));
  }
}
