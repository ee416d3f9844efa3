package dev.flotilla.usage.ledger;

import static java.util.Objects.requireNonNull;

import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Loop;
import dev.flotilla.usage.RateLimits;
import dev.flotilla.wire.usage.DemandSums;
import dev.flotilla.wire.usage.Demands;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Adds up, on a ledger shard's leader, what the hosts' {@link RateLimits} report. It is only in
 * memory, since they soon report again.
 */
final class DemandBook {
  /** Past this, a host is taken to have no demand, and its part goes to the others. */
  private static final long KEPT_NANOS = RateLimits.PERIOD.multipliedBy(3).toNanos();

  private record Source(String host, Tenant tenant) {}

  private record Heard(double perSecond, long atNanos) {}

  private record Sum(double perSecond, int hosts) {
    @Nullable Sum plus(Sum other) {
      return hosts + other.hosts == 0
          ? null
          : new Sum(perSecond + other.perSecond, hosts + other.hosts);
    }
  }

  private final Loop clock;
  private final SequencedMap<Source, Heard> oldestFirst = new LinkedHashMap<>();
  private final Map<Tenant, Sum> sums = new HashMap<>();

  DemandBook(Loop clock) {
    this.clock = clock;
  }

  DemandSums sum(Demands demands) {
    long nowNanos = clock.nanoTime();
    while (!oldestFirst.isEmpty()
        && nowNanos - oldestFirst.firstEntry().getValue().atNanos > KEPT_NANOS) {
      forget(oldestFirst.firstEntry().getKey());
    }
    DemandSums.Builder answer = DemandSums.newBuilder();
    for (Demands.Demand demand : demands.getDemandsList()) {
      Source source =
          new Source(demands.getHost(), new Tenant(demand.getAccount(), demand.getDatabase()));
      forget(source);
      oldestFirst.put(source, new Heard(demand.getPerSecond(), nowNanos));
      answer.addPerSecond(
          requireNonNull(sums.merge(source.tenant, new Sum(demand.getPerSecond(), 1), Sum::plus))
              .perSecond);
    }
    return answer.build();
  }

  private void forget(Source source) {
    Heard last = oldestFirst.remove(source);
    if (last != null) {
      sums.merge(source.tenant, new Sum(-last.perSecond, -1), Sum::plus);
    }
  }
}
