package dev.flotilla.edge.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.flotilla.runtime.Loop;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Tells a client that has hung up from one that has only finished sending, and waits for its
 * answer. Both have sent a FIN. But a socket that is closed resets the connection when a byte
 * arrives, so the probe sends the bytes with which every response starts, one at a time.
 */
final class HangUpProbe {
  private static final byte[] START_OF_RESPONSE = "HTTP/1.1 ".getBytes(US_ASCII);

  /** It doubles each time, because a reset may take any round trip, and shows at the next write. */
  private static final Duration FIRST_PAUSE = Duration.ofMillis(10);

  private final Loop loop;
  private final Channel channel;
  private Loop.Timer timer = () -> {};
  private int sentBytes;

  HangUpProbe(Loop loop, Channel channel) {
    this.loop = loop;
    this.channel = channel;
  }

  /** Gives the number of the response's bytes that have been sent already. */
  int stop() {
    timer.cancel();
    return sentBytes;
  }

  /** Sends bytes until the channel closes, or there are none left. */
  void repeat() {
    Duration pause = FIRST_PAUSE.multipliedBy(1L << sentBytes);
    if (sendNext() != null) {
      timer = loop.schedule(pause, this::repeat);
    }
  }

  /** Null if no byte can be sent. */
  @Nullable ChannelFuture sendNext() {
    if (sentBytes == START_OF_RESPONSE.length || !channel.isActive()) {
      return null;
    }
    return channel
        .writeAndFlush(Unpooled.wrappedBuffer(START_OF_RESPONSE, sentBytes++, 1))
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }
}
