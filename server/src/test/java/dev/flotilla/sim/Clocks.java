package dev.flotilla.sim;

import java.time.Duration;

/** A machine's clocks. Each runs at its own rate, and counts from its own origin. */
final class Clocks {
  /** The most that NTP slews a clock by. */
  private static final double MAX_DRIFT = 500e-6;

  private static final long WORLD_BEGAN_MILLIS = World.BEGAN.toEpochMilli();

  private final World world;
  private double rate;
  private long originNanos;
  private long wallErrorMillis;
  private long highestWallMillis;

  Clocks(World world) {
    this.world = world;
    this.rate = 1 + world.random().nextDouble(-MAX_DRIFT, MAX_DRIFT);
    reboot();
  }

  long nanoTime() {
    return originNanos + (long) (world.nanos() * rate);
  }

  long wallMillis() {
    return WORLD_BEGAN_MILLIS + world.nanos() / 1_000_000 + wallErrorMillis;
  }

  /** The latest time that the wall clock has ever shown. */
  long highestWallMillis() {
    return Math.max(highestWallMillis, wallMillis());
  }

  /** The true time after which the monotonic clock has advanced by at least {@code delay}. */
  long trueNanos(Duration delay) {
    return (long) (delay.toNanos() / rate) + 3;
  }

  void setRate(double newRate) {
    long now = nanoTime();
    rate = newRate;
    originNanos += now - nanoTime();
  }

  /** The monotonic clock has not counted this much true time. */
  void lose(long trueNanos) {
    originNanos -= (long) (trueNanos * rate);
  }

  void jumpWall(Duration by) {
    highestWallMillis = highestWallMillis();
    wallErrorMillis += by.toMillis();
  }

  void reboot() {
    originNanos = world.random().nextLong(1L << world.random().nextInt(20, 56)) - world.nanos() / 2;
  }
}
