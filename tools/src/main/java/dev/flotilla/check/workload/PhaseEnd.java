package dev.flotilla.check.workload;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The end of one phase of a run. */
record PhaseEnd(BooleanSupplier reached) {
  private static final int RETRY_MILLIS = 500;

  static PhaseEnd after(Duration duration) {
    long nanos = System.nanoTime() + duration.toNanos();
    return new PhaseEnd(() -> System.nanoTime() - nanos >= 0);
  }

  /** Passes {@code duration} after it was first seen that this one has. */
  PhaseEnd plus(Duration duration) {
    Supplier<PhaseEnd> grace = Suppliers.memoize(() -> after(duration));
    return new PhaseEnd(() -> passed() && grace.get().passed());
  }

  /** Sleeps for a random time, up to {@code millis}. */
  static void dawdle(int millis) {
    sleep(Duration.ofMillis(ThreadLocalRandom.current().nextInt(millis + 1)));
  }

  static void sleep(Duration duration) {
    Uninterruptibles.sleepUninterruptibly(duration);
  }

  boolean passed() {
    return reached.getAsBoolean();
  }

  /** Tries at least once, and gives the first result that is {@code done}, or else the last. */
  <T> T retry(Supplier<T> attempt, Predicate<T> done) {
    T result = attempt.get();
    while (!done.test(result) && !passed()) {
      dawdle(RETRY_MILLIS);
      result = attempt.get();
    }
    return result;
  }
}
