package dev.flotilla.edge.socket;

import com.google.common.primitives.Longs;
import dev.flotilla.runtime.Loop;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import java.time.Duration;

/**
 * Tells whether a client has read what a WebSocket has written. The kernels and proxies between
 * them take megabytes, so a finished write does not show it. The pong to a later ping does.
 */
final class Unread {
  private static final int BYTES_PER_PING = 1 << 20;

  /**
   * Without this limit, a client that answers no ping would keep its idle transactions for ever.
   */
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final Loop loop;

  private long unpingedBytes;
  private long lastPing;
  private long pingedNanos;
  private boolean awaitsPong;

  Unread(Loop loop) {
    this.loop = loop;
  }

  void onWritten(int bytes) {
    unpingedBytes += bytes;
  }

  boolean isPingDue() {
    return unpingedBytes > BYTES_PER_PING;
  }

  PingWebSocketFrame nextPing() {
    unpingedBytes = 0;
    pingedNanos = loop.nanoTime();
    awaitsPong = true;
    return new PingWebSocketFrame(Unpooled.wrappedBuffer(Longs.toByteArray(++lastPing)));
  }

  void onPong(long number) {
    if (number == lastPing) {
      awaitsPong = false;
    }
  }

  /** Whether an answer that has been written may still be behind much else. */
  boolean mayBeMuch() {
    return awaitsPong && loop.nanoTime() - pingedNanos < PATIENCE.toNanos();
  }
}
