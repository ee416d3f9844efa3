package dev.flotilla.edge.socket;

import dev.flotilla.edge.http.StopPhase;
import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the moment to close a WebSocket at a clean stop. Hrana cannot ask a client to send no more,
 * but a caller that waits for its answer does not. So each caller's last answer is held back for a
 * moment, while the answers within transactions pass. Once all callers have so come to rest, their
 * answers leave together with the close.
 */
final class Farewell {
  /** Longer than a round trip, so that what the client sent before it began to wait has arrived. */
  private static final Duration HOLD = Duration.ofMillis(250);

  /** The last call begins with a hold of up to this long, for callers that overlap. */
  private static final Duration LAST_HOLD = Duration.ofSeconds(3);

  /** A client reads so much at once. It may act on an earlier read before it sees the close. */
  private static final int ONE_READ_BYTES = 16 * 1024;

  private final Loop loop;
  private final Conversation conversation;
  private final BooleanSupplier isQuiet;
  private final LongSupplier unwrittenBytes;
  private final Runnable close;
  private final Queue<Runnable> held = new ArrayDeque<>(0);

  private @Nullable StopPhase phase;
  private long lastCallNanos;
  private boolean holds;

  /**
   * The streams that outlasted the last hold. Later ones are not waited for, or it would never end.
   */
  private @Nullable List<SocketStream> awaited;

  /** {@code isQuiet} says that each message has its reply, or will never be run. */
  Farewell(
      Loop loop,
      Conversation conversation,
      BooleanSupplier isQuiet,
      LongSupplier unwrittenBytes,
      Runnable close) {
    this.loop = loop;
    this.conversation = conversation;
    this.isQuiet = isQuiet;
    this.unwrittenBytes = unwrittenBytes;
    this.close = close;
  }

  void onStopping(StopPhase now) {
    if (!isLastCall()) {
      lastCallNanos = loop.nanoTime();
    }
    phase = now;
    if (isInLastHold()) {
      hold();
    } else if (isLastCall()) {
      freezeIfDue();
      if (!holds) {
        release();
      }
    }
  }

  /** Call it before a result is written that its caller waits for, and sends nothing after. */
  void beforeLastResult() {
    if (isDue()) {
      hold();
    }
  }

  /** Runs a write now, or when the hold ends. */
  void writeInTurn(Runnable write) {
    if (holds) {
      held.add(write);
    } else {
      write.run();
    }
  }

  boolean isDue() {
    return phase != null;
  }

  private boolean isLastCall() {
    return isDue() && phase != StopPhase.NOTICE;
  }

  private boolean isInLastHold() {
    return phase == StopPhase.LAST_CALL && loop.nanoTime() - lastCallNanos < LAST_HOLD.toNanos();
  }

  /** It may never be quiet by itself, and the exit would leave a COMMIT's outcome unknown. */
  private void freezeIfDue() {
    if (awaited == null) {
      awaited = conversation.streamsInUse();
    }
    if (phase == StopPhase.CUT_OFF || awaited.stream().noneMatch(SocketStream::isInUse)) {
      conversation.freeze();
    }
  }

  private boolean isAtRest() {
    boolean mayEndStreams =
        conversation.isFrozen()
            || !conversation.hasStreams()
            || (isLastCall() && conversation.streamsInUse().isEmpty());
    boolean mayEndCursors = phase == StopPhase.CUT_OFF || !conversation.hasCursorThatRan();
    return isQuiet.getAsBoolean() && mayEndStreams && mayEndCursors;
  }

  private void hold() {
    if (!holds) {
      holds = true;
      loop.schedule(HOLD, this::release);
    }
  }

  private void release() {
    boolean isAtRest = isAtRest();
    if (!isAtRest && isInLastHold()) {
      loop.schedule(HOLD, this::release);
      return;
    }
    boolean isReadWithClose = held.size() <= 1 || unwrittenBytes.getAsLong() <= ONE_READ_BYTES;
    holds = false;
    while (!held.isEmpty()) {
      held.remove().run();
    }
    if (isAtRest && (isReadWithClose || conversation.isFrozen())) {
      close.run();
    }
  }
}
