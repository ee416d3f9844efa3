package dev.flotilla.host.job;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.flotilla.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * How many of an account's databases may be running a job's SQL on this host. The more queries the
 * host gets, the fewer, down to one that rests between two databases. A database that only waits
 * for its commit to be stored needs no place. Use it on the loop only.
 */
final class JobPace {
  /** On an idle host. With so many, a worker finds its next database without the loop's help. */
  private static final int PLACES_OF_CORE = 4;

  /**
   * At this rate of queries there are half as many places, at twice the rate a third, and so on.
   */
  private static final double HALVING_PER_SECOND = 50;

  private static final long SAMPLE_MILLIS = 50;

  /** So that the lots which wait behind a slow script have their turns in time. */
  private static final long LONGEST_REST_NANOS = Duration.ofSeconds(1).toNanos();

  private final Loop loop;
  private final int cores;
  private final LongSupplier queries;
  private final Multiset<Long> running = HashMultiset.create();
  private final Map<Long, Deque<Consumer<Place>>> waiting = new HashMap<>();

  private long sampledNanos;
  private long sampledQueries;

  /** Below one, it is the share of the time for which the only place is in use. */
  private double places = 1;

  /** {@code queries} counts those that clients have sent to this host. */
  JobPace(Loop loop, int cores, LongSupplier queries) {
    this.loop = loop;
    this.cores = cores;
    this.queries = queries;
    this.sampledNanos = loop.nanoTime();
  }

  /** The right to run one database's script. */
  final class Place {
    private final long account;
    private final long takenNanos = loop.nanoTime();
    private boolean isLeft;

    private Place(long account) {
      this.account = account;
    }

    /** Only the first call counts. */
    void leave() {
      if (!isLeft) {
        isLeft = true;
        long restNanos = (long) ((loop.nanoTime() - takenNanos) * (1 / places - 1));
        // Even with no rest, a timer waits until the sockets have been read.
        loop.schedule(Duration.ofNanos(Math.clamp(restNanos, 0, LONGEST_REST_NANOS)), this::passOn);
      }
    }

    private void passOn() {
      running.remove(account);
      admit(account);
    }
  }

  /** Gives {@code user} a place, now or in its turn. */
  void enter(long account, Consumer<Place> user) {
    waiting.computeIfAbsent(account, _ -> new ArrayDeque<>()).addLast(user);
    admit(account);
  }

  private void admit(long account) {
    sample();
    Deque<Consumer<Place>> line = waiting.get(account);
    while (line != null && !line.isEmpty() && running.count(account) < places) {
      running.add(account);
      Consumer<Place> user = line.removeFirst();
      loop.execute(() -> user.accept(new Place(account)));
    }
    if (line != null && line.isEmpty()) {
      waiting.remove(account);
    }
  }

  private void sample() {
    long millis = Duration.ofNanos(loop.nanoTime() - sampledNanos).toMillis();
    if (millis >= SAMPLE_MILLIS) {
      double perSecond = (queries.getAsLong() - sampledQueries) * 1_000.0 / millis;
      places = cores * PLACES_OF_CORE * HALVING_PER_SECOND / (HALVING_PER_SECOND + perSecond);
      sampledNanos = loop.nanoTime();
      sampledQueries = queries.getAsLong();
    }
  }
}
