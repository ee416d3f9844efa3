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
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Refuses the queries that the node's loop has no time for, from the busiest accounts first.
 * Thread-safe.
 *
 * <p>It takes three signs together. Many queries are under way, which alone may mean an election.
 * The loop's last turn was slow, which alone may mean a busy machine. And that has lasted, so it is
 * not a pause, a burst or a new JVM, whose clients do better to wait.
 */
final class Shedder {
  /** Enough to keep the loop busy and its batches full. With fewer, nothing is refused. */
  private static final int CROWD = 512;

  private static final Duration PROBE = Duration.ofMillis(1);
  private static final Duration SLOW_TURN = Duration.ofMillis(5);

  /**
   * The waiting in slow turns that is borne, summed over queries: a large crowd bears it briefly.
   */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(1_500);

  /** After this long with no crowd in a slow turn, the overload is over. */
  private static final Duration CALM = Duration.ofMillis(500);

  /** Where refusing takes the loop's time, a flood must not leave it time for nothing else. */
  private static final int REFUSALS_PER_QUERY = 2;

  private static final int MAX_REFUSALS = 16 * CROWD;

  /** Wrapped once, because a future would wrap each refusal anew, at the cost of a stack trace. */
  private final CompletionException refusal =
      new CompletionException(
          Code.OVERLOADED.because("the account has its share of an overloaded edge"));

  private final Loop loop;
  private final boolean refusesOnLoop;
  private final IntSupplier distant;

  /** The queries under way, by account. */
  private final Multiset<Long> underWay = HashMultiset.create();

  private boolean watching;
  private boolean crowded;
  private boolean behind;
  private int refusalsLeft;
  private long turnStartNanos;
  private long waitedNanos;
  private long troubleNanos;

  /**
   * @param refusesOnLoop whether the node's loop also serves the clients
   * @param distant how many queries wait for another region, and so are no part of a crowd here
   */
  Shedder(Loop loop, boolean refusesOnLoop, IntSupplier distant) {
    this.distant = distant;
    this.loop = loop;
    this.refusesOnLoop = refusesOnLoop;
  }

  /** Starts the query, or fails with {@code OVERLOADED}. {@code query} must not throw. */
  <T> CompletableFuture<T> run(long account, Supplier<CompletableFuture<T>> query) {
    if (!admit(account)) {
      return failedFuture(refusal);
    }
    CompletableFuture<T> result = query.get();
    result.whenComplete((_, _) -> onEnded(account));
    return result;
  }

  private synchronized boolean admit(long account) {
    if (underWay.size() - distant.getAsInt() >= CROWD) {
      onCrowd();
      if (refusalsLeft > 0 && isOverloaded() && !isModest(account)) {
        refusalsLeft -= refusesOnLoop ? 1 : 0;
        return false;
      }
    }
    refusalsLeft = Math.min(refusalsLeft + REFUSALS_PER_QUERY, MAX_REFUSALS);
    underWay.add(account);
    return true;
  }

  private synchronized void onEnded(long account) {
    underWay.remove(account);
  }

  private void onCrowd() {
    crowded = true;
    if (!watching) {
      watching = true;
      troubleNanos = loop.nanoTime();
      turnStartNanos = troubleNanos;
      loop.execute(this::endTurn);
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

  private synchronized void probe() {
    turnStartNanos = loop.nanoTime();
    loop.schedule(PROBE, this::endTurn);
  }

  private synchronized void endTurn() {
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
