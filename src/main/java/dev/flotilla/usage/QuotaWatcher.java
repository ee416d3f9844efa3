package dev.flotilla.usage;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Shards;
import dev.flotilla.runtime.Failure;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.usage.QuotaUpdate;
import dev.flotilla.wire.usage.WatchQuotas;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of the accounts that are over their limits. It keeps one call waiting at each
 * ledger shard's leader. While it is cut off it keeps what it last heard, and it never goes back to
 * an older set, as a deposed leader might offer.
 */
public final class QuotaWatcher implements Quotas {
  private static final Logger LOG = LoggerFactory.getLogger(QuotaWatcher.class);

  /** The gap between calls to one shard, and between looks for new shards. */
  private static final Duration PAUSE = Duration.ofMillis(200);

  private static final Duration TIMEOUT = OverLimitSet.HOLD.plusSeconds(1);

  private final NodeContext context;
  private final ShardClient shards;
  private final Set<Integer> watched = new HashSet<>();

  /** Each account that is over its limit, with its ledger shard. Only the loop writes it. */
  private final Map<Long, Integer> overLimit = new ConcurrentHashMap<>();

  public QuotaWatcher(NodeContext context, ShardClient shards) {
    this.context = context;
    this.shards = shards;
    context.metrics().gauge("flotilla.usage.accounts.blocked", overLimit, Map::size);
  }

  public void start() {
    context.loop().repeat(Duration.ZERO, PAUSE, this::watchNewShards);
  }

  @Override
  public boolean isOverLimit(long account) {
    return overLimit.containsKey(account);
  }

  private void watchNewShards() {
    for (Placement placement : shards.directory().known()) {
      if (!Shards.isLedger(placement.getShard())) {
        break;
      }
      if (watched.add(placement.getShard())) {
        watch(placement.getShard(), 0);
      }
    }
  }

  private void watch(int shard, long version) {
    WatchQuotas request =
        WatchQuotas.newBuilder().setLedgerShard(shard).setVersion(version).build();
    shards
        .call(shard, LedgerCalls.WATCH, request, TIMEOUT)
        .exceptionally(thrown -> {
          LOG.debug("No word from ledger shard {}: {}", shard, Failure.of(thrown).getMessage());
          return QuotaUpdate.getDefaultInstance();
        })
        .thenAccept(update -> {
          if (update.getVersion() > version) {
            apply(shard, update);
          }
          long latest = Math.max(version, update.getVersion());
          context.loop().schedule(PAUSE, () -> watch(shard, latest));
        });
  }

  /** Other threads never see a gap in an account that stays over its limit. */
  private void apply(int shard, QuotaUpdate update) {
    update.getOverList().forEach(account -> overLimit.put(account, shard));
    update.getNoLongerOverList().forEach(overLimit::remove);
    if (update.getWhole()) {
      Set<Long> over = new HashSet<>(update.getOverList());
      overLimit.entrySet().removeIf(old -> old.getValue() == shard && !over.contains(old.getKey()));
    }
  }
}
