package dev.flotilla.usage;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.usage.Demands;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A host's {@link Throttle}s. Many hosts serve an account, and several may serve one database's
 * reads. So each tells the ledger in the background how much it is asked for, hears the sum, and
 * allows its own part of the limit. No query waits for that.
 */
public final class RateLimits {
  public static final Duration PERIOD = Duration.ofMillis(500);

  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final int DEMANDS_IN_CALL = 1_000;

  /**
   * A database is reported only from this fraction of its limit, since most have one host and stay
   * far below it.
   */
  private static final double NOTABLE = 1.0 / 32;

  private record Asked(Tenant tenant, Throttle throttle, double perSecond) {}

  private final NodeContext context;
  private final Loop loop;
  private final ShardClient shards;
  private final Map<Tenant, Throttle> throttles = new ConcurrentHashMap<>();
  private final AtomicBoolean started = new AtomicBoolean();
  private long measuredNanos;

  public RateLimits(NodeContext context, ShardClient shards) {
    this.context = context;
    this.loop = context.loop();
    this.shards = shards;
  }

  /** For any thread. */
  public Throttle of(Tenant tenant, int ledgerShard, long perSecond) {
    Throttle known = throttles.get(tenant);
    if (known != null) {
      return known;
    }
    if (!started.getAndSet(true)) {
      loop.execute(() -> {
        measuredNanos = loop.nanoTime();
        loop.repeat(PERIOD, PERIOD, this::report);
      });
    }
    return throttles.computeIfAbsent(
        tenant, _ -> new Throttle(ledgerShard, perSecond, loop.nanoTime()));
  }

  private void report() {
    long nowNanos = loop.nanoTime();
    long periodNanos = Math.max(PERIOD.toNanos(), nowNanos - measuredNanos);
    measuredNanos = nowNanos;
    ListMultimap<Integer, Asked> byLedger = ArrayListMultimap.create();
    throttles.forEach((tenant, throttle) -> {
      double demand = throttle.measure(periodNanos);
      if (throttle.isUnused(nowNanos)) {
        throttles.remove(tenant);
      } else if (tenant.database().isEmpty() || demand >= NOTABLE * throttle.limit()) {
        byLedger.put(throttle.ledgerShard, new Asked(tenant, throttle, demand));
      }
    });
    for (int ledger : byLedger.keySet()) {
      Lists.partition(byLedger.get(ledger), DEMANDS_IN_CALL).forEach(some -> ask(ledger, some));
    }
  }

  private void ask(int ledger, List<Asked> asked) {
    Demands.Builder demands = Demands.newBuilder().setLedgerShard(ledger).setHost(context.name());
    for (Asked each : asked) {
      demands
          .addDemandsBuilder()
          .setAccount(each.tenant.account())
          .setDatabase(each.tenant.database())
          .setPerSecond(each.perSecond);
    }
    shards
        .call(ledger, LedgerCalls.DEMANDS, demands.build(), TIMEOUT)
        .thenAccept(sums -> {
          for (int i = 0; i < asked.size(); i++) {
            asked
                .get(i)
                .throttle
                .divide(asked.get(i).perSecond, sums.getPerSecond(i), loop.nanoTime());
          }
        });
  }
}
