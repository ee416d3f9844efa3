package dev.flotilla.edge.manage;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.SleepWatch;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The 3 s in which a change is answered, from when it reached this machine. It travels with the
 * call, and each step bounds its wait by it. The node's loop may stand still between those steps,
 * so the connection's loop also keeps the time, and answers by itself if the node's loop has not.
 * That answer calls the outcome unknown only if the change is with the sequencer at that moment.
 */
public final class Deadline {
  /** A change that was sent later would probably end unknown. */
  private static final Duration LAST_SEND = Duration.ofMillis(2_100);

  /** The node's loop knows better what became of a message, so it gives up first. */
  private static final Duration LAST_REPLY = Duration.ofMillis(2_300);

  /** The rest is for a timer that is late, and for the way back. */
  private static final Duration ANSWER = Duration.ofMillis(2_400);

  private enum State {
    UNSENT,
    SENT,
    ANSWERED
  }

  private final Loop loop;
  private final SleepWatch watch;
  private final AtomicReference<State> state = new AtomicReference<>(State.UNSENT);
  private long arrivedNanos;
  private volatile @Nullable Failure refusal;

  /** The time runs from now, unless {@link #begin} says otherwise. */
  public Deadline(Loop loop) {
    this.loop = loop;
    this.watch = SleepWatch.start(loop);
    this.arrivedNanos = loop.nanoTime();
  }

  /** The call arrived {@code age} ago. A pause in between makes it older, and never younger. */
  public void begin(Supplier<Duration> age) {
    long now = loop.nanoTime();
    arrivedNanos = now - age.get().toNanos();
  }

  /** The call turns out to be at least this old. */
  public void backdate(Duration age) {
    arrivedNanos -= Math.max(0, age.toNanos() - (loop.nanoTime() - arrivedNanos));
  }

  /** The call is not to begin. */
  public void refuse(Failure reason) {
    refusal = reason;
  }

  /** Throws if the call was refused, or answered, before it began. */
  public void checkNotRefused() {
    Failure reason = refusal;
    if (reason != null) {
      throw reason;
    }
    if (state.get() == State.ANSWERED) {
      throw tooLate();
    }
  }

  /** Makes the call, and answers in time. Use it on the connection's loop. */
  public <T> CompletableFuture<T> keep(Supplier<CompletableFuture<T>> call) {
    // A copy, so that the call's remaining steps still run, and put it on the audit list.
    CompletableFuture<T> answer = call.get().copy();
    Loop.Timer timer =
        loop.schedule(
            until(ANSWER),
            () ->
                answer.completeExceptionally(
                    state.getAndSet(State.ANSWERED) == State.SENT ? unknown() : tooLate()));
    return answer.whenComplete((_, _) -> timer.cancel());
  }

  /** What is left of the call's first {@code part}, or zero. */
  Duration until(Duration part) {
    return Duration.ofNanos(Math.max(0, part.toNanos() - ageNanos()));
  }

  /** How long the steps before the change may still take. */
  Duration untilLastSend() {
    return until(LAST_SEND);
  }

  /** How long the steps after the change may still take. */
  Duration untilLastReply() {
    return until(LAST_REPLY);
  }

  /** Whether the change may be sent now. If so, it counts as sent until {@link #onRefused}. */
  boolean trySend() {
    return untilLastSend().isPositive() && state.compareAndSet(State.UNSENT, State.SENT);
  }

  /** The time on {@code clock} after which the change is not made, nor its reply awaited. */
  long expiryNanos(Loop clock) {
    long now = clock.nanoTime();
    return now + LAST_REPLY.toNanos() - ageNanos();
  }

  private long ageNanos() {
    return loop.nanoTime() - arrivedNanos + watch.sleptNanos();
  }

  /** Throws if the call is too old for its change to begin. */
  void check() {
    if (untilLastSend().isZero()) {
      throw tooLate();
    }
  }

  /** What was sent is known to have changed nothing. */
  void onRefused() {
    state.compareAndSet(State.SENT, State.UNSENT);
  }

  static Failure tooLate() {
    return Code.UNAVAILABLE.because("this edge is too far behind, so nothing was changed");
  }

  private static Failure unknown() {
    return Code.OUTCOME_UNKNOWN.because("no answer came in time; the change may still be made");
  }
}
