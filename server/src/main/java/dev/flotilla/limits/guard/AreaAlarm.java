package dev.flotilla.limits.guard;

import java.time.Duration;

/** Follows one area's readings, and knows which of them are worth looking into. */
final class AreaAlarm {
  /** After a look, the next is due only once the area has grown by this part of its ceiling. */
  private static final int GROWTH_DIVISOR = 16;

  /** Growth by this part within one or two windows leaves no time to try gentler means first. */
  private static final int SUDDEN_DIVISOR = 8;

  private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

  /** A look that follows another within this time shows that the first has settled nothing. */
  private static final long REPEAT_NANOS = Duration.ofSeconds(30).toNanos();

  final MemoryArea area;
  final long ceilingBytes;

  private long usedBytes;
  private long leastSinceLookBytes;
  private long leastInWindowBytes;
  private long leastInLastWindowBytes;
  private long windowNanos;
  private long lookedNanos;
  private long shortNanos;

  AreaAlarm(MemoryArea area, long ceilingBytes, long nowNanos) {
    this.area = area;
    this.ceilingBytes = ceilingBytes;
    this.windowNanos = nowNanos;
    this.lookedNanos = nowNanos - REPEAT_NANOS;
    this.shortNanos = lookedNanos;
  }

  void onReading(long bytes, long nowNanos) {
    if (nowNanos - windowNanos >= WINDOW_NANOS) {
      windowNanos = nowNanos;
      leastInLastWindowBytes = leastInWindowBytes;
      leastInWindowBytes = usedBytes;
    }
    usedBytes = bytes;
    leastInWindowBytes = Math.min(leastInWindowBytes, bytes);
    leastSinceLookBytes = Math.min(leastSinceLookBytes, bytes);
  }

  void onLook(long nowNanos) {
    lookedNanos = nowNanos;
    leastSinceLookBytes = usedBytes;
  }

  void onShort(long nowNanos) {
    shortNanos = nowNanos;
  }

  long usedBytes() {
    return usedBytes;
  }

  boolean isOver(int percent) {
    return usedBytes > ceilingBytes / 100.0 * percent;
  }

  boolean hasGrownSinceLook() {
    return usedBytes - leastSinceLookBytes > ceilingBytes / GROWTH_DIVISOR;
  }

  boolean hasGrownSuddenly() {
    return usedBytes - Math.min(leastInWindowBytes, leastInLastWindowBytes)
        > ceilingBytes / SUDDEN_DIVISOR;
  }

  boolean wasShortLately(long nowNanos) {
    return nowNanos - shortNanos < REPEAT_NANOS;
  }

  boolean wasLookedAtLately(long nowNanos) {
    return nowNanos - lookedNanos < REPEAT_NANOS;
  }
}
