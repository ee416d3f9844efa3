package dev.flotilla.edge.socket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.flotilla.edge.ClientLoop;
import dev.flotilla.edge.http.Budget;
import dev.flotilla.edge.http.LoopMover;
import dev.flotilla.edge.http.Occupant;
import dev.flotilla.edge.http.StopPhase;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.hrana.ClientMessage;
import dev.flotilla.hrana.Encoding;
import dev.flotilla.hrana.ServerMessage;
import dev.flotilla.limits.guard.MemoryTab;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CodecException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One WebSocket's frames, to and from messages. Both directions keep their order although large
 * messages are coded off the loop.
 */
final class Socket extends SimpleChannelInboundHandler<WebSocketFrame> implements Occupant {
  private static final Logger LOG = LoggerFactory.getLogger(Socket.class);

  private static final int MAX_CLOSE_REASON_LENGTH = 123;

  /**
   * The time for a hello, and for the client to take any frame. Pings make sure that there is one.
   */
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** Proxies close a connection that is silent for longer, some after as little as 20 s. */
  private static final Duration PING_PERIOD = Duration.ofSeconds(15);

  /** How long a closing socket waits for the client to take the last frames. */
  private static final Duration LINGER = Duration.ofSeconds(5);

  /** With this much for the client to take, its streams send no further pipeline. */
  private static final int BACKED_UP_BYTES = 1 << 20;

  private final ClientLoop clientLoop;
  private final LoopMover mover;
  private final NodeContext context;
  private final Budget budget;
  private final Channel channel;
  private final Encoding encoding;
  private final Conversation conversation;
  private final Inflow inflow;
  private final Outflow outflow;
  private final Farewell farewell;

  /** What its messages have allocated. Each gives a share back as it is answered. */
  private final MemoryTab tab;

  /** Each completes once all messages so far have been handed on. Neither fails. */
  private CompletableFuture<?> inbound = completedFuture(null);

  private CompletableFuture<?> outbound = completedFuture(null);

  /** The reply to the latest message. */
  private CompletableFuture<?> lastReply = completedFuture(null);

  /** The messages whose replies are not yet known. */
  private int running;

  /** When a message last came or went with nothing still waiting for the client to take it. */
  private long activeNanos;

  private final long openedNanos;

  private boolean progressed = true;
  private boolean closing;
  private Loop.Timer watchdog;

  Socket(
      ClientLoop clientLoop,
      Channel channel,
      Encoding encoding,
      Conversation conversation,
      LoopMover mover) {
    this.clientLoop = clientLoop;
    this.context = clientLoop.context();
    this.budget = clientLoop.budget();
    this.mover = mover;
    this.tab = context.memoryGuard().newTab();
    this.channel = channel;
    this.encoding = encoding;
    this.conversation = conversation;
    this.inflow = new Inflow(context, budget, channel, conversation, this::dismiss);
    this.outflow = new Outflow(context.loop(), channel);
    this.farewell =
        new Farewell(
            context.loop(),
            conversation,
            () -> (running == 0 && !inflow.isMidMessage()) || conversation.hasFrozenToRest(),
            conversation.unwritten::bytes,
            this::sayGoodbye);
    this.activeNanos = context.loop().nanoTime();
    this.openedNanos = activeNanos;
    this.watchdog = context.loop().schedule(PING_PERIOD, () -> keepAlive(PING_PERIOD));
  }

  Socket start() {
    conversation.inFlight.pingThrough(ping -> {
      if (mayPing()) {
        write(ping);
      }
    });
    if (conversation.isGreeted()) {
      tab.chargeTo(conversation.tenant());
    }
    conversation.pauseReadingThrough(inflow::pauseFor);
    outflow.install();
    channel.pipeline().addFirst(inflow).addLast(this);
    return this;
  }

  private void onAnswered(int sizeBytes) {
    inflow.countUnanswered(-1, -sizeBytes);
    tab.dropOneOf(1 + running + conversation.openCount());
    if (inflow.isAtRest()
        && outflow.isAtRest()
        && conversation.isAtRest()
        && unwrittenBytes() == 0
        && inbound.isDone()
        && !closing
        && !farewell.isDue()
        && channel.isActive()) {
      mover.offer(this::leave);
    }
  }

