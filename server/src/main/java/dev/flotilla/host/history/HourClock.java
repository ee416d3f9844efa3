package dev.flotilla.host.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.AgreedClock;
import dev.flotilla.wire.placer.ClockReading;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The time by which a data shard begins a new hour of usage. No one wall clock can bring it
 * forward: each host's reading follows a jump ahead only slowly, and a shard goes by the second
 * latest of its members'.
 */
public final class HourClock {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** A reading gains at most one part in so many on the monotonic clock. */
  private static final int SLEW_DIVISOR = 100;

  private final NodeContext context;
  private double ceilingMillis;
  private long lastNanos;
  private long lastWallMillis;
  private long steadySinceMillis;

  public HourClock(NodeContext context) {
    this.context = context;
    this.lastWallMillis = context.loop().wallMillis();
    this.steadySinceMillis = lastWallMillis;
    this.ceilingMillis = (double) lastWallMillis;
    this.lastNanos = context.loop().nanoTime();
  }

  public void start() {
    context.network().serve(FleetCalls.CLOCK, (_, _) -> completedFuture(read()));
  }

  /** Call it about once a second, so that no jump hides in a long time between readings. */
  public void tick() {
    long now = context.loop().nanoTime();
    double elapsedMillis = (now - lastNanos) / 1e6;
    long wall = context.loop().wallMillis();
    double behindMillis = wall - ceilingMillis - elapsedMillis;
    if (!AgreedClock.agree(wall, lastWallMillis + (long) elapsedMillis)) {
      steadySinceMillis = wall;
    }
    lastWallMillis = wall;
    lastNanos = now;
    ceilingMillis += elapsedMillis + Math.clamp(behindMillis, 0, elapsedMillis / SLEW_DIVISOR);
  }

  /**
   * A time that two of the members have reached, or the only one. It is 0 if too few answer. A jump
   * that all of their wall clocks have made, as after a sleep, counts at once, up to {@code
   * longestJump}.
   */
  public CompletableFuture<Long> agreedMillis(List<String> members, Duration longestJump) {
    List<CompletableFuture<ClockReading>> calls = members.stream().map(this::ask).toList();
    return Futures.all(calls)
        .thenApply(_ -> {
          List<ClockReading> readings = calls.stream().map(CompletableFuture::resultNow).toList();
          long slow =
              readings.stream()
                  .map(ClockReading::getMillis)
                  .collect(Comparators.greatest(2, Long::compare))
                  .getLast();
          long wall = readings.stream().mapToLong(ClockReading::getWallMillis).min().orElse(0);
          return wall > slow && wall - slow <= longestJump.toMillis() ? wall : slow;
        });
  }

  /** A member that is silent reads 0. */
  private CompletableFuture<ClockReading> ask(String member) {
    return context
        .network()
        .call(member, FleetCalls.CLOCK, Empty.getDefaultInstance(), TIMEOUT)
        .exceptionally(_ -> ClockReading.getDefaultInstance());
  }

  private ClockReading read() {
    tick();
    return ClockReading.newBuilder()
        .setWallMillis(lastWallMillis)
        .setMillis(Math.min(lastWallMillis, (long) ceilingMillis))
        .setSteadySinceMillis(steadySinceMillis)
        .build();
  }
}
