package dev.flotilla.edge.socket;

import com.google.common.primitives.Longs;
import dev.flotilla.runtime.Loop;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Waits for the messages that a client has sent in one go, of which only the first have arrived.
 * The pong to a ping comes behind them all.
 */
final class MessagesInFlight {
  /** For a client that answers no ping. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private record Ping(long number, CompletableFuture<Void> answered) {}

  private final Loop loop;
  private final Queue<Ping> unanswered = new ArrayDeque<>();
  private Consumer<PingWebSocketFrame> writer = PingWebSocketFrame::release;

  /** It counts down, since the pings of {@link Unread} count up. */
  private long lastPing;

  MessagesInFlight(Loop loop) {
    this.loop = loop;
  }

  void pingThrough(Consumer<PingWebSocketFrame> socket) {
    writer = socket;
  }

  /** Completes on the loop, and never fails. */
  CompletableFuture<Void> awaitAll() {
    Ping ping = new Ping(--lastPing, new CompletableFuture<>());
    unanswered.add(ping);
    loop.schedule(PATIENCE, () -> onPong(ping.number()));
    writer.accept(new PingWebSocketFrame(Unpooled.wrappedBuffer(Longs.toByteArray(ping.number()))));
    return ping.answered();
  }

  boolean isIdle() {
    return unanswered.isEmpty();
  }

  /** A client may answer only the latest of several pings. */
  void onPong(long number) {
    while (!unanswered.isEmpty() && unanswered.element().number() >= number) {
      unanswered.remove().answered().complete(null);
    }
  }
}