  /** The decoder stays in the channel, with whatever it has of the next message. */
  private LoopMover.Successor leave() {
    closing = true;
    tab.clear();
    watchdog.cancel();
    channel.pipeline().remove(inflow).remove(outflow).remove(this);
    Function<ClientLoop, Conversation> rest = conversation.leave();
    return (loop, nextMover) -> {
      ClientLoop next = clientLoop.on(loop);
      return new Socket(next, channel, encoding, rest.apply(next), nextMover).start();
    };
  }

  @Override
  protected void channelRead0(ChannelHandlerContext ignored, WebSocketFrame frame) {
    if (isData(frame)) {
      inflow.endMessage();
    } else {
      inflow.onControlFrame(frame.content().readableBytes());
    }
    switch (frame) {
      case CloseWebSocketFrame _ ->
          channel
              .writeAndFlush(closing ? Unpooled.EMPTY_BUFFER : frame.retain())
              .addListener(ChannelFutureListener.CLOSE);
      case PingWebSocketFrame _ when channel.isWritable() ->
          write(new PongWebSocketFrame(frame.content().retain()));
      case PongWebSocketFrame _ when frame.content().readableBytes() == Long.BYTES ->
          onPong(frame.content().readLong());
      case TextWebSocketFrame _ -> onMessage(frame, true);
      case BinaryWebSocketFrame _ -> onMessage(frame, false);
      default -> {}
    }
  }

  private void onPong(long number) {
    conversation.unread.onPong(number);
    // The messages before it may still be being decoded.
    inbound =
        inbound.thenRun(() -> conversation.inFlight.onPong(number)).exceptionally(this::onFailure);
  }

  /** What arrived together goes to the host together: often a statement and its stream's close. */
  @Override
  public void channelReadComplete(ChannelHandlerContext ignored) {
    inbound = inbound.thenRun(this::onAllReceived).exceptionally(this::onFailure);
  }

