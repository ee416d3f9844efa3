package dev.flotilla.usage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.limits.Tenant;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.usage.ledger.LedgerRig;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two hosts are each asked for twice an account's limit. */
class RateLimitsTest {
  private static final int LIMIT = 50;
  private static final List<String> HOSTS = List.of("host", "other-host");

  private final LedgerRig rig = new LedgerRig();
  private final List<RateLimits> limits =
      HOSTS.stream()
          .map(rig.world::context)
          .map(it -> new RateLimits(it, new ShardClient(it, rig)))
          .toList();

  @Test
  void theyDivideIt() {
    allowedPerSecond(5);

    assertThat(allowedPerSecond(10)).isBetween(LIMIT - 5, LIMIT + 5);
  }

  @Test
  @ExpectedToFail("the rate of both sides")
  void alsoWhileOneIsCutOff() {
    allowedPerSecond(5);
    rig.world.network().isolate("host");
    allowedPerSecond(40);

    assertThat(allowedPerSecond(10)).as("the rate of both sides").isBetween(LIMIT - 5, LIMIT + 5);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theSideThatGetsAllRequestsAllowsTheWholeLimit(int side) {
    allowedPerSecond(5);
    rig.world.network().isolate("host");
    allowedPerSecond(40, List.of(side));

    assertThat(allowedPerSecond(10, List.of(side))).isBetween(LIMIT - 5, LIMIT + 5);
  }

  private int allowedPerSecond(int seconds) {
    return allowedPerSecond(seconds, List.of(0, 1));
  }

  private int allowedPerSecond(int seconds, List<Integer> asked) {
    int allowed = 0;
    for (int step = 0; step < 100 * seconds; step++) {
      rig.world.runFor(Duration.ofMillis(10));
      for (int i : asked) {
        Throttle throttle = limits.get(i).of(Tenant.of(7), LedgerRig.SHARD, LIMIT);
        long now = rig.world.context(HOSTS.get(i)).loop().nanoTime();
        if (throttle.allows(LIMIT, Throttle.Arrival.NEW, now)) {
          throttle.take();
          allowed++;
        }
      }
    }
    return allowed / seconds;
  }
}
