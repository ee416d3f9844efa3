package dev.flotilla.edge.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.EdgeRig;
import dev.flotilla.edge.Wire;
import dev.flotilla.protocol.EdgeCalls;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.shard.Attempts;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The node's loop answers hosts about attempts that a client loop has sent, and may end at any
 * moment. The simulator fails the test if it touches such a query.
 */
class AttemptsOfClientLoopsTest {
  private final EdgeRig rig = new EdgeRig();
  private final Network host = rig.world.context("host").network();
  private final String token = rig.token(rig.peers.create("app", 1000));
  private final Wire wire = rig.connectToSideLoop();
  private Attempts attempt = Attempts.getDefaultInstance();

  @BeforeEach
  void sendFromTheClientLoop() {
    String write =
        Wire.request(
            "POST",
            "/db/acme/app/v3/pipeline",
            token,
            "{\"requests\":[{\"type\":\"execute\",\"stmt\":{\"sql\":\"DELETE FROM t\"}}]}");
    for (int i = 0; i < 5; i++) {
      wire.send(write);
      assertThat(wire.receive().status()).isEqualTo(200);
    }
    rig.peers.queryTime = Duration.ofSeconds(2);
    wire.send(write);
    wire.runFor(Duration.ofSeconds(1));
    attempt = Attempts.newBuilder().addAttempts(rig.peers.queries.getLast().getAttempt()).build();
  }

  @Test
  void itIsAwaitedUntilItHasEnded() {
    host.send("edge", EdgeCalls.HEAVY, attempt);
    Attempts look = attempt.toBuilder().setCheckClients(true).build();

    assertThat(ask(attempt).getAttemptsList()).isEqualTo(attempt.getAttemptsList());
    assertThat(ask(look).getAttemptsList()).isEqualTo(attempt.getAttemptsList());
    assertThat(wire.receive().status()).isEqualTo(200);
    assertThat(ask(look).getAttemptsList()).isEmpty();
  }

  @Test
  void itsTokenIsVouchedForOnceItsClientHasGone() {
    wire.channel.close();

    Attempts answer = ask(attempt);

    assertThat(answer.getAttemptsList()).isEmpty();
    assertThat(answer.getVouchedForList()).isEqualTo(attempt.getAttemptsList());
  }

  private Attempts ask(Attempts question) {
    return rig.world.await(host.call("edge", EdgeCalls.AWAITED, question, Duration.ofSeconds(1)));
  }
}
