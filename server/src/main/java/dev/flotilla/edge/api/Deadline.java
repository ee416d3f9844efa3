package dev.flotilla.edge.api;

import dev.flotilla.edge.http.Response;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * The 3 s in which a create or a delete is answered, from when it reached this machine. Each step
 * of the call bounds its own wait, but not the waits for a loop between them. So the connection's
 * loop keeps the time, and answers by itself if the node's loop has not.
 */
final class Deadline {
  /** The rest is for a timer that is late, and for the way back. */
  private static final Duration ANSWER = Duration.ofMillis(2_600);

  /** A change that began later would probably end unknown. */
  private static final Duration BEGIN = Duration.ofMillis(2_200);

  private final Loop clientLoop;

  /** Whichever loop sets it decides whether the change begins. */
  private final AtomicBoolean decided = new AtomicBoolean();

  private long arrivedNanos;

  Deadline(Loop clientLoop) {
    this.clientLoop = clientLoop;
  }

  /** Makes a call that arrived {@code age} ago. Use it on the connection's loop. */
  CompletableFuture<Response> keep(Duration age, Supplier<CompletableFuture<Response>> call) {
    arrivedNanos = clientLoop.nanoTime() - age.toNanos();
    CompletableFuture<Response> answer = call.get();
    Loop.Timer timer =
        clientLoop.schedule(
            age.compareTo(ANSWER) < 0 ? ANSWER.minus(age) : Duration.ZERO,
            () -> answer.completeExceptionally(decided.getAndSet(true) ? unknown() : notBegun()));
    return answer.whenComplete((_, _) -> timer.cancel());
  }

  /** Throws a failure if it is too late. Call it on the node's loop, before anything is sent. */
  void begin() {
    if (clientLoop.nanoTime() - arrivedNanos > BEGIN.toNanos() || decided.getAndSet(true)) {
      throw notBegun();
    }
  }

  private static Failure notBegun() {
    return Code.UNAVAILABLE.because("this edge is too far behind, so nothing was changed");
  }

  private static Failure unknown() {
    return Code.OUTCOME_UNKNOWN.because("no answer came in time; the change may still be made");
  }
}
