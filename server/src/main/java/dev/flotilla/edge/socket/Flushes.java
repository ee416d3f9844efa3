package dev.flotilla.edge.socket;

import dev.flotilla.hrana.ServerMessage;
import dev.flotilla.hrana.SocketOperation;
import dev.flotilla.runtime.Loop;
import io.netty.channel.Channel;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a socket's frames leave. Most clients open a stream for each statement, and send
 * both without waiting. The reply to the first then waits for the second's, and so saves a packet.
 */
final class Flushes {
  /** A client may be waiting for such a reply after all, while its statement waits for a lock. */
  static final Duration PATIENCE = Duration.ofMillis(10);

  private final Loop loop;
  private final Channel channel;
  private final Runnable now = this::now;
  private Loop.@Nullable Timer putOff;

  Flushes(Loop loop, Channel channel) {
    this.loop = loop;
    this.channel = channel;
  }

  /** Whether it answers a request that only prepares for others. */
  static boolean mayWait(ServerMessage message) {
    return message instanceof ServerMessage.Done(_, SocketOperation.Plain operation)
        && (operation instanceof SocketOperation.OpenStream
            || operation instanceof SocketOperation.StoreText);
  }

  void now() {
    if (putOff != null) {
      putOff.cancel();
      putOff = null;
    }
    channel.flush();
  }

  void later() {
    if (putOff == null) {
      putOff = loop.schedule(PATIENCE, now);
    }
  }

  /** No other reply is about to follow. */
  void stopWaiting() {
    if (putOff != null) {
      now();
    }
  }
}
