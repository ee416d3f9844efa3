package dev.flotilla.check.history;

import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;

/** The record's clock: Unix time that never jumps, because it is read from the wall only once. */
public final class Micros {
  public static final long SECOND = 1_000_000;

  /** The time of something that has not happened. */
  public static final long NEVER = Long.MAX_VALUE;

  @SuppressWarnings("TimeInStaticInitializer") // Any one moment will do.
  private static final long ORIGIN = of(Instant.now()) - System.nanoTime() / 1_000;

  private Micros() {}

  public static long now() {
    return ORIGIN + System.nanoTime() / 1_000;
  }

  public static Instant toInstant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  public static long of(Instant instant) {
    return ChronoUnit.MICROS.between(Instant.EPOCH, instant);
  }

  /** In UTC, for finding the moment in the nodes' logs. */
  public static String timeOfDay(long micros) {
    return LocalTime.ofInstant(toInstant(micros), ZoneOffset.UTC).toString();
  }
}
