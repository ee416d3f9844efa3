package dev.flotilla.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Holds back the answer to a revocation, a rotation, a delete or a changed setting until the backup
 * has it. Otherwise a fleet's restore would bring back tokens, data or rights whose owner was told
 * that they are gone.
 *
 * @param backUp says, within the time that it is given, whether the backup has all that was
 *     published at the call. It never fails.
 */
record Revocations(Loop loop, Function<Duration, CompletableFuture<Boolean>> backUp) {
  /** A call waits for the backup until it is this old, which leaves time for the way back. */
  private static final Duration WAIT = Duration.ofMillis(1_800);

  static Revocations withoutBackup(Loop loop) {
    return new Revocations(loop, _ -> completedFuture(true));
  }

  /** "Not found" waits too, since it tells one who repeats a revocation that the first has held. */
  <A> CompletableFuture<A> onceBackedUp(CompletableFuture<A> answer) {
    long arrivedNanos = loop.nanoTime();
    return answer
        .handle((_, thrown) ->
            thrown == null
                ? "the change is in force, but the backup lacks it; repeat the call"
                : doubtAbout(Failure.of(thrown)))
        .thenCompose(doubt ->
            backUp
                .apply(WAIT.minusNanos(loop.nanoTime() - arrivedNanos))
                .thenCompose(isBackedUp -> {
                  if (!isBackedUp) {
                    throw Code.OUTCOME_UNKNOWN.because(doubt);
                  }
                  return answer;
                }));
  }

  /** The text must not say that anything is in force, since the caller may have mistyped a name. */
  private static String doubtAbout(Failure refusal) {
    if (refusal.code() != Code.NOT_FOUND) {
      throw refusal;
    }
    return refusal.getMessage() + ", but the backup may still have it; repeat the call";
  }
}
