package dev.flotilla.edge.http;

import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.SleepWatch;
import java.time.Duration;

/** What a connection waits for its client to do, since when, and until when. */
final class Patience {
  /** How long a client may take to send its first request's head, or the next part of a body. */
  static final Duration SENDING = Duration.ofSeconds(15);

  /** Longer than clients keep an idle connection, so they never write to one that is closing. */
  private static final Duration IDLE = Duration.ofMinutes(15);

  /** How long it may take to take an answer, or a piece of a streamed one. */
  private static final Duration TAKING = Duration.ofMinutes(2);

  private final Loop loop;
  private final SleepWatch sinceOpened;
  private boolean awaitingClient;
  private long deadlineNanos;
  private long awaitedSinceNanos;
  private long requestAwaitedNanos;

  Patience(Loop loop) {
    this.loop = loop;
    this.sinceOpened = SleepWatch.start(loop);
    awaitClient(SENDING);
    requestAwaitedNanos = awaitedSinceNanos;
  }

  void awaitRequest() {
    awaitClient(IDLE);
    requestAwaitedNanos = awaitedSinceNanos;
  }

  /** When the connection was ready for its current request. */
  long requestAwaitedNanos() {
    return requestAwaitedNanos;
  }

  /**
   * Whether the monotonic clock, and so the kernel's, may have missed some of the connection's
   * life.
   */
  boolean mayHaveSlept() {
    return sinceOpened.sleptNanos() > 0;
  }

  void awaitBody() {
    awaitClient(SENDING);
  }

  /** Gives more time for a body that is being kept, and so goes on counting as stalled. */
  void awaitRestOfBody() {
    deadlineNanos = loop.nanoTime() + SENDING.toNanos();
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

  boolean isOverdue(long nowNanos) {
    return awaitingClient && nowNanos - deadlineNanos > 0;
  }

  long stalledNanos(long nowNanos) {
    return awaitingClient ? nowNanos - awaitedSinceNanos : 0;
  }

  private void awaitClient(Duration time) {
    awaitingClient = true;
    awaitedSinceNanos = loop.nanoTime();
    deadlineNanos = awaitedSinceNanos + time.toNanos();
  }
}
