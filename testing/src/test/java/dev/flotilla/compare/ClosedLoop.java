package dev.flotilla.compare;

import dev.flotilla.compare.Meter.Measured;
import dev.flotilla.compare.Meter.Sent;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** Clients that each send their next request when the last is answered. */
final class ClosedLoop {
  private final AtomicLong started = new AtomicLong();
  private final long startNanos = System.nanoTime();
  private final Meter meter;
  private final long count;
  private final Duration time;
  private final LongFunction<Sent> request;

  /** It sends requests, numbered from 0, until {@code count} or {@code time} runs out. */
  ClosedLoop(Meter meter, long count, Duration time, LongFunction<Sent> request) {
    this.meter = meter;
    this.count = count;
    this.time = time;
    this.request = request;
  }

  Measured run(Clients threads, int clients) {
    return meter.finish(
        IntStream.range(0, clients).mapToObj(i -> start(threads, i)).toList(), time);
  }

  private CompletableFuture<Void> start(Clients threads, int client) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    threads.loop(client).execute(() -> sendNext(done));
    return done;
  }

  private void sendNext(CompletableFuture<Void> done) {
    long number = started.getAndIncrement();
    long now = System.nanoTime();
    if (number >= count || now - startNanos > time.toNanos()) {
      done.complete(null);
      return;
    }
    meter
        .time(now, request.apply(number))
        .thenRun(() -> sendNext(done))
        .exceptionally(thrown -> {
          done.completeExceptionally(thrown);
          return null;
        });
  }
}
