package dev.flotilla.compare;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Measures a system from when it is made: the waits of its requests, and its CPU. Thread-safe. */
final class Meter {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** A request that has been sent. */
  record Sent(boolean write, CompletableFuture<?> checked) {}

  record Waits(double p50Millis, double p99Millis) {
    static Waits of(Histogram nanos) {
      return new Waits(nanos.getValueAtPercentile(50) / 1e6, nanos.getValueAtPercentile(99) / 1e6);
    }
  }

  /** The rate and the CPU are of reads and writes together. */
  record Measured(double perSecond, double cpuMicros, Waits all, Waits reads, Waits writes) {}

  private final Histogram reads = new ConcurrentHistogram(Duration.ofDays(1).toNanos(), 2);
  private final Histogram writes = new ConcurrentHistogram(Duration.ofDays(1).toNanos(), 2);
  private final List<ProcessHandle> processes;
  private final double startCpuMicros;
  private final long startNanos;

  Meter(List<ProcessHandle> processes) {
    this.processes = processes;
    this.startCpuMicros = Cpu.micros(processes);
    this.startNanos = System.nanoTime();
  }

  /** Records a request's wait, from when it was due until its answer has been checked. */
  CompletableFuture<?> time(long dueNanos, Sent sent) {
    Histogram waits = sent.write() ? writes : reads;
    return sent.checked().thenRun(() -> waits.recordValue(System.nanoTime() - dueNanos));
  }

  /** Waits for the clients to end, which they should within {@code time}. Any failure is thrown. */
  Measured finish(List<CompletableFuture<Void>> clients, Duration time) {
    CompletableFuture.allOf(clients.toArray(CompletableFuture[]::new))
        .orTimeout(time.plus(PATIENCE).toSeconds(), TimeUnit.SECONDS)
        .join();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    double cpuMicros = Cpu.micros(processes) - startCpuMicros;
    Histogram all = reads.copy();
    all.add(writes);
    long count = all.getTotalCount();
    return new Measured(
        count / seconds, cpuMicros / count, Waits.of(all), Waits.of(reads), Waits.of(writes));
  }
}
