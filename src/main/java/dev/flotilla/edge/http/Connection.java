package dev.flotilla.edge.http;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's requests, taken strictly one after another. While one is being answered, later ones
 * wait and the socket is not read, so pipelined requests keep their order and cost no memory.
 */
final class Connection extends ChannelInboundHandlerAdapter implements Occupant {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  /** Longer than clients keep an idle connection, so they never write to one that is closing. */
  private static final Duration IDLE = Duration.ofMinutes(15);

  /** How long a client may take to send its first request's head, or the next part of a body. */
  private static final Duration SENDING = Duration.ofSeconds(15);

  /** How long it may take to take an answer, or a piece of a streamed one. */
  private static final Duration TAKING = Duration.ofMinutes(2);

  private final HttpServer server;
  private final Channel channel;
  private final boolean admitted;
  private final Queue<HttpObject> backlog = new ArrayDeque<>();
  private @Nullable Exchange current;
  private boolean draining;
  private boolean resetOnClose;
  private boolean awaitingClient;
  private long deadlineNanos;
  private long awaitedSinceNanos;
  private Occupant occupant = this;

  Connection(HttpServer server, Channel channel, boolean admitted) {
    this.server = server;
    this.channel = channel;
    this.admitted = admitted;
    awaitClient(SENDING);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    backlog.add((HttpObject) message);
    drain();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    dropBacklog();
    if (current != null) {
      current.abort();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException || cause instanceof DecoderException)) {
      LOG.error("Closing a client's connection after an unexpected exception", cause);
    }
    close();
  }

  Channel channel() {
    return channel;
  }

  /** False if the server already had too many connections. */
  boolean isAdmitted() {
    return admitted;
  }

  boolean isBusy() {
    return current != null;
  }

  boolean speaksHttp() {
    return occupant == this;
  }

  void awaitBody() {
    awaitClient(SENDING);
  }

  /** Gives more time for a body that is being kept, and so goes on counting as stalled. */
  void awaitRestOfBody() {
    deadlineNanos = server.loop().nanoTime() + SENDING.toNanos();
  }

  /** Gives the client back the time for which the service kept it from sending. */
  void excuse(long nanos) {
    deadlineNanos += nanos;
  }

  void awaitTaking() {
    awaitClient(TAKING);
  }

  /** The service bounds its own time. */
  void awaitService() {
    awaitingClient = false;
  }

  /** The current request has been read and answered in full. */
  void onFinished() {
    current = null;
    awaitClient(IDLE);
    drain();
  }

  /** Leaves the channel to another protocol. */
  void handOver(Response.Upgrade upgrade, HttpRequest head) {
    dropBacklog();
    current = null;
    channel.pipeline().remove(this);
    FullHttpRequest handshake =
        new DefaultFullHttpRequest(head.protocolVersion(), head.method(), head.uri());
    handshake.headers().set(head.headers());
    occupant = upgrade.take(channel, handshake);
  }

  /** This, or what has taken the channel over. */
  Occupant occupant() {
    return occupant;
  }

  boolean isOverdue(long nowNanos) {
    return awaitingClient && nowNanos - deadlineNanos > 0;
  }

  void timeOut() {
    if (current != null && current.awaitsSink()) {
      dismiss(Code.UNAVAILABLE.because("the edge could not pass the body on in time"));
      return;
    }
    dismiss(
        Code.TOO_SLOW.because(
            "the limit on sending each %d bytes of a body is %d s"
                .formatted(Exchange.PROGRESS_BYTES, SENDING.toSeconds())));
  }

  @Override
  public long stalledNanos(long nowNanos) {
    return awaitingClient ? nowNanos - awaitedSinceNanos : 0;
  }

  @Override
  public boolean holdsMemory() {
    return current != null && current.holdsMemory();
  }

  @Override
  public void dismiss(Failure reason) {
    if (current != null) {
      current.cutShort(reason);
    }
    close();
  }

  /** The kernel keeps the setting, so it also holds if this process is killed. */
  void resetOnClose(boolean on) {
    if (resetOnClose != on) {
      resetOnClose = on;
      channel.config().setOption(ChannelOption.SO_LINGER, on ? 0 : -1);
    }
  }

  void close() {
    if (resetOnClose && channel.isOpen()) {
      // Past TLS, which would first tell the client that the stream is whole.
      channel.pipeline().firstContext().close();
    } else {
      channel.close();
    }
  }

  private void awaitClient(Duration patience) {
    awaitingClient = true;
    awaitedSinceNanos = server.loop().nanoTime();
    deadlineNanos = awaitedSinceNanos + patience.toNanos();
  }

  private void dropBacklog() {
    backlog.forEach(ReferenceCountUtil::release);
    backlog.clear();
  }

  /** Passes on what has been read, as far as it is wanted. */
  void drain() {
    if (draining) {
      return;
    }
    draining = true;
    while (!backlog.isEmpty() && (current == null || current.wantsContent())) {
      HttpObject message = backlog.remove();
      try {
        take(message);
      } finally {
        ReferenceCountUtil.release(message);
      }
    }
    draining = false;
    channel.config().setAutoRead(backlog.isEmpty());
  }

  private void take(HttpObject message) {
    if (message instanceof HttpRequest head) {
      current = new Exchange(server, this, head);
      current.begin();
    } else if (current != null) {
      current.onContent((HttpContent) message);
    }
  }
}
