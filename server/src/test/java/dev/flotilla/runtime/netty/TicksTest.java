package dev.flotilla.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TicksTest {
  private static final long MILLI = 1_000_000;
  private static final long MINUTE = 60_000 * MILLI;

  @Test
  void timersShareTheirWakeUpsAndKeepTheirRates() {
    Random random = new Random(1);
    Set<Long> wakeUps = new HashSet<>();
    for (long millis : new long[] {100, 100, 400, 500, 1_000, 2_000}) {
      int runs = 0;
      for (long now = -random.nextLong(100 * MILLI); now < MINUTE; runs++) {
        now += Ticks.until(now, Duration.ofMillis(millis)).toNanos();
        wakeUps.add(now);
        now += random.nextLong(20 * MILLI); // The task's own time.
      }
      assertThat(runs).isBetween((int) (60_000 / millis), (int) (60_000 / millis) + 2);
    }
    assertThat(wakeUps).hasSizeLessThan(610);
  }

  @Test
  void lateTimerNeverMakesUpForLostTime() {
    for (long now = 0; now < 200 * MILLI; now += MILLI) {
      assertThat(Ticks.until(now, Duration.ofMillis(100)).toMillis()).isBetween(50L, 150L);
    }
  }
}
