package dev.flotilla.runtime;

import java.time.Duration;

/**
 * Decides for how long a loop asks to sleep. An alarm that is due before the kernel's next tick has
 * the hardware's timer set and then set back, which in a virtual machine costs as much as a packet.
 * So a loop that its sockets wake all the time leaves such alarms to them. The figures are in
 * journal/fewer-packets.md.
 */
final class Alarm {
  static final long KERNEL_TICK_NANOS = Duration.ofMillis(4).toNanos();

  /** With this many wake-ups in that time, a timer is under a millisecond late on average. */
  private static final int WAKE_UPS = 128;

  private static final long BUSY_NANOS = Duration.ofMillis(100).toNanos();

  /** The clients may all be waiting for a timer, and nothing else then wakes the loop. */
  private static final long DISTRUST_NANOS = Duration.ofSeconds(2).toNanos();

  private int wakeUps;
  private long countedSinceNanos;
  private long trustedFromNanos;
  private boolean isBusy;
  private boolean isPutOff;

  Alarm(long nowNanos) {
    this.countedSinceNanos = nowNanos;
    this.trustedFromNanos = nowNanos;
  }

  /** The loop is about to sleep, and its next timer is due in {@code dueNanos}. */
  long sleepNanos(long nowNanos, long dueNanos) {
    if (wakeUps >= WAKE_UPS || nowNanos - countedSinceNanos > BUSY_NANOS) {
      isBusy = nowNanos - countedSinceNanos <= BUSY_NANOS && nowNanos - trustedFromNanos >= 0;
      countedSinceNanos = nowNanos;
      wakeUps = 0;
    }
    isPutOff = isBusy && dueNanos > 0 && dueNanos < KERNEL_TICK_NANOS;
    return isPutOff ? KERNEL_TICK_NANOS : dueNanos;
  }

  /** The loop has looked at its sockets, after a sleep or without one. */
  void onPolled(int events) {
    if (events > 0) {
      wakeUps++;
    } else if (isPutOff) {
      isBusy = false;
      trustedFromNanos = countedSinceNanos + DISTRUST_NANOS;
    }
    isPutOff = false;
  }
}
