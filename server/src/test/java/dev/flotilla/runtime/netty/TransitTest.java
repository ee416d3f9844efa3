package dev.flotilla.runtime.netty;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TransitTest {
  private final BlockingQueue<Object> seen = new LinkedBlockingQueue<>();
  @AutoClose private final NettyLoop from = new NettyLoop("from", seen::add);
  @AutoClose private final NettyLoop to = new NettyLoop("to", seen::add);

  @Test
  void whatTheOldLoopStillReadsComesFirstOnTheNewOne() throws Exception {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    Channel listener =
        from.listen(anyPort, null, channel -> from.execute(() -> move(channel))).sync().channel();

    try (Socket client = new Socket()) {
      client.connect(listener.localAddress());
      assertThat(seen.take()).isEqualTo("to: early");
      assertThat(seen.take()).isEqualTo("to: event");
      client.getOutputStream().write('x');
      assertThat(seen.take()).isEqualTo("to: x");
    }
  }

  private void move(Channel channel) {
    Transit.move(channel, to, () -> channel.pipeline().addLast(new Recorder()));
    channel.pipeline().fireChannelRead(Unpooled.copiedBuffer("early", US_ASCII));
    channel.pipeline().fireUserEventTriggered("event");
  }

  private final class Recorder extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf bytes = (ByteBuf) message;
      userEventTriggered(context, bytes.toString(US_ASCII));
      bytes.release();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      seen.add(Thread.currentThread().getName() + ": " + event);
    }
  }
}
