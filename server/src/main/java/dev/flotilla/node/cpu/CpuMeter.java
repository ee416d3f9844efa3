package dev.flotilla.node.cpu;

import java.util.function.LongSupplier;

/**
 * Shares one worker's processor time among the requests that it runs. Asking the kernel for that
 * time is a system call, so a short piece of work is taken to have had the core for as long as it
 * lasted. It belongs to its worker.
 */
final class CpuMeter {
  private static final long SHORT_NANOS = 200_000;

  /**
   * The kernel is asked after this much short work, or the gaps in it would add up and be charged
   * to the next long piece.
   */
  private static final long MAX_ASSUMED_NANOS = 2_000_000;

  private final LongSupplier clock;
  private final LongSupplier threadCpu;
  private long sinceNanos;
  private long lastCpuNanos;

  /** What has been charged by the clock since the kernel was asked. */
  private long assumedNanos;

  CpuMeter(LongSupplier clock, LongSupplier threadCpu) {
    this.clock = clock;
    this.threadCpu = threadCpu;
  }

  void start() {
    sinceNanos = clock.getAsLong();
  }

  /** The time used since the start, or since the last call. */
  long take() {
    long elapsedNanos = clock.getAsLong() - sinceNanos;
    sinceNanos += elapsedNanos;
    if (elapsedNanos < SHORT_NANOS && assumedNanos < MAX_ASSUMED_NANOS) {
      assumedNanos += elapsedNanos;
      return elapsedNanos;
    }
    long cpuNanos = threadCpu.getAsLong();
    long usedNanos = Math.clamp(cpuNanos - lastCpuNanos - assumedNanos, 0, elapsedNanos);
    lastCpuNanos = cpuNanos;
    assumedNanos = 0;
    return usedNanos;
  }
}
