package dev.flotilla.node.cpu;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * How much of its cores this process could lately have had, whether or not it wanted them. Linux
 * counts what other processes and guests take. A quota or a pause shows only in a sleeper's waking
 * late, so a thread of its own does both.
 */
public final class CpuShare {

  private static final Path COUNTERS = Path.of("/proc/stat");
  private static final long MILLIS_PER_COUNT = 10;

  private static final int NAPS_PER_READING = 10;
  private static final long NAP_NANOS = MILLISECONDS.toNanos(50);

  /** A sleeper may wait this long for another thread's time slice to end. */
  private static final long PUNCTUAL_NANOS = MILLISECONDS.toNanos(5);

  private static final int READINGS_AVERAGED = 4;

  /** Milliseconds so far: of some cores, of their idling, and of this process's running. */
  record Times(long all, long idle, long own) {
    /**
     * A core's line has user, nice, system, idle, iowait, irq, softirq and steal, in this order.
     */
    static Times of(List<String> counters, BitSet cores, Duration own) {
      long all = 0;
      long idle = 0;
      for (String line : counters) {
        List<String> fields = Splitter.on(' ').limit(10).splitToList(line);
        String name = fields.getFirst();
        if (name.matches("cpu\\d+") && cores.get(Integer.parseInt(name.substring(3)))) {
          all += millis(fields.subList(1, 9));
          idle += millis(fields.subList(4, 6));
        }
      }
      return new Times(all, idle, own.toMillis());
    }

    private static long millis(List<String> counts) {
      return MILLIS_PER_COUNT * counts.stream().mapToLong(Long::parseLong).sum();
    }

    double shareSince(Times earlier) {
      double left = idle - earlier.idle + own - earlier.own;
      return all > earlier.all ? Math.clamp(left / (all - earlier.all), 0, 1) : 1;
    }
  }

  private volatile int percent;

  /** It measures until the thread is interrupted. */
  public Thread start() {
    return Thread.ofPlatform().name("cpu-share").daemon().start(this::measure);
  }

  /** From 1 to 100, or 0 if there is nothing to tell the peers yet. For any thread. */
  public int percent() {
    return percent;
  }

  private void measure() {
    double share = 1;
    Optional<Times> before = read();
    while (!Thread.currentThread().isInterrupted()) {
      double awake = nap();
      Optional<Times> after = read();
      double left =
          before.isPresent() && after.isPresent() ? after.get().shareSince(before.get()) : 1;
      share += (Math.min(awake, left) - share) / READINGS_AVERAGED;
      percent = Math.clamp(Math.round(100 * share), 1, 100);
      before = after;
    }
  }

  /**
   * Gives the part of some moments that it was on time for. They are random, since a quota is not.
   */
  private static double nap() {
    int punctual = 0;
    long dueNanos = System.nanoTime();
    for (int i = 0; i < NAPS_PER_READING; i++) {
      dueNanos += ThreadLocalRandom.current().nextLong(2 * NAP_NANOS);
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      punctual += System.nanoTime() - dueNanos <= PUNCTUAL_NANOS ? 1 : 0;
    }
    return (double) punctual / NAPS_PER_READING;
  }

  /** The result is empty while no descriptor is free. */
  private static Optional<Times> read() {
    try {
      List<String> counters = Files.readAllLines(COUNTERS);
      BitSet cores = CoreAffinity.ofProcess().cores();
      return ProcessHandle.current()
          .info()
          .totalCpuDuration()
          .map(own -> Times.of(counters, cores, own));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
