package dev.flotilla.edge.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.netty.SocketQueues;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.epoll.EpollSocketChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tells a client that has hung up from one that has only finished sending, and waits for its
 * answer. Both have sent a FIN. But a socket that is closed resets the connection when a byte
 * arrives, so the probe sends the bytes with which every response starts, one at a time.
 */
final class HangUpProbe {
  private static final byte[] START_OF_RESPONSE = "HTTP/1.1 ".getBytes(US_ASCII);

  /** So many are left for the moments when a write is about to commit. */
  private static final int KEPT_BYTES = 4;

  /** Each pause is four times the one before. */
  private static final Duration FIRST_PAUSE = Duration.ofMillis(20);

  private static final Duration POLL = Duration.ofMillis(2);

  /** For a byte to be acknowledged or refused. Other writers may be waiting meanwhile. */
  private static final Duration PATIENCE = Duration.ofMillis(900);

  private static final int TCP_ESTABLISHED = 1;
  private static final int TCP_CLOSE = 7;

  private final Loop loop;
  private final Channel channel;
  private Loop.Timer timer = () -> {};
  private int sentBytes;

  HangUpProbe(Loop loop, Channel channel) {
    this.loop = loop;
    this.channel = channel;
  }

  /** Whether it has only been reserved, as it is for each management call that changes anything. */
  boolean isUnused() {
    return sentBytes == 0;
  }

  /** Gives the number of the response's bytes that have been sent already. */
  int stop() {
    timer.cancel();
    return sentBytes;
  }

  /** Checks now and then, with the bytes that it can spare. */
  void repeat() {
    if (sentBytes < START_OF_RESPONSE.length - KEPT_BYTES && channel.isActive()) {
      timer = loop.schedule(FIRST_PAUSE.multipliedBy(1L << (2 * sentBytes)), this::repeat);
      var _ = check();
    }
  }

  /**
   * Sends a byte, and says whether the client took it. A reset closes the channel. A client that
   * has no room for the byte is there too: to close a socket with unread bytes is to reset it.
   */
  CompletableFuture<Boolean> check() {
    if (sendNext() == null) {
      return completedFuture(false);
    }
    if (!(channel instanceof EpollSocketChannel socket)) {
      return completedFuture(channel.isActive());
    }
    return Futures.poll(
            loop, POLL, PATIENCE, () -> isReset(socket) || socket.tcpInfo().unacked() == 0)
        .thenApply(answered -> {
          if (isReset(socket)) {
            socket.close();
            return false;
          }
          return answered;
        });
  }

  static boolean isTaken(ChannelFuture write, EpollSocketChannel socket) {
    return write.isSuccess() && SocketQueues.isAllAcknowledged(socket);
  }

  /** False once the kernel has the client's FIN, whether or not the loop has heard of it. */
  static boolean isEstablished(EpollSocketChannel socket) {
    return socket.isOpen() && socket.tcpInfo().state() == TCP_ESTABLISHED;
  }

  private static boolean isReset(EpollSocketChannel socket) {
    return !socket.isOpen() || socket.tcpInfo().state() == TCP_CLOSE;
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