  private void onAllReceived() {
    conversation.dispatch();
    if (lastReply.isDone()) {
      outflow.stopWaiting();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext ignored) {
    closing = true;
    tab.clear();
    watchdog.cancel();
    inflow.endMessage();
    conversation.end();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext ignored, Throwable cause) {
    if (cause.getCause() instanceof Failure refusal) {
      dismiss(refusal);
      return;
    }
    if (cause instanceof TooLongFrameException) {
      close(
          WebSocketCloseStatus.MESSAGE_TOO_BIG,
          "the message is larger than the limit of " + context.limits().requestBytes() + " bytes");
      return;
    }
    if (!(cause instanceof IOException || cause instanceof CodecException)) {
      LOG.error("Closing a client's WebSocket after an unexpected exception", cause);
    }
    channel.close();
  }

  @Override
  public long stalledNanos(long nowNanos) {
    if (keepsMuch()) {
      return nowNanos - openedNanos;
    }
    return inflow.awaitsAnswers() && unwrittenBytes() == 0 && !inflow.isMidMessage()
        ? 0
        : nowNanos - activeNanos;
  }

  @Override
  public boolean holdsMemory() {
    return inflow.isMidMessage() || unwrittenBytes() > 0 || keepsMuch();
  }

  private boolean keepsMuch() {
    return conversation.keptBytes() > Budget.SMALL_BYTES && budget.holdsMuch(conversation.tenant());
  }

  @Override
  public boolean isBarred() {
    return tab.isBarred();
  }

  @Override
  public void dismiss(Failure reason) {
    onFailure(reason);
    channel.close();
  }

  @Override
  public boolean isBusy() {
    return !closing || unwrittenBytes() > 0;
  }

  @Override
  public void onStopping(StopPhase phase) {
    farewell.onStopping(phase);
  }

  /**
   * A client library may see a close frame only after its caller has had the last answer, and has
   * sent the next query. It acts at once on a hello's error, which is Hrana's only one for a whole
   * connection.
   */
  private void sayGoodbye() {
    if (conversation.hasCursorThatRan()) {
      // Only each request's own error can then say that it was not run.
      conversation.end();
      close(WebSocketCloseStatus.SERVICE_RESTART, "this edge is stopping");
      return;
    }
    Failure reason =
        Code.UNAVAILABLE.because("this edge is stopping; no request that is unanswered was run");
    send(new ServerMessage.HelloError(Conversation.error(reason)), /* mayPass= */ false, () -> {});
    close(WebSocketCloseStatus.SERVICE_RESTART, reason.getMessage());
  }

  private void onMessage(WebSocketFrame frame, boolean isText) {
    if (isText != encoding.isText()) {
      close(
          WebSocketCloseStatus.INVALID_MESSAGE_TYPE,
          "the frame's type does not fit the subprotocol");
      return;
    }
    Buffer bytes = Buffer.wrap(ByteBufUtil.getBytes(frame.content()));
    int size = bytes.size();
    inflow.countUnanswered(1, size);
    running++;
    if (unwrittenBytes() == 0) {
      activeNanos = context.loop().nanoTime();
    }
    Runnable onAnswered = () -> onAnswered(size);
    Supplier<ClientMessage> decode = () -> encoding.readMessage(bytes);
    if (inbound.isDone() && size <= Budget.SMALL_BYTES) {
      receive(decode, onAnswered);
    } else {
      CompletableFuture<ClientMessage> decoded =
          inbound.thenCompose(_ -> budget.decode(size, decode));
      inbound = decoded.handle((_, _) -> true).thenRun(() -> receive(decoded::join, onAnswered));
    }
  }

  private void receive(Supplier<ClientMessage> decoded, Runnable onAnswered) {
    long mark = tab.mark();
    try {
      ClientMessage message = decoded.get();
      if (closing) {
        throw Code.UNAVAILABLE.because("the socket is closing");
      }
      CompletableFuture<ServerMessage> reply = conversation.receive(message);
      lastReply = reply;
      if (conversation.isGreeted()) {
        tab.chargeTo(conversation.tenant());
        tab.addSince(mark);
      }
      reply.thenAccept(it -> reply(it, conversation.isOnClosedStream(message), onAnswered));
    } catch (RuntimeException e) {
      running--;
      giveUp(e, onAnswered);
    }
  }

  /** {@code isLast} says that the client has closed the stream that the message answers. */
  private void reply(ServerMessage message, boolean isLast, Runnable onTaken) {
    running--;
    try {
      if (!closing && unwrittenBytes() > Budget.SMALL_BYTES) {
        budget.checkRoomForAnswer(conversation.tenant(), message.sizeBytes(), unwrittenBytes());
      }
      if (isLast && message instanceof ServerMessage.Ran) {
        farewell.beforeLastResult();
      }
      send(message, /* mayPass= */ !isLast, onTaken);
    } catch (RuntimeException e) {
      giveUp(e, onTaken);
    }
    if (message instanceof ServerMessage.HelloError rejection) {
      close(WebSocketCloseStatus.POLICY_VIOLATION, rejection.error().getMessage());
    }
  }

  /**
   * @param mayPass it goes ahead of what a {@link Farewell} holds back
   * @param onTaken runs once the client has taken the message, or never will
   */
  private void send(ServerMessage message, boolean mayPass, Runnable onTaken) {
    if (closing) {
      onTaken.run();
      return;
    }
    boolean mayWait = Outflow.mayWait(message);
    if (outbound.isDone() && message.sizeBytes() <= Budget.SMALL_BYTES) {
      deliver(hold(frame(encoding.writeMessage(message)), mayWait, onTaken), mayPass);
      return;
    }
    CompletableFuture<Runnable> encoded =
        budget
            .encode(
                conversation.tenant(), message.sizeBytes(), () -> encoding.writeMessage(message))
            .thenApply(bytes -> hold(frame(bytes), mayWait, onTaken));
    outbound =
        outbound
            .thenCompose(_ -> encoded)
            .thenAccept(write -> deliver(write, mayPass))
            .exceptionally(thrown -> giveUp(thrown, onTaken));
  }

  private void deliver(Runnable write, boolean mayPass) {
    if (mayPass) {
      write.run();
    } else {
      farewell.writeInTurn(write);
    }
    pingIfDue();
  }

  /** The message will have no reply. */
  private @Nullable Void giveUp(Throwable thrown, Runnable onAnswered) {
    onFailure(thrown);
    onAnswered.run();
    return null;
  }

  /** Not in a stop, where a pong that met the closed socket would reset the last answers away. */
  private boolean mayPing() {
    return !closing && !farewell.isDue();
  }

  private void pingIfDue() {
    if (conversation.unread.isPingDue() && mayPing()) {
      write(conversation.unread.nextPing());
      conversation.keepIdleStreams();
    }
  }

  private static boolean isData(WebSocketFrame frame) {
    return frame instanceof TextWebSocketFrame || frame instanceof BinaryWebSocketFrame;
  }

  private WebSocketFrame frame(Buffer bytes) {
    ByteBuf content = Unpooled.wrappedBuffer(bytes.array()).writerIndex(bytes.size());
    return encoding.isText() ? new TextWebSocketFrame(content) : new BinaryWebSocketFrame(content);
  }

  private void write(WebSocketFrame frame) {
    farewell.writeInTurn(hold(frame, /* mayWait= */ false, () -> {}));
  }

  /** Charges a frame until the client has taken it. The result, which must be run, writes it. */
  private Runnable hold(WebSocketFrame frame, boolean mayWait, Runnable onTaken) {
    int size = frame.content().readableBytes();
    if (isData(frame) && unwrittenBytes() == 0) {
      activeNanos = context.loop().nanoTime();
    }
    countUnwritten(size);
    return () -> {
      conversation.unread.onWritten(size);
      outflow.add(
          frame,
          mayWait,
          () -> {
            progressed = true;
            countUnwritten(-size);
            onTaken.run();
          });
    };
  }

  private long unwrittenBytes() {
    return conversation.unwritten.bytes();
  }

  private void countUnwritten(int more) {
    conversation.unwritten.add(more);
    conversation.setBackedUp(!closing && unwrittenBytes() > BACKED_UP_BYTES);
  }

  private @Nullable Void onFailure(Throwable thrown) {
    Failure failure = Failure.of(thrown);
    WebSocketCloseStatus status =
        switch (failure.code()) {
          case BAD_REQUEST -> WebSocketCloseStatus.PROTOCOL_ERROR;
          case TOO_LARGE -> WebSocketCloseStatus.MESSAGE_TOO_BIG;
          case OVERLOADED, OUTCOME_UNKNOWN -> WebSocketCloseStatus.TRY_AGAIN_LATER;
          default -> WebSocketCloseStatus.INTERNAL_SERVER_ERROR;
        };
    close(status, failure.getMessage());
    return null;
  }

  /** Sends the reason after the messages that are on their way, and runs nothing more. */
  private void close(WebSocketCloseStatus status, String reason) {
    if (closing) {
      return;
    }
    closing = true;
    String ascii = CharMatcher.ascii().negate().replaceFrom(reason, '?');
    String brief = Ascii.truncate(ascii, MAX_CLOSE_REASON_LENGTH, "...");
    outbound = outbound.thenRun(() -> write(new CloseWebSocketFrame(status, brief)));
    context.loop().schedule(LINGER, channel::close);
    conversation.end();
  }

  private void keepAlive(Duration sinceCheck) {
    boolean isCheckDue = sinceCheck.compareTo(PATIENCE) >= 0;
    if (isCheckDue) {
      if (!progressed || !conversation.isGreeted()) {
        channel.close();
        return;
      }
      progressed = false;
    }
    if (conversation.isGreeted() && (isCheckDue || (unwrittenBytes() == 0 && mayPing()))) {
      write(new PingWebSocketFrame());
    }
    Duration next = isCheckDue ? PING_PERIOD : sinceCheck.plus(PING_PERIOD);
    watchdog = context.loop().schedule(PING_PERIOD, () -> keepAlive(next));
  }
}
