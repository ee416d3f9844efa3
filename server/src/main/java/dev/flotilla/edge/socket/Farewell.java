package dev.flotilla.edge.socket;

import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Finds the moment to close a WebSocket at a clean stop. Hrana cannot ask a client to send no more,
 * but one that waits for its answers mostly does not. So those are held back for a moment, and if
 * it has then nothing running and nothing open, they leave together with the close.
 */
final class Farewell {
  /** Longer than a round trip, so that what the client sent before it began to wait has arrived. */
  private static final Duration HOLD = Duration.ofMillis(250);

  /**
   * Nothing is held this long after the last call began, since the process exits a second later.
   */
  private static final Duration LAST_HOLD = Duration.ofSeconds(3);

  private final Loop loop;
  private final Conversation conversation;
  private final BooleanSupplier isQuiet;
  private final Runnable close;
  private final Runnable flush;

  private boolean isDue;
  private boolean isLastCall;
  private long lastCallNanos;
  private boolean holds;

  /** {@code isQuiet} says that each message has its reply, or will never be run. */
  Farewell(
      Loop loop,
      Conversation conversation,
      BooleanSupplier isQuiet,
      Runnable close,
      Runnable flush) {
    this.loop = loop;
    this.conversation = conversation;
    this.isQuiet = isQuiet;
    this.close = close;
    this.flush = flush;
  }

  /** At the last call, a client that is idle or keeps streams open has to go too. */
  void onStopping(boolean lastCall) {
    isDue = true;
    if (!isLastCall) {
      lastCallNanos = loop.nanoTime();
    }
    isLastCall = lastCall;
    if (!hasTime()) {
      // It may never be quiet by itself, and the exit would leave a COMMIT's outcome unknown.
      conversation.freeze();
    }
    if (lastCall) {
      hold();
      if (!holds) {
        release();
      }
    }
  }

  /** Call it before a result that the client is sure to wait for is written. */
  void beforeResult() {
    if (isDue && mayEndStreams()) {
      hold();
    }
  }

  boolean isDue() {
    return isDue;
  }

  /** Whether frames are to be written without a flush. */
  boolean holdsFrames() {
    return holds;
  }

  private boolean mayEndStreams() {
    return isLastCall || !conversation.hasStreams();
  }

  private boolean hasTime() {
    return !isLastCall || loop.nanoTime() - lastCallNanos < LAST_HOLD.toNanos();
  }

  private void hold() {
    if (!holds && hasTime()) {
      holds = true;
      loop.schedule(HOLD, this::release);
    }
  }

  private void release() {
    if (isQuiet.getAsBoolean() && mayEndStreams() && !conversation.hasCursorThatRan()) {
      close.run();
    } else if (isLastCall && hasTime() && !conversation.hasStreams()) {
      // Queries that overlap come to rest only if no caller hears before the last one can.
      loop.schedule(HOLD, this::release);
      return;
    }
    holds = false;
    flush.run();
  }
}
