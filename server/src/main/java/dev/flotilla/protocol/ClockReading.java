package dev.flotilla.protocol;

import dev.flotilla.wire.order.Moment;

/**
 * By {@code heardNanos} of this node, the clock of {@code node} had reached {@code theirs}. That
 * stays true however late the news came, so one node may pass it on to another.
 */
public record ClockReading(String node, Moment theirs, long heardNanos) {
  /** No monotonic clock runs slower than another by more than one part in this many. */
  private static final int DRIFT_DIVISOR = 5;

  /** A time that the other clock will certainly have reached at {@code nanos} of this one. */
  public Moment reachedBy(long nanos) {
    long span = nanos - heardNanos;
    return theirs.toBuilder().setNanos(theirs.getNanos() + span - span / DRIFT_DIVISOR).build();
  }
}
