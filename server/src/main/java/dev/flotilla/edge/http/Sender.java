package dev.flotilla.edge.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.netty.SocketQueues;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The client of a change, which must not be made once that client has given up.
 *
 * <p>A socket that is open here proves nothing: the client's FIN may be lost or behind its request,
 * and one that has come may only end its sending. What does is that the client's kernel
 * acknowledges a byte of the answer, which it does not for a socket that has been closed.
 */
public final class Sender {
  /** A change's 2.3 s, counted from this long after it was sent, still end within 3 s. */
  private static final Duration FRESH = Duration.ofMillis(500);

  private static final Duration POLL = Duration.ofMillis(2);
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Loop loop;
  private final HttpConnection connection;
  private final Channel channel;
  private final RequestHead request;

  Sender(Loop loop, HttpConnection connection, RequestHead request) {
    this.loop = loop;
    this.connection = connection;
    this.channel = connection.channel();
    this.request = request;
  }

  /**
   * How long ago the kernel received the client's latest bytes. They wait there, unseen, while the
   * connection has not been accepted or its loop is busy. A socket that has closed cannot tell, so
   * its request counts as too old for anything.
   */
  public Duration age() {
    if (!channel.isOpen()) {
      return Duration.ofDays(1);
    }
    return channel instanceof EpollSocketChannel socket
        ? Duration.ofMillis(socket.tcpInfo().lastDataRecv())
        : Duration.ZERO;
  }

  /**
   * Fails unless the request was sent just now, or its client still waits. Call it as the request
   * ends, on the connection's loop.
   *
   * <p>Later bytes, such as TLS's {@code close_notify}, hide a request's {@link #age}. The result
   * is then the most that it can be, and otherwise zero.
   */
  public CompletableFuture<Duration> verify() {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) {
      return completedFuture(Duration.ZERO);
    }
    connection.reserveProbe();
    if (isFresh(socket.tcpInfo())) {
      return completedFuture(Duration.ZERO);
    }
    boolean wasQueued = connection.hasBacklog();
    long earliestNanos = connection.earliestArrivalNanos();
    return probe(socket)
        .thenApply(waits -> {
          if (!waits) {
            throw Code.UNAVAILABLE.because("the client is out of reach, so nothing was changed");
          }
          return wasQueued || connection.hasMoreInput() || !SocketQueues.isAllRead(socket)
              ? Duration.ofNanos(loop.nanoTime() - earliestNanos)
              : Duration.ZERO;
        });
  }

  /** Whether the client is seen to wait after this call. It is for any thread, and never fails. */
  public CompletableFuture<Boolean> isWaiting() {
    return channel instanceof EpollSocketChannel socket
        ? completedFuture(socket).thenComposeAsync(this::probe, loop)
        : completedFuture(channel.isActive());
  }

  /**
   * A request that is not pipelined was sent after the last answer, or the handshake. But a
   * handshake whose end was lost is completed by the request, however late.
   */
  private boolean isFresh(EpollTcpInfo tcp) {
    return !connection.hasBacklog()
        && !connection.patience().mayHaveSlept()
        && tcp.totalRetrans() == 0
        && tcp.lastDataSent() < FRESH.toMillis()
        && loop.nanoTime() - connection.patience().requestAwaitedNanos() < FRESH.toNanos();
  }

  private CompletableFuture<Boolean> probe(EpollSocketChannel socket) {
    ChannelFuture write = connection.probe(request);
    if (write == null) {
      return completedFuture(false);
    }
    // The delay also lets the connection take what was read along with the request.
    return Futures.delay(loop, POLL)
        .thenCompose(_ ->
            Futures.poll(
                loop, POLL, PATIENCE, () -> !socket.isOpen() || HangUpProbe.isTaken(write, socket)))
        .thenApply(ended -> ended && socket.isOpen());
  }
}
