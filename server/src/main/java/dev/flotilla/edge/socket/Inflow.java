package dev.flotilla.edge.socket;

import dev.flotilla.edge.http.Budget;
import dev.flotilla.edge.http.Intake;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.limits.LargeMessageLimiter;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides how fast a WebSocket is read, and charges the budget for each message from its first
 * byte, which the decoder would not, until it has been answered.
 */
final class Inflow extends ChannelDuplexHandler {
  private static final int MAX_UNANSWERED = 1_024;

  /** About the heap of the futures that follow a message, however small that is. */
  private static final int MESSAGE_BYTES = 1 << 10;

  private static final int CONTROL_HEADER_BYTES = 6;

  private final NodeContext context;
  private final Budget budget;
  private final Channel channel;
  private final Conversation conversation;
  private final Consumer<Failure> onRefusal;

  /** Bytes read since the last whole message. */
  private long partialBytes;

  /** Of the message that is arriving, once that is large. */
  private @Nullable Intake intake;

  private int pauses;
  private int unanswered;
  private long unansweredBytes;

  Inflow(
      NodeContext context,
      Budget budget,
      Channel channel,
      Conversation conversation,
      Consumer<Failure> onRefusal) {
    this.context = context;
    this.budget = budget;
    this.channel = channel;
    this.conversation = conversation;
    this.onRefusal = onRefusal;
  }

  boolean isMidMessage() {
    return partialBytes > 0;
  }

  boolean awaitsAnswers() {
    return unanswered > 0;
  }

  boolean isAtRest() {
    return !awaitsAnswers() && !isMidMessage() && pauses == 0;
  }

  /** The message that was arriving is whole, or never will be. */
  void endMessage() {
    intake = null;
    releasePartial(partialBytes);
  }

  /** It can come between the fragments of a message. */
  void onControlFrame(int payloadBytes) {
    releasePartial(CONTROL_HEADER_BYTES + payloadBytes);
  }

  /** Negative once a message has been answered. */
  void countUnanswered(int messages, long bytes) {
    unanswered += messages;
    unansweredBytes += bytes;
    conversation.charge.add(bytes + (long) messages * MESSAGE_BYTES);
    readIfWanted();
  }

  /** A decoder that has half a frame asks for more, whatever the channel is set to do. */
  @Override
  public void read(ChannelHandlerContext next) {
    if (pauses == 0) {
      next.read();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext next, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    try {
      if (partialBytes > Budget.SMALL_BYTES && !conversation.isGreeted()) {
        throw Code.TOO_LARGE.because("the first message must be a hello, and this is too large");
      }
      budget.checkRoom(
          conversation.tenant(), partialBytes + bytes.readableBytes(), bytes.readableBytes());
      if (partialBytes > LargeMessageLimiter.FREE_BYTES) {
        limiter();
      }
    } catch (Failure failure) {
      bytes.release();
      onRefusal.accept(failure);
      return;
    }
    partialBytes += bytes.readableBytes();
    conversation.charge.add(bytes.readableBytes());
    next.fireChannelRead(bytes);
  }

  private void releasePartial(long bytes) {
    long released = Math.min(bytes, partialBytes);
    partialBytes -= released;
    conversation.charge.add(-released);
  }

  private void limiter() {
    if (intake == null) {
      intake = conversation.intake();
    }
    pauseFor(intake.pauseAt(partialBytes, /* declaredBytes= */ 0));
  }

  void pauseFor(Duration pause) {
    if (!pause.isZero()) {
      addPauses(1);
      context.loop().schedule(pause, () -> addPauses(-1));
    }
  }

  private void addPauses(int more) {
    pauses += more;
    readIfWanted();
  }

  /** The unanswered may be waiting for a lock, whose holder's COMMIT is behind them. */
  private void readIfWanted() {
    boolean hasRoom =
        unanswered < MAX_UNANSWERED && unansweredBytes < context.limits().requestBytes();
    boolean wanted = pauses == 0 && (hasRoom || conversation.awaitsLockHolder());
    if (wanted != channel.config().isAutoRead()) {
      channel.config().setAutoRead(wanted);
    }
  }
}
