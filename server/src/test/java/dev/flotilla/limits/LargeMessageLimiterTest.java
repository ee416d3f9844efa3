package dev.flotilla.limits;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LargeMessageLimiterTest {
  private static final Tenant GREEDY = new Tenant(1, "greedy");
  private static final Tenant SIBLING = new Tenant(1, "sibling");
  private static final Tenant NEIGHBOUR = Tenant.of(2);
  private static final long SECOND_BYTES = 2 * LargeMessageLimiter.BYTES_PER_CORE_SECOND;

  private long nowNanos = Long.MAX_VALUE - SECONDS.toNanos(2);
  private final LargeMessageLimiter limiter =
      new LargeMessageLimiter(() -> nowNanos, /* cores= */ 2);

  @Test
  void anAccountWaitsForWhatItTookBeyondASecondsWorthAndNobodyElseDoes() {
    limiter.onQuery(NEIGHBOUR, nowNanos);
    limiter.onQuery(GREEDY, nowNanos);
    limiter.charge(GREEDY, SECOND_BYTES);
    assertThat(limiter.delay(GREEDY)).isZero();

    limiter.charge(GREEDY, 3 * SECOND_BYTES);
    assertThat(limiter.delay(GREEDY)).isEqualTo(Duration.ofSeconds(3));
    assertThat(limiter.delay(NEIGHBOUR)).isZero();

    nowNanos += SECONDS.toNanos(2);
    assertThat(limiter.delay(GREEDY)).isEqualTo(Duration.ofSeconds(1));
  }

  @Test
  void anAccountGainsNothingByUsingManyDatabases() {
    limiter.onQuery(NEIGHBOUR, nowNanos);
    for (int database = 0; database < 4; database++) {
      limiter.charge(new Tenant(1, "app-" + database), SECOND_BYTES);
    }
    assertThat(limiter.delay(GREEDY)).isEqualTo(Duration.ofSeconds(3));
  }

  @Test
  void aDatabaseWaitsBesideAnotherOfItsAccount() {
    limiter.charge(GREEDY, SECOND_BYTES);
    limiter.onQuery(SIBLING, nowNanos);
    limiter.charge(GREEDY, 3 * SECOND_BYTES);
    assertThat(limiter.delay(GREEDY)).isEqualTo(Duration.ofSeconds(2));
    assertThat(limiter.delay(SIBLING)).isZero();
  }

  @Test
  void aDatabaseThatSendsAllItMayLeavesItsAccountNoDebt() {
    for (int message = 0; message < 100; message++) {
      limiter.onQuery(NEIGHBOUR, nowNanos);
      limiter.onQuery(SIBLING, nowNanos);
      limiter.charge(GREEDY, SECOND_BYTES / 8);
      assertThat(limiter.delay(SIBLING)).isZero();
      nowNanos += limiter.delay(GREEDY).toNanos();
    }
  }

  @Test
  void restingEarnsNoMoreThanThatSecond() {
    limiter.onQuery(NEIGHBOUR, nowNanos);
    limiter.charge(GREEDY, SECOND_BYTES);
    nowNanos += SECONDS.toNanos(3_600);
    limiter.onQuery(NEIGHBOUR, nowNanos);
    limiter.charge(GREEDY, 2 * SECOND_BYTES);
    assertThat(limiter.delay(GREEDY)).isEqualTo(Duration.ofSeconds(1));
  }

  @Test
  void anAccountThatIsAloneNeverWaits() {
    limiter.onQuery(GREEDY, nowNanos);
    limiter.charge(GREEDY, 100 * SECOND_BYTES);
    assertThat(limiter.delay(GREEDY)).isZero();

    limiter.onQuery(NEIGHBOUR, nowNanos);
    nowNanos += SECONDS.toNanos(5);
    limiter.onQuery(GREEDY, nowNanos);
    limiter.charge(GREEDY, 100 * SECOND_BYTES);
    assertThat(limiter.delay(GREEDY)).isZero();
  }
}
