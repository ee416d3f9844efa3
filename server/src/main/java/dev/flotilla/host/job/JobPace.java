package dev.flotilla.host.job;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * How many databases an account's jobs may have running on this host. The more queries the host
 * gets, the fewer. Use it on the loop only.
 */
final class JobPace {
  /** On an idle host. So many keep a core busy while their commits are being stored. */
  private static final int MOST = 16;

  /** At this rate of queries half as many run, at twice the rate a third, and so on down to one. */
  private static final long HALVING_PER_SECOND = 100;

  private static final long SAMPLE_MILLIS = 50;

  private final Loop loop;
  private final LongSupplier queries;
  private final Multiset<Long> running = HashMultiset.create();
  private final Map<Long, Deque<CompletableFuture<Void>>> waiting = new HashMap<>();

  private long sampledNanos;
  private long sampledQueries;
  private long places = 1;

  /** {@code queries} counts those that clients have sent to this host. */
  JobPace(Loop loop, LongSupplier queries) {
    this.loop = loop;
    this.queries = queries;
    this.sampledNanos = loop.nanoTime();
  }

  /** Completes once the caller has a place, which it must {@link #leave}. */
  CompletableFuture<Void> enter(long account) {
    CompletableFuture<Void> turn = new CompletableFuture<>();
    waiting.computeIfAbsent(account, _ -> new ArrayDeque<>()).addLast(turn);
    admit(account);
    return turn;
  }

  void leave(long account) {
    running.remove(account);
    admit(account);
  }

  private void admit(long account) {
    sample();
    Deque<CompletableFuture<Void>> line = waiting.get(account);
    while (line != null && !line.isEmpty() && running.count(account) < places) {
      running.add(account);
      CompletableFuture<Void> turn = line.removeFirst();
      // Unlike a task, a timer waits until the sockets have been read.
      loop.schedule(Duration.ZERO, () -> turn.complete(null));
    }
    if (line != null && line.isEmpty()) {
      waiting.remove(account);
    }
  }

  private void sample() {
    long millis = Duration.ofNanos(loop.nanoTime() - sampledNanos).toMillis();
    if (millis >= SAMPLE_MILLIS) {
      long perSecond = (queries.getAsLong() - sampledQueries) * 1_000 / millis;
      places = Math.max(1, MOST * HALVING_PER_SECOND / (HALVING_PER_SECOND + perSecond));
      sampledNanos = loop.nanoTime();
      sampledQueries = queries.getAsLong();
    }
  }
}
