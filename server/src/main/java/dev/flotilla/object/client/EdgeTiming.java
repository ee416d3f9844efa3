package dev.flotilla.object.client;

import java.time.Duration;

/**
 * How long one edge's messages usually take, so that a late one shows. It decides only when the
 * edge is asked about a request, and never an answer. It belongs to the loop.
 */
public final class EdgeTiming {
  private static final long MAX_ROUND_TRIP_NANOS = Duration.ofMillis(400).toNanos();

  /** Added to a reading of the edge's clock, it gives the time at which a prompt message comes. */
  private long offsetNanos;

  private boolean hasAnswered;
  private long lastRoundTripNanos;
  private long leastRoundTripNanos;

  EdgeTiming(long guessedOffsetNanos) {
    this.offsetNanos = guessedOffsetNanos;
  }

  /** When a query would have come, had it waited nowhere since the edge's clock read that. */
  long dueNanos(long sentReading, long nowNanos) {
    if (nowNanos - (sentReading + offsetNanos) < 0) {
      offsetNanos = nowNanos - sentReading;
    }
    return sentReading + offsetNanos;
  }

  long roundTripNanos() {
    return leastRoundTripNanos;
  }

  /**
   * Gives the time for which an answer holds. One that took longer than the last may have waited on
   * its way back, and so counts as older.
   *
   * @param reading the edge's clock as it answered, or 0 if it does not tell
   */
  public long onAnswer(long askedNanos, long reading, long nowNanos) {
    long tookNanos = nowNanos - askedNanos;
    long dueNanos = askedNanos + Math.min(tookNanos, lastRoundTripNanos);
    // An answer cannot be due before its question, unless the clocks have drifted apart.
    if (reading != 0 && (!hasAnswered || reading + offsetNanos - askedNanos < 0)) {
      offsetNanos = nowNanos - reading;
    }
    leastRoundTripNanos =
        Math.min(tookNanos, hasAnswered ? leastRoundTripNanos : MAX_ROUND_TRIP_NANOS);
    lastRoundTripNanos = tookNanos;
    hasAnswered = true;
    return dueNanos;
  }
}
