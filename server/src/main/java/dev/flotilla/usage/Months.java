package dev.flotilla.usage;

import java.time.Duration;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;

/** Calendar months of UTC, counted from 1970 like {@link Hours}. */
public final class Months {
  private static final int HOURS_A_DAY = 24;

  private Months() {}

  public static int ofHour(int hour) {
    return (int)
        ChronoUnit.MONTHS.between(LocalDate.EPOCH, LocalDate.ofEpochDay(hour / HOURS_A_DAY));
  }

  public static int firstHour(int month) {
    return (int) LocalDate.EPOCH.plusMonths(month).toEpochDay() * HOURS_A_DAY;
  }

  public static long endMillis(int month) {
    return Duration.ofHours(firstHour(month + 1)).toMillis();
  }
}
