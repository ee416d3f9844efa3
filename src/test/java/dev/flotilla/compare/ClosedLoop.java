package dev.flotilla.compare;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Clients that each send their next request when the last is answered. Any failure ends the run.
 */
final class ClosedLoop {
  record Measured(double perSecond, double cpuMicros, double p50Millis, double p99Millis) {}

  private final Histogram waits = new ConcurrentHistogram(Duration.ofMinutes(5).toNanos(), 2);
  private final AtomicLong started = new AtomicLong();
  private final long startNanos = System.nanoTime();
  private final long count;
  private final Duration time;
  private final LongFunction<CompletableFuture<?>> request;

  private ClosedLoop(long count, Duration time, LongFunction<CompletableFuture<?>> request) {
    this.count = count;
    this.time = time;
    this.request = request;
  }

  /** Sends requests, numbered from 0, until {@code count} or {@code time} runs out. */
  static Measured run(
      Target target,
      int clients,
      long count,
      Duration time,
      LongFunction<CompletableFuture<?>> request) {
    List<ProcessHandle> processes = target.processes();
    List<Duration> before = processes.stream().map(ClosedLoop::cpu).toList();
    ClosedLoop loop = new ClosedLoop(count, time, request);
    Stream.generate(loop::startClient).limit(clients).toList().forEach(CompletableFuture::join);

    double seconds = (System.nanoTime() - loop.startNanos) / 1e9;
    long cpuNanos = 0;
    for (int i = 0; i < processes.size(); i++) {
      cpuNanos += Math.max(0, cpu(processes.get(i)).minus(before.get(i)).toNanos());
    }
    Histogram waits = loop.waits;
    return new Measured(
        waits.getTotalCount() / seconds,
        cpuNanos / 1e3 / waits.getTotalCount(),
        waits.getValueAtPercentile(50) / 1e6,
        waits.getValueAtPercentile(99) / 1e6);
  }

  private CompletableFuture<Void> startClient() {
    CompletableFuture<Void> done = new CompletableFuture<>();
    sendNext(done);
    return done;
  }

  private void sendNext(CompletableFuture<Void> done) {
    long number = started.getAndIncrement();
    long now = System.nanoTime();
    if (number >= count || now - startNanos > time.toNanos()) {
      done.complete(null);
      return;
    }
    request
        .apply(number)
        .thenRun(() -> {
          waits.recordValue(System.nanoTime() - now);
          sendNext(done);
        })
        .exceptionally(thrown -> {
          done.completeExceptionally(thrown);
          return null;
        });
  }

  private static Duration cpu(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO);
  }
}
