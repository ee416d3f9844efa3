package dev.flotilla.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RationTest {
  private static final long GREEDY = 1;
  private static final long NEIGHBOUR = 2;
  private static final long SECOND_BYTES = 2 * Ration.BYTES_PER_CORE_SECOND;

  private long nowNanos = Long.MAX_VALUE - SECONDS.toNanos(2);
  private final Ration ration = new Ration(() -> nowNanos, /* cores= */ 2);

  @Test
  void anAccountWaitsForWhatItTookBeyondASecondsWorthAndNobodyElseDoes() {
    ration.onQuery(NEIGHBOUR, nowNanos);
    ration.onQuery(GREEDY, nowNanos);
    ration.charge(GREEDY, SECOND_BYTES);
    assertThat(ration.delay(GREEDY)).isZero();

    ration.charge(GREEDY, 3 * SECOND_BYTES);
    assertThat(ration.delay(GREEDY)).isEqualTo(Duration.ofSeconds(3));
    assertThat(ration.delay(NEIGHBOUR)).isZero();

    nowNanos += SECONDS.toNanos(2);
    assertThat(ration.delay(GREEDY)).isEqualTo(Duration.ofSeconds(1));
  }

  @Test
  void restingEarnsNoMoreThanThatSecond() {
    ration.onQuery(NEIGHBOUR, nowNanos);
    ration.charge(GREEDY, SECOND_BYTES);
    nowNanos += SECONDS.toNanos(3_600);
    ration.onQuery(NEIGHBOUR, nowNanos);
    ration.charge(GREEDY, 2 * SECOND_BYTES);
    assertThat(ration.delay(GREEDY)).isEqualTo(Duration.ofSeconds(1));
  }

  @Test
  void anAccountThatIsAloneNeverWaits() {
    ration.onQuery(GREEDY, nowNanos);
    ration.charge(GREEDY, 100 * SECOND_BYTES);
    assertThat(ration.delay(GREEDY)).isZero();

    ration.onQuery(NEIGHBOUR, nowNanos);
    nowNanos += SECONDS.toNanos(5);
    ration.onQuery(GREEDY, nowNanos);
    ration.charge(GREEDY, 100 * SECOND_BYTES);
    assertThat(ration.delay(GREEDY)).isZero();
  }
}
