package dev.flotilla.raft.core;

/**
 * How quickly one follower stores the log, and so whether it can take a large entry now. What is on
 * its way to the follower should take about a quarter of a second, since every other entry waits
 * behind it. One that lacks more, and that commits have passed, gets half of its speed for catching
 * up.
 */
final class Pacing {
  private static final int QUEUE_TICKS = 3;

  /** Enough for the queue and twice the longest {@link RoundTrip}. */
  private static final int REMEMBERED_TICKS = 23;

  /** So much may be on its way before anything is known. It then doubles with each round trip. */
  private static final long FIRST_BYTES = 128 << 10;

  /** The slowest follower still leaves large entries this much, which is 128 KiB a second. */
  private static final long LEAST_BYTES_PER_TICK = (128 << 10) / 10;

  private final RoundTrip roundTrip;

  /** The bytes that it stored promptly in each tick, the latest first. */
  private final long[] stored = new long[REMEMBERED_TICKS];

  /** Entries that have had their turn in this tick, and have not been sent yet. */
  private long admittedBytes;

  /** What the last large entry has yet to earn, if the next is to follow it into a full queue. */
  private long owedBytes;

  Pacing(RoundTrip roundTrip) {
    this.roundTrip = roundTrip;
  }

  void tick() {
    System.arraycopy(stored, 0, stored, 1, REMEMBERED_TICKS - 1);
    stored[0] = 0;
    admittedBytes = 0;
    owedBytes = Math.max(0, owedBytes - LEAST_BYTES_PER_TICK);
  }

  void onAdmitted(int bytes) {
    admittedBytes += bytes;
    owedBytes = bytes;
  }

  void onSent(int bytes) {
    admittedBytes = Math.max(0, admittedBytes - bytes);
  }

  /** Late bytes say nothing about its speed: after a lost packet, many arrive at once. */
  void onStored(int bytes, long tookNanos) {
    stored[0] += tookNanos <= queueTicks() * Timing.TICK.toNanos() ? bytes : 0;
    owedBytes = Math.max(0, owedBytes - bytes / 2);
  }

  boolean hasShortQueue(long flightBytes, int nextBytes) {
    long lately = 0;
    for (int i = 0; i < queueTicks(); i++) {
      lately += stored[i];
    }
    long queued = flightBytes + admittedBytes;
    return queued < FIRST_BYTES || queued + nextBytes / 2 < lately;
  }

  boolean hasEarnedAnother() {
    return owedBytes == 0;
  }

  private int queueTicks() {
    return Math.min(QUEUE_TICKS + Timing.ticksOf(2L * roundTrip.millis()), REMEMBERED_TICKS);
  }
}
