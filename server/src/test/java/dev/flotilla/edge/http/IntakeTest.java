package dev.flotilla.edge.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.limits.LargeMessageLimiter;
import dev.flotilla.limits.Tenant;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IntakeTest {
  private static final long ACCOUNT = 1;
  private static final long SECOND_BYTES = LargeMessageLimiter.BYTES_PER_CORE_SECOND;
  private static final long LARGE_BYTES = LargeMessageLimiter.FREE_BYTES + 1;

  private final LargeMessageLimiter limiter = new LargeMessageLimiter(() -> 0, /* cores= */ 1);

  @BeforeEach
  void useUpTheCreditBesideANeighbour() {
    limiter.onQuery(Tenant.of(ACCOUNT + 1), 0);
    limiter.charge(Tenant.of(ACCOUNT), 2 * SECOND_BYTES);
  }

  @Test
  void aRequestIsFreeUntilItHasGrownLargeWhateverItClaims() {
    assertThat(
            new Intake(limiter, Tenant.of(ACCOUNT))
                .pauseAt(LargeMessageLimiter.FREE_BYTES, SECOND_BYTES))
        .isZero();
    assertThat(limiter.delay(Tenant.of(ACCOUNT))).isEqualTo(Duration.ofSeconds(1));
  }

  @Test
  void oneOfUnknownLengthWaitsOnceAndIsChargedAsItComes() {
    Intake intake = new Intake(limiter, Tenant.of(ACCOUNT));
    assertThat(intake.pauseAt(SECOND_BYTES / 2, 0)).isEqualTo(Duration.ofSeconds(1));
    assertThat(intake.pauseAt(SECOND_BYTES, 0)).isZero();
    assertThat(limiter.delay(Tenant.of(ACCOUNT))).isEqualTo(Duration.ofSeconds(2));
  }

  @Test
  void requestsQueueByTheirLengthsAndOneThatIsRefusedCostsNothing() {
    for (int place = 1; place <= 5; place++) {
      assertThat(new Intake(limiter, Tenant.of(ACCOUNT)).pauseAt(LARGE_BYTES, SECOND_BYTES))
          .isEqualTo(Duration.ofSeconds(place));
    }
    assertThatThrownBy(
            () -> new Intake(limiter, Tenant.of(ACCOUNT)).pauseAt(LARGE_BYTES, SECOND_BYTES))
        .hasMessageContaining("over 5 s of large requests");
    assertThat(limiter.delay(Tenant.of(ACCOUNT))).isEqualTo(Duration.ofSeconds(6));
  }
}
