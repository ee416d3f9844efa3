package dev.flotilla.object;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether a request's client may have hung up with no sign of it reaching the edge. The edge can
 * look for such a client, but only four times, and each takes a round trip to it.
 */
final class ClientDoubt {
  /** A hang-up need not be noticed sooner. */
  private static final long UNCHECKED_NANOS = Duration.ofMillis(100).toNanos();

  private static final int MAX_EARLY_LOOKS = 2;

  private boolean isUnsure;
  private long seenNanos;
  private int looks;
  private @Nullable CompletableFuture<?> openLook;

  /** {@code isInDoubt} says that the request has waited before it came. */
  ClientDoubt(long admittedNanos, boolean isInDoubt) {
    this.isUnsure = isInDoubt;
    this.seenNanos = isInDoubt ? admittedNanos - UNCHECKED_NANOS : admittedNanos;
  }

  /** The edge has said that the client still waits, and whether it could be wrong about that. */
  void onAwaited(boolean couldBeWrong) {
    isUnsure = couldBeWrong;
  }

  boolean needsLook(long nowNanos) {
    return isUnsure && nowNanos - seenNanos >= UNCHECKED_NANOS;
  }

  /** Whether it can spare a look that may be too old by the time that it commits. */
  boolean wantsEarlyLook(long nowNanos) {
    return looks < MAX_EARLY_LOOKS && needsLook(nowNanos);
  }

  /** Joins the look that is under way, or starts one. It fails unless the client is seen. */
  CompletableFuture<?> look(Supplier<CompletableFuture<?>> askEdge, LongSupplier clock) {
    if (openLook == null || openLook.isDone()) {
      looks++;
      openLook = askEdge.get().thenRun(() -> seenNanos = clock.getAsLong());
    }
    return openLook;
  }
}
