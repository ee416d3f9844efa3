package dev.flotilla.compare;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.flotilla.bench.load.Pacer;
import dev.flotilla.compare.Meter.Measured;
import dev.flotilla.compare.Meter.Sent;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * Poisson arrivals, however the system answers. A wait counts from when its request was due, and so
 * includes any wait for a connection.
 */
final class OpenLoop {
  static Measured run(
      Meter meter, Clients threads, double perSecond, Duration time, Supplier<Sent> request) {
    double each = perSecond / threads.loops().size();
    List<Pacer> pacers =
        threads.loops().stream()
            .map(loop ->
                new Pacer(
                    loop,
                    Pacer.poisson(System.nanoTime(), each, new SplittableRandom()),
                    dueNanos -> meter.time(dueNanos, request.get())))
            .toList();
    pacers.forEach(Pacer::start);
    Uninterruptibles.sleepUninterruptibly(time);
    return meter.finish(pacers.stream().map(Pacer::stop).toList(), Duration.ZERO);
  }

  private OpenLoop() {}
}
