package dev.flotilla.object;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.protocol.EdgeCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Machine;
import dev.flotilla.wire.shard.Answer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What becomes of an idle write transaction when the edge that it came through fails. */
class DeadEdgeTest extends OneDatabase {
  private static final String EDGE = "d";

  private Machine edge;
  private boolean hasRestarted;

  @Override
  protected List<String> hostsOfOtherShard() {
    return List.of("b", "c", EDGE);
  }

  @BeforeEach
  void makeTheSpareHostAnEdge() {
    edge = world.machine(EDGE);
    edge.boot(_ -> {});
    edge.restart();
    edge.context()
        .network()
        .serve(
            EdgeCalls.RUNS,
            (_, _) ->
                hasRestarted
                    ? failedFuture(Code.NOT_FOUND.because("the edge has restarted"))
                    : completedFuture(Empty.getDefaultInstance()));
    world.runFor(Duration.ofSeconds(1));
  }

  @Test
  void aWebSocketsLockIsFreeSoonAfterItsEdgeIsKilled() {
    assertFreedAfter(edge::crash);
  }

  @Test
  void orLosesItsPower() {
    assertFreedAfter(edge::powerLoss);
  }

  @Test
  void orHasRestarted() {
    assertFreedAfter(() -> hasRestarted = true);
  }

  @Test
  void anHttpTransactionOutlivesItsEdge() {
    String baton = begin(/* isOnWebSocket= */ false);
    var waiting = rig.send(rig.query(database, INSERT));
    edge.crash();
    world.runFor(Duration.ofSeconds(8));

    assertCommitsBefore(baton, waiting);
  }

  @Test
  void aPausedEdgeKeepsItsTransaction() {
    String baton = begin(/* isOnWebSocket= */ true);
    var waiting = rig.send(rig.query(database, INSERT));
    edge.pause();
    world.runFor(Duration.ofSeconds(4));
    edge.resume();
    world.runFor(Duration.ofSeconds(4));

    assertCommitsBefore(baton, waiting);
  }

  @Test
  void soDoesOneThatIsCutOffBriefly() {
    String baton = begin(/* isOnWebSocket= */ true);
    var waiting = rig.send(rig.query(database, INSERT));
    for (int cut = 0; cut < 5; cut++) {
      world.network().isolate(EDGE);
      world.runFor(Duration.ofMillis(700));
      world.network().heal();
      world.runFor(Duration.ofMillis(500));
    }

    assertCommitsBefore(baton, waiting);
  }

  @Test
  void orForLongWhileNoWriterWaits() {
    String baton = begin(/* isOnWebSocket= */ true);
    world.network().isolate(EDGE);
    world.runFor(Duration.ofSeconds(8));

    rig.run(rig.query(database, "COMMIT").setBaton(baton));
    assertThat(rig.number(database, COUNT)).isOne();
  }

  private String begin(boolean isOnWebSocket) {
    return rig.run(
            rig.open(database, "BEGIN", INSERT).setEdgeNode(EDGE).setEndsWithEdge(isOnWebSocket))
        .getBaton();
  }

  private void assertFreedAfter(Runnable fault) {
    begin(/* isOnWebSocket= */ true);
    var waiting = rig.send(rig.query(database, INSERT));
    world.runFor(Duration.ofSeconds(2));
    assertThat(waiting).isNotDone();

    fault.run();
    world.runFor(Duration.ofSeconds(2));

    assertThat(waiting).isCompleted();
    assertThat(rig.number(database, COUNT)).isOne();
  }

  private void assertCommitsBefore(String baton, CompletableFuture<Answer> waiting) {
    assertThat(waiting).isNotDone();
    rig.run(rig.query(database, "COMMIT").setBaton(baton));
    world.await(waiting);
    assertThat(rig.number(database, COUNT)).isEqualTo(2);
  }
}
