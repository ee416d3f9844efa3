package dev.flotilla.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.EdgeRig;
import dev.flotilla.edge.Wire;
import dev.flotilla.known.ExpectedToFail;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The known issues of the edge's HTTP server. */
class KnownBugsTest {
  @Test
  @ExpectedToFail("the request still counts as awaited")
  void aClientThatHangsUpLongAfterItFinishedSendingIsNoticed() {
    EdgeRig rig = new EdgeRig();
    String token = rig.token(rig.peers.create("app", 1000));
    rig.peers.queryTime = Duration.ofSeconds(8);
    Wire wire = rig.connect();
    String body = "{\"requests\":[{\"type\":\"execute\",\"stmt\":{\"sql\":\"DELETE FROM t\"}}]}";
    wire.send(Wire.request("POST", "/db/acme/app/v2/pipeline", token, body));
    wire.channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    wire.runFor(Duration.ofSeconds(4));
    assertThat(wire.channel.isActive()).isTrue();

    wire.closeInSilence();
    wire.runFor(Duration.ofMillis(100));

    assertThat(wire.channel.isActive()).as("the request still counts as awaited").isFalse();
  }
}
