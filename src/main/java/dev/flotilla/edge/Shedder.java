package dev.flotilla.edge;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/**
 * Refuses the queries that the node's loop has no time for, from the busiest accounts first.
 *
 * <p>It takes three signs together. Many queries are under way, which alone may mean a distant
 * leader or an election. The loop's last turn was slow, which alone may mean a busy machine. And
 * that has lasted, so it is not a pause, a burst or a new JVM, whose clients do better to wait.
 */
final class Shedder {
  /** Enough to keep the loop busy and its batches full. With fewer, nothing is refused. */
  private static final int CROWD = 512 / Math.max(1, Integer.getInteger("flotilla.fronts", 1));

  private static final Duration PROBE = Duration.ofMillis(1);
  private static final Duration SLOW_TURN = Duration.ofMillis(5);

  /**
   * The waiting in slow turns that is borne, summed over queries: a large crowd bears it briefly.
   */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(1_500);

  /** After this long with no crowd in a slow turn, the overload is over. */
  private static final Duration CALM = Duration.ofMillis(500);

  /** Refusing takes time too, and a flood must not leave the loop time for nothing else. */
  private static final int REFUSALS_PER_QUERY = 2;

  private static final int MAX_REFUSALS = 16 * CROWD;

  /** Wrapped once, because a future would wrap each refusal anew, at the cost of a stack trace. */
  private final CompletionException refusal =
      new CompletionException(
          Code.OVERLOADED.because("the account has its share of an overloaded edge"));

  private final Loop loop;
  private final Supplier<CompletableFuture<?>> roundTrip;

  /** The queries under way, by account. */
  private final Multiset<Long> underWay = HashMultiset.create();

  private boolean watching;
  private boolean crowded;
  private boolean behind;
  private int refusalsLeft;
  private long turnStartNanos;
  private long waitedNanos;
  private long troubleNanos;

  /** {@code roundTrip} goes from {@code loop} to the node's loop and back, as a query does. */
  Shedder(Loop loop, Supplier<CompletableFuture<?>> roundTrip) {
    this.loop = loop;
    this.roundTrip = roundTrip;
  }

  /** Starts the query, or fails with {@code OVERLOADED}. */
  <T> CompletableFuture<T> run(long account, Supplier<CompletableFuture<T>> query) {
    if (underWay.size() >= CROWD) {
      onCrowd();
      if (refusalsLeft > 0 && isOverloaded() && !isModest(account)) {
        refusalsLeft--;
        return failedFuture(refusal);
      }
    }
    refusalsLeft = Math.min(refusalsLeft + REFUSALS_PER_QUERY, MAX_REFUSALS);
    CompletableFuture<T> result = query.get();
    underWay.add(account);
    result.whenComplete((_, _) -> underWay.remove(account));
    return result;
  }

  private void onCrowd() {
    crowded = true;
    if (!watching) {
      watching = true;
      troubleNanos = loop.nanoTime();
      probe();
    }
  }

  /** The present turn counts, so that none grows long enough to cost a lease. */
  private boolean isOverloaded() {
    long lengthNanos = loop.nanoTime() - turnStartNanos;
    return (behind || lengthNanos > SLOW_TURN.toNanos())
        && waitedAfter(lengthNanos) >= PATIENCE_NANOS;
  }

  private long waitedAfter(long turnNanos) {
    return waitedNanos + turnNanos * underWay.size();
  }

  /** It has clearly less than the mean account. Were the mean allowed, a crowd need not shrink. */
  private boolean isModest(long account) {
    return underWay.count(account) < 0.9 * underWay.size() / underWay.elementSet().size();
  }

  private void probe() {
    turnStartNanos = loop.nanoTime();
    loop.schedule(PROBE, () -> roundTrip.get().thenRun(this::endTurn));
  }

  private void endTurn() {
    long lengthNanos = loop.nanoTime() - turnStartNanos;
    behind = lengthNanos > SLOW_TURN.toNanos();
    if (behind && crowded) {
      waitedNanos = Math.min(PATIENCE_NANOS, waitedAfter(lengthNanos));
      troubleNanos = loop.nanoTime();
    }
    crowded = false;
    watching = loop.nanoTime() - troubleNanos < CALM.toNanos();
    if (watching) {
      probe();
    } else {
      waitedNanos = 0;
    }
  }
}
