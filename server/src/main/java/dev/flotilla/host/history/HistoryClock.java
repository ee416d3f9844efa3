package dev.flotilla.host.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.placer.ClockReading;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The time by which history expires. No one wall clock can bring it forward: each host's reading
 * follows a jump ahead only slowly, and a shard goes by the second latest of its members'.
 */
public final class HistoryClock {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** A reading gains at most one part in so many on the monotonic clock. */
  private static final int SLEW_DIVISOR = 100;

  private final NodeContext context;
  private double ceilingMillis;
  private long lastNanos;

  public HistoryClock(NodeContext context) {
    this.context = context;
    this.ceilingMillis = (double) context.loop().wallMillis();
    this.lastNanos = context.loop().nanoTime();
  }

  public void start() {
    context
        .network()
        .serve(
            FleetCalls.CLOCK,
            (_, _) -> completedFuture(ClockReading.newBuilder().setMillis(read()).build()));
  }

  /** Call it about once a second, so that no jump hides in a long time between readings. */
  public void tick() {
    long now = context.loop().nanoTime();
    double elapsedMillis = (now - lastNanos) / 1e6;
    lastNanos = now;
    ceilingMillis += elapsedMillis;
    double behindMillis = context.loop().wallMillis() - ceilingMillis;
    ceilingMillis += Math.clamp(behindMillis, 0, elapsedMillis / SLEW_DIVISOR);
  }

  /** A time that two of the members have reached, or the only one. It is 0 if too few answer. */
  public CompletableFuture<Long> agreedMillis(List<String> members) {
    return latestReadings(members).thenApply(List::getLast);
  }

  /** The two latest, the later first, with 0 for a member that does not answer. */
  CompletableFuture<List<Long>> latestReadings(List<String> members) {
    List<CompletableFuture<Long>> readings =
        members.stream()
            .map(member ->
                context
                    .network()
                    .call(member, FleetCalls.CLOCK, Empty.getDefaultInstance(), TIMEOUT)
                    .handle((reading, thrown) -> thrown == null ? reading.getMillis() : 0))
            .toList();
    return Futures.all(readings)
        .thenApply(_ ->
            readings.stream()
                .map(CompletableFuture::join)
                .collect(Comparators.greatest(2, Long::compare)));
  }

  private long read() {
    tick();
    return Math.min(context.loop().wallMillis(), (long) ceilingMillis);
  }
}
