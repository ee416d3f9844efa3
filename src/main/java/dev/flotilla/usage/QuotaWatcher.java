package dev.flotilla.usage;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.wire.usage.QuotaNews;
import dev.flotilla.wire.usage.QuotaUpdate;
import dev.flotilla.wire.usage.QuotaVersions;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * This node's copy of the accounts that are over their limits, which it takes from a {@link Relay}.
 * While it is cut off it keeps what it last heard, and it never goes back to an older set.
 */
public final class QuotaWatcher implements Quotas {
  /** How often a node asks its relay, and a relay asks the ledger. */
  static final Duration PERIOD = Duration.ofMillis(400);

  private final NodeContext context;
  private final RelayClient relays;
  private final QuotaVersions.Builder known = QuotaVersions.newBuilder();

  /** Each account that is over its limit, with its ledger shard. Only the loop writes it. */
  private final Map<Long, Integer> overLimit = new ConcurrentHashMap<>();

  public QuotaWatcher(NodeContext context) {
    this.context = context;
    this.relays = new RelayClient(context);
    context.metrics().gauge("flotilla.usage.accounts.blocked", overLimit, Map::size);
  }

  public void start() {
    context.loop().execute(this::ask);
  }

  @Override
  public boolean isOverLimit(long account) {
    return overLimit.containsKey(account);
  }

  private void ask() {
    relays
        .call(RelayCalls.QUOTAS, known.build())
        .thenAccept(this::hear)
        .whenComplete((_, _) -> context.loop().schedule(PERIOD, this::ask));
  }

  private void hear(QuotaNews news) {
    news.getUpdatesList().forEach(this::apply);
    if (news.getStale()) {
      relays.passOver();
    }
  }

  /** Other threads never see a gap in an account that stays over its limit. */
  private void apply(QuotaUpdate update) {
    int shard = update.getLedgerShard();
    known.putVersions(shard, update.getVersion());
    update.getOverList().forEach(account -> overLimit.put(account, shard));
    update.getNoLongerOverList().forEach(overLimit::remove);
    if (update.getWhole()) {
      Set<Long> over = new HashSet<>(update.getOverList());
      overLimit.entrySet().removeIf(old -> old.getValue() == shard && !over.contains(old.getKey()));
    }
  }
}
