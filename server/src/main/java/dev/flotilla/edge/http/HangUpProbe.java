package dev.flotilla.edge.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.flotilla.runtime.Loop;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.time.Duration;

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
    sendNext();
  }

  /** Gives the number of the response's bytes that have been sent already. */
  int stop() {
    timer.cancel();
    return sentBytes;
  }

  private void sendNext() {
    if (sentBytes < START_OF_RESPONSE.length && channel.isActive()) {
      timer = loop.schedule(FIRST_PAUSE.multipliedBy(1L << sentBytes), this::sendNext);
      channel.writeAndFlush(
          Unpooled.wrappedBuffer(START_OF_RESPONSE, sentBytes++, 1), channel.voidPromise());
    }
  }
}
