package dev.flotilla.edge.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.EdgeRig;
import dev.flotilla.edge.Wire;
import dev.flotilla.known.ExpectedToFail;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The README's known issues of the edge's HTTP server. */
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

    wire.channel.pipeline().addBefore(lastHandlerOf(wire), null, new ClosedPeer());
    wire.runFor(Duration.ofMillis(100));

    assertThat(wire.channel.isActive()).as("the request still counts as awaited").isFalse();
  }

  private static String lastHandlerOf(Wire wire) {
    return wire.channel.pipeline().lastContext().name();
  }

  /** A peer that has sent its FIN already closes in silence, and resets whatever comes then. */
  private static final class ClosedPeer extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      ReferenceCountUtil.release(message);
      promise.setFailure(new IOException("Broken pipe"));
    }
  }
}
