package dev.flotilla.edge.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.flotilla.edge.http.parse.Head;
import dev.flotilla.edge.http.parse.RefusedHead;
import dev.flotilla.limits.Charge;
import dev.flotilla.limits.guard.MemoryTab;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.netty.DirectSocket;
import dev.flotilla.runtime.netty.LoopBalance;
import dev.flotilla.runtime.netty.SocketQueues;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's requests, taken strictly one after another. While one is being answered, later ones
 * wait and the socket is not read, so pipelined requests keep their order and cost one read of
 * memory. If the edge has no room for that, the connection ends after the answer, and they never
 * run.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter
    implements Occupant, DirectSocket.Receiver {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** A request of up to this size may still take a shortcut if it comes in several reads. */
  private static final int GATHERED_BYTES = 8 << 10;

  /** The kernel dates what it receives no more finely than this. */
  private static final long KERNEL_TICK_MILLIS = 10;

  /** Less than this is part of what a connection costs. */
  private static final int BLOCK_BYTES = 2 << 10;

  private enum State {
    /** It has no request, or only a part of a head. */
    IDLE,
    /** It has the head of a request for a shortcut, and a part of the body. */
    GATHERING,
    /** It has a part of a head that will be refused. */
    REFUSING,
    /** A shortcut has its request, or the client has yet to take that one's answer. */
    SHORTCUT,
    EXCHANGE,
    /** The channel has gone to another loop, and has another object there. */
    MOVED
  }

  final HangUpCheck hangUpCheck =
      new HangUpCheck() {
        @Override
        public boolean isNeeded() {
          long nowNanos = server.loop().nanoTime();
          return hasSentFin || inputEnded || readingPaused || noticedUpTo(nowNanos) != nowNanos;
        }

        @Override
        public long noticedUpTo(long nowNanos) {
          return server.pulse().attentiveAt(nowNanos);
        }

        @Override
        public boolean hasSentFin() {
          return hasSentFin;
        }

        @Override
        public CompletableFuture<Boolean> run() {
          return completedFuture(null).thenComposeAsync(_ -> checkIfOwed(), server.loop());
        }
      };

  final LoopBalance.Member member = new LoopBalance.Member();

  /** For the current request, once its tenant is known. */
  final MemoryTab tab;

  /** For the head of the current request, if that is long. */
  final Charge headCharge;

  private final Charge unreadCharge;
  private final HttpServer server;
  private final Channel channel;
  private final @Nullable DirectSocket plain;
  private final boolean admitted;
  private final Patience patience;
  private final ShortExchange shortExchange;

  private State state = State.IDLE;
  private @Nullable Exchange current;
  private @Nullable RefusedHead refused;

  /** What has been read and not used, from {@link #position} on. Usually there is nothing. */
  private @Nullable Buffer unread;

  private int position;
  private boolean consuming;
  private volatile boolean readingPaused;
  private long backlogSinceNanos;
  private volatile boolean inputEnded;

  /** Set before the bytes that came with the FIN are read, and so before {@link #inputEnded}. */
  private volatile boolean hasSentFin;

  private @Nullable HangUpProbe probe;

  /** If it has come from another loop: when, and up to when that one had read it. */
  private record Arrival(long nanos, long readUpToNanos) {}

  private @Nullable Arrival arrival;
  private boolean resetOnClose;
  private boolean endless;
  private boolean hasDroppedInput;
  private Occupant occupant = this;

  HttpConnection(HttpServer server, Channel channel, boolean admitted, Patience patience) {
    this.server = server;
    this.tab = server.memoryGuard().newTab();
    this.channel = channel;
    this.plain = DirectSocket.of(channel);
    this.admitted = admitted;
    this.patience = patience;
    Budget budget = server.service().budget();
    this.headCharge = new Charge(Budget.NOBODY, BLOCK_BYTES, budget::holdRequest);
    this.unreadCharge = new Charge(Budget.NOBODY, BLOCK_BYTES, budget::holdUnread);
    this.shortExchange = new ShortExchange(server, this);
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    DirectSocket.onPeerEnded(channel, this::onPeerEnded);
    if (plain != null) {
      plain.readFor(this, HttpServer.READS_PER_TURN);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    try {
      onReceived(bytes);
    } finally {
      bytes.release();
    }
  }

  @Override
  public void onReceived(ByteBuf bytes) {
    Buffer input = unread == null ? server.input().clear() : unread;
    int at = input.extend(bytes.readableBytes());
    bytes.readBytes(input.array(), at, input.size() - at);
    consume(input);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent || event == SslCloseCompletionEvent.SUCCESS) {
      inputEnded = true;
      resume();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    tab.clear();
    dropUnread();
    headCharge.set(0);
    if (current != null) {
      current.abort();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    onBroken(cause);
  }

  @Override
  public void onBroken(Throwable cause) {
    if (!(cause instanceof IOException || cause instanceof DecoderException)) {
      LOG.error("Closing a client's connection after an unexpected exception", cause);
    }
    close();
  }

  private void onPeerEnded() {
    hasSentFin = true;
    channel.attr(Occupant.HAS_SENT_FIN).set(true);
  }

  Channel channel() {
    return channel;
  }

  Patience patience() {
    return patience;
  }

  /** False if the server already had too many connections. */
  boolean isAdmitted() {
    return admitted;
  }

  @Override
  public boolean isBusy() {
    return state != State.IDLE;
  }

  @Override
  public void onStopping(StopPhase phase) {
    if (endless || (phase == StopPhase.CUT_OFF && !isBusy())) {
      close();
    }
  }

  private boolean speaksHttp() {
    return occupant == this && state != State.MOVED;
  }

  /** This, or what has taken the channel over. */
  Occupant occupant() {
    return occupant;
  }

  /** Makes an exchange of the current request. {@code head} must have bytes of its own. */
  Exchange open(Head head) {
    state = State.EXCHANGE;
    current = new Exchange(server, this, head);
    return current;
  }

  /** The current request has been read and answered in full. */
  void onFinished() {
    tab.clear();
    headCharge.set(0);
    if (hasDroppedInput) {
      close();
      return;
    }
    boolean wasShortcut = state == State.SHORTCUT;
    state = State.IDLE;
    current = null;
    patience.awaitRequest();
    resume();
    if (wasShortcut && isAtRest()) {
      server.offerToMove(this, patience.requestAwaitedNanos(), this::leave);
    }
  }

  private boolean isAtRest() {
    return !consuming
        && !hasMoreInput()
        && !readingPaused
        && !resetOnClose
        && probe == null
        && channel.isOpen();
  }

  /** Leaves the channel, which must be at rest. The result sets up its object on the next loop. */
  private Consumer<HttpConnection> leave() {
    long readUpToNanos = earliestArrivalNanos();
    state = State.MOVED;
    stopReading();
    return moved -> moved.arrival = new Arrival(moved.server.loop().nanoTime(), readUpToNanos);
  }

  private void stopReading() {
    channel.pipeline().remove(this);
    if (plain != null) {
      plain.stopReading();
    }
  }

  /**
   * Goes on with what has been read, in a task of its own. Whoever has just answered is so never
   * given the next request before it has returned.
   */
  void resume() {
    if (!consuming && (unread != null || inputEnded)) {
      consumeLater();
    }
  }

  Sender senderOf(RequestHead request) {
    return new Sender(server.loop(), this, request);
  }

  /** See {@link Service.Client#arrivedNanos}. It errs toward the present. */
  OptionalLong arrivedNanos() {
    long ageMillis =
        channel instanceof EpollSocketChannel socket && socket.isOpen()
            ? Math.max(0, socket.tcpInfo().lastDataRecv() - KERNEL_TICK_MILLIS)
            : 0;
    return OptionalLong.of(server.loop().nanoTime() - MILLISECONDS.toNanos(ageMillis));
  }

  /** Whether the current request was read while an earlier one was being answered. */
  boolean hasBacklog() {
    return readingPaused;
  }

  /** Whether anything has been read after the current request, if only the end of input. */
  boolean hasMoreInput() {
    return inputEnded || unread != null || hasDroppedInput;
  }

  /** The request that has just been read had not reached this machine whole before this time. */
  long earliestArrivalNanos() {
    return hasBacklog() ? backlogSinceNanos : readUpToNanos();
  }

  private long readUpToNanos() {
    long byThisLoop = server.pulse().readUpToNanos();
    return arrival != null && byThisLoop - arrival.nanos <= 0 ? arrival.readUpToNanos : byThisLoop;
  }

  /** Keeps the probe's few bytes for the caller: the end of input no longer sets it off. */
  HangUpProbe reserveProbe() {
    if (probe == null) {
      probe = new HangUpProbe(server.loop(), channel);
    }
    return probe;
  }

  /** Sends one more byte of the answer to {@code request} ahead. Null if that cannot be done. */
  @Nullable ChannelFuture probe(RequestHead request) {
    return current != null && current.owesAnswerTo(request) ? reserveProbe().sendNext() : null;
  }

  /** Gives the number of a response's bytes that could go straight to the kernel. */
  int sendAtOnce(ByteBuffer bytes, int from, int until) {
    return plain == null || probe != null ? 0 : plain.send(bytes, from, until);
  }

  /** The same, for a response that may follow bytes which still wait, such as a 100 Continue. */
  int sendAtOnce(byte[]... parts) {
    ChannelOutboundBuffer backlog = channel.unsafe().outboundBuffer();
    if (plain == null || backlog == null || !backlog.isEmpty()) {
      return 0;
    }
    int length = 0;
    for (byte[] part : parts) {
      length += part.length;
    }
    ByteBuffer bytes = server.outbox().spare(length);
    if (bytes == null) {
      return 0;
    }
    for (byte[] part : parts) {
      bytes.put(part);
    }
    if (probe != null && probe.isUnused()) {
      probe = null;
    }
    return sendAtOnce(bytes, 0, length);
  }

  /** Writes the first bytes of a response, which the caller flushes. */
  void beginResponse(ByteBuf bytes) {
    if (probe != null) {
      bytes.skipBytes(probe.stop());
      probe = null;
    }
    channel.write(bytes, channel.voidPromise());
  }

  /**
   * The response is {@linkplain Response#endless endless}, so it may not be writing when the end
   * comes.
   */
  void beginEndless(Runnable onClosed) {
    endless = true;
    headCharge.set(0); // Its listener has paid for the head.
    server.connectionLimit().addEndless(1);
    channel
        .closeFuture()
        .addListener(_ -> {
          server.connectionLimit().addEndless(-1);
          onClosed.run();
        });
    resume();
  }

  /** Leaves the channel to another protocol, whose handshake needs Netty's codec. */
  void handOver(Response.Upgrade upgrade, RequestHead request) {
    tab.clear();
    state = State.IDLE;
    current = null;
    dropUnread();
    headCharge.set(0);
    patience.awaitService();
    if (inputEnded) {
      close();
      return;
    }
    pauseReading(false);
    channel.pipeline().addLast(new HttpServerCodec());
    yieldTo((_, mover) -> upgrade.take(channel, request.toHandshake(), mover));
  }

  private void yieldTo(LoopMover.Successor successor) {
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
    stopReading();
    occupant = successor.take(server.loop(), this::offerOccupant);
  }

  private void offerOccupant(Supplier<LoopMover.Successor> leave) {
    server.offerToMove(
        this,
        server.loop().nanoTime(),
        () -> {
          LoopMover.Successor successor = leave.get();
          return moved -> moved.yieldTo(successor);
        });
  }

  void timeOut() {
    if (current != null && current.awaitsSink()) {
      dismiss(Code.UNAVAILABLE.because("the edge could not pass the body on in time"));
      return;
    }
    dismiss(
        Code.TOO_SLOW.because(
            "the limit on sending each %s bytes of a body is %s s"
                .formatted(Exchange.PROGRESS_BYTES, Patience.SENDING.toSeconds())));
  }

  @Override
  public long stalledNanos(long nowNanos) {
    return patience.stalledNanos(nowNanos);
  }

  @Override
  public boolean holdsMemory() {
    return shortExchange.holdsMemory() || (current != null && current.holdsMemory());
  }

  /** One that only awaits its answer stays, so that its client learns the outcome. */
  @Override
  public boolean isBarred() {
    return tab.isBarred() && (holdsMemory() || (current != null && !current.awaitsAnswer()));
  }

  @Override
  public void dismiss(Failure reason) {
    if (state == State.GATHERING && unread != null) {
      open(Head.of(unread));
    }
    refuseAtOnce();
    if (current != null) {
      current.cutShort(reason);
    }
    close();
  }

  /** The kernel keeps the setting, so it also holds if this process is killed. */
  void resetOnClose(boolean on) {
    if (resetOnClose != on && channel.isOpen()) {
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

  private void consumeLater() {
    channel
        .eventLoop()
        .execute(() -> {
          try {
            consume(unread == null ? server.input().clear() : unread);
          } catch (RuntimeException e) {
            channel.pipeline().fireExceptionCaught(e);
          }
        });
  }

  /** Uses as much of one request as is wanted. A client that pipelines so waits its turn. */
  private void consume(Buffer input) {
    if (!channel.isActive() || !speaksHttp()) {
      return;
    }
    consuming = true;
    long mark = tab.mark();
    boolean isStreaming = current != null && !current.keepsBody();
    int from = position;
    int at = state == State.IDLE || state == State.GATHERING ? takeHead(input, from) : from;
    if (refused != null) {
      at = skipHead(refused, input, at);
    }
    if (current != null && current.wantsContent()) {
      at = current.onBytes(input.array(), at, input.size());
    }
    consuming = false;
    if (isStreaming) {
      var _ = tab.passSince(mark);
    } else {
      tab.addSince(mark);
    }
    if (!speaksHttp()) {
      return;
    }
    boolean wantsBytes = current == null ? state != State.SHORTCUT : current.wantsContent();
    boolean hasNext = wantsBytes && at > from && at < input.size();
    keep(input, at, /* isPart= */ wantsBytes && !hasNext);
    if (!wantsBytes) {
      dropLaterRequestsIfShortOfRoom();
    }
    pauseReading(hasDroppedInput || (unread != null && (hasNext || !wantsBytes)));
    if (hasNext) {
      consumeLater();
    } else if (inputEnded) {
      onInputEnded(wantsBytes);
    }
  }

  /** Gives the offset up to which it has used the input. */
  private int takeHead(Buffer input, int from) {
    Head head = server.parser();
    try {
      if (!head.parse(input.array(), from, input.size())) {
        return from;
      }
    } catch (Failure malformed) {
      refused = new RefusedHead(malformed);
      state = State.REFUSING;
      patience.awaitBody();
      return from;
    }
    Shortcut shortcut = admitted ? shortExchange.find(head) : null;
    long end = head.end() + head.contentLength();
    if (shortcut != null && end <= input.size()) {
      state = State.SHORTCUT;
      patience.awaitService();
      shortExchange.run(
          shortcut, head, server.body().clear().put(input.array(), head.end(), (int) end));
      return (int) end;
    }
    if (shortcut != null && end - from <= GATHERED_BYTES) {
      if (state != State.GATHERING) {
        state = State.GATHERING;
        patience.awaitBody();
      }
      return from;
    }
    int body = head.end();
    open(Head.of(head.copyTo(new Buffer()))).begin();
    return body;
  }

  /** Gives the offset up to which it has used the input. */
  private int skipHead(RefusedHead head, Buffer input, int from) {
    int end = head.onBytes(input.array(), from, input.size());
    if (server.service().refuser(new RequestHead(head.toHead(), this)) == null) {
      refuseAtOnce();
      return input.size();
    }
    if (head.hasEnded()) {
      refused = null;
      open(head.toHead()).refuseHead(head.reason());
    }
    return end;
  }

  private void refuseAtOnce() {
    RefusedHead head = refused;
    if (head != null) {
      refused = null;
      open(Head.unreadable()).onMalformed(head.reason());
    }
  }

  /** Keeps the input from {@code at} on. A part of a request moves to the front, to be added to. */
  private void keep(Buffer input, int at, boolean isPart) {
    if (at == input.size() || !channel.isOpen()) {
      dropUnread();
      return;
    }
    if (input != unread || (isPart && at > 0)) {
      unread = new Buffer().put(input.array(), at, input.size());
      position = 0;
    } else {
      position = at;
    }
    unreadCharge.set(requireNonNull(unread).array().length);
  }

  private void dropUnread() {
    unread = null;
    position = 0;
    unreadCharge.set(0);
  }

  private void dropLaterRequestsIfShortOfRoom() {
    if (unreadCharge.bytes() >= BLOCK_BYTES
        && (current == null || !current.isReceiving())
        && !server.service().budget().hasRoomForUnread()) {
      hasDroppedInput = true;
      dropUnread();
    }
  }

  private void pauseReading(boolean paused) {
    if (readingPaused != paused) {
      readingPaused = paused;
      backlogSinceNanos = readUpToNanos();
      channel.config().setAutoRead(!paused);
    }
  }

  private void onInputEnded(boolean wantsBytes) {
    if (wantsBytes || endless) {
      refuseAtOnce();
      if (current != null) {
        current.sendDeferred();
      }
      close();
    } else if (probe == null && owesAnswer()) {
      reserveProbe().repeat();
    }
  }

  /** Whether a request has been read, and its answer has not begun. */
  private boolean owesAnswer() {
    return current == null ? state == State.SHORTCUT && !holdsMemory() : current.awaitsAnswer();
  }

  private CompletableFuture<Boolean> checkIfOwed() {
    if (!owesAnswer()) {
      // The socket may be another loop's by now.
      return completedFuture(channel.isActive());
    }
    // A FIN can be stuck only behind bytes that the kernel has no room for.
    boolean wouldShow =
        channel instanceof EpollSocketChannel socket
            && HangUpProbe.isEstablished(socket)
            && SocketQueues.isAllRead(socket)
            && !inputEnded;
    return wouldShow ? completedFuture(channel.isActive()) : reserveProbe().check();
  }
}
