package dev.flotilla.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.flotilla.limits.Tenant;
import dev.flotilla.wire.status.DatabaseWaits;
import dev.flotilla.wire.status.Waits;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentQueriesTest {
  private static final long SECOND = 1_000_000_000;
  private static final Tenant SLOW = new Tenant(1, "slow");
  private static final Tenant QUICK = new Tenant(1, "quick");

  private final RecentQueries recent = new RecentQueries();

  @Test
  void noNumberOfQuickQueriesHidesOneThatWaits() {
    int[] slots = IntStream.range(0, 3_000).map(_ -> recent.onStart(SLOW, 0)).toArray();
    for (int i = 0; i < 100_000; i++) {
      assertThat(recent.onEnd(recent.onStart(QUICK, SECOND), SECOND + 1_000_000))
          .isEqualTo(1_000_000);
    }

    Waits waits = recent.tally(2 * SECOND).summary();
    assertThat(waits.getOldestMillis()).isEqualTo(2_000);
    assertThat(waits.getWaitingByAgeList()).containsOnly(0, 3_000);
    assertThat(waits.getDatabasesList())
        .extracting(
            DatabaseWaits::getName, DatabaseWaits::getWaiting, DatabaseWaits::getLongestMillis)
        .containsExactlyInAnyOrder(tuple("slow", 3_000, 2_000.0), tuple("quick", 0, 1.0));
    assertThat(IntStream.of(slots).mapToLong(slot -> recent.onEnd(slot, 9 * SECOND)))
        .containsOnly(9 * SECOND);
  }

  @Test
  void anAnswerIsForgottenAfterFourSeconds() {
    var _ = recent.onEnd(recent.onStart(SLOW, 0), 9 * SECOND);

    assertThat(recent.tally(12 * SECOND).summary().getDatabases(0).getAnsweredMillis())
        .isEqualTo(9_000);
    assertThat(recent.tally(14 * SECOND).summary().getDatabasesList()).isEmpty();
  }
}
