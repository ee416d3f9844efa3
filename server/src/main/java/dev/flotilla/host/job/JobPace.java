package dev.flotilla.host.job;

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
  /** On an idle host. With more, slow scripts would spend their time waiting for one another. */
  private static final int FEWEST_OF_CORE = 4;

  /** For quick scripts. Only a queue of this length brings in a worker for each core. */
  private static final int MOST_OF_CORE = 16;

  private static final long QUICK_NANOS = Duration.ofMillis(100).toNanos();

  /** At this rate of queries a core has one place, at twice the rate half of one, and so on. */
  private static final double ONE_PLACE_PER_SECOND = 200;

  private static final long SAMPLE_MILLIS = 50;

  /** So that the chunks which wait behind a slow script have their turns in time. */
  private static final long LONGEST_REST_NANOS = Duration.ofSeconds(1).toNanos();

  private final Loop loop;
  private final int cores;
  private final LongSupplier queries;
  private final Map<Long, Line> lines = new HashMap<>();

  private long sampledNanos;
  private long sampledQueries;
  private double queriesPerSecond;

  /** {@code queries} counts those that clients have sent to this host. */
  JobPace(Loop loop, int cores, LongSupplier queries) {
    this.loop = loop;
    this.cores = cores;
    this.queries = queries;
    this.sampledNanos = loop.nanoTime();
  }

  /** An account's places. */
  private static final class Line {
    final Deque<Consumer<Place>> waiting = new ArrayDeque<>();
    int running;

    /** How many databases in a row have left their places quickly. */
    long quick;
  }

  /** The right to run one database's script. */
  final class Place {
    private final long account;
    private final Line line;
    private final long takenNanos = loop.nanoTime();
    private boolean isLeft;

    private Place(long account, Line line) {
      this.account = account;
      this.line = line;
    }

    /** Only the first call counts. */
    void leave() {
      if (!isLeft) {
        isLeft = true;
        long heldNanos = loop.nanoTime() - takenNanos;
        line.quick = heldNanos < QUICK_NANOS ? line.quick + 1 : 0;
        long restNanos = (long) (heldNanos * (1 / placesOf(line) - 1));
        // Even with no rest, a timer waits until the sockets have been read.
        loop.schedule(Duration.ofNanos(Math.clamp(restNanos, 0, LONGEST_REST_NANOS)), this::passOn);
      }
    }

    private void passOn() {
      line.running--;
      admit(account, line);
    }
  }

  /** Gives {@code user} a place, now or in its turn. */
  void enter(long account, Consumer<Place> user) {
    Line line = lines.computeIfAbsent(account, _ -> new Line());
    line.waiting.addLast(user);
    admit(account, line);
  }

  private void admit(long account, Line line) {
    sample();
    while (!line.waiting.isEmpty() && line.running < placesOf(line)) {
      line.running++;
      Consumer<Place> user = line.waiting.removeFirst();
      loop.execute(() -> user.accept(new Place(account, line)));
    }
    if (line.running == 0) {
      lines.remove(account);
    }
  }

  /** Below one, it is the share of the time for which the only place is in use. */
  private double placesOf(Line line) {
    int whenIdle = Math.clamp(line.quick, FEWEST_OF_CORE, MOST_OF_CORE);
    return cores * Math.min(whenIdle, ONE_PLACE_PER_SECOND / queriesPerSecond);
  }

  private void sample() {
    long millis = Duration.ofNanos(loop.nanoTime() - sampledNanos).toMillis();
    if (millis >= SAMPLE_MILLIS) {
      queriesPerSecond = (queries.getAsLong() - sampledQueries) * 1_000.0 / millis;
      sampledNanos = loop.nanoTime();
      sampledQueries = queries.getAsLong();
    }
  }
}
