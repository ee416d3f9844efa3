package dev.flotilla.usage;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.SharedRun;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.usage.QuotaQuery;
import dev.flotilla.wire.usage.QuotaUpdate;
import dev.flotilla.wire.usage.QuotaUpdates;
import dev.flotilla.wire.usage.QuotaVersions;
import dev.flotilla.wire.usage.Standing;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of the accounts that are over their limits, which it takes from a {@link Relay}.
 * The copy is on disk, so a node that is cut off or restarts keeps what it last heard. It never
 * goes back to an older set. The keys are:
 *
 * <pre>
 * Q ledger-shard   the version of that shard's set
 * B account        its ledger shard, while the account is over its limit
 * S account        its Standing, if it has one
 * </pre>
 */
public final class QuotaWatcher implements Quotas {
  /**
   * How often a node asks its relay, and a relay asks the ledger. Neither waits for its last
   * answer, which would add a round trip to the news of a change.
   */
  static final Duration PERIOD = Duration.ofMillis(400);

  /** A copy that has had no word for this long is not relied on, if there is another way. */
  static final Duration STALE = Duration.ofMillis(1_500);

  /** The ledger's share of a create's 3 s. */
  private static final Duration LEDGER_TIMEOUT = Duration.ofMillis(800);

  private static final char VERSION = 'Q';
  private static final char BLOCKED = 'B';
  private static final char STANDING = 'S';

  private final NodeContext context;
  private final ShardClient shards;
  private final RelayClient relays;
  private final SuspensionNotices notices;
  private final QuotaVersions.Builder known = QuotaVersions.newBuilder();

  /** By ledger shard, when the last question that got a current answer was asked. */
  private final Map<Integer, Long> currentAtNanos = new HashMap<>();

  private final Map<Integer, SharedRun<Void>> ledgerQuestions = new HashMap<>();

  /** Each account that is over its limit, with its ledger shard. Only the loop writes it. */
  private final Map<Long, Integer> overLimit = new ConcurrentHashMap<>();

  /** By account. Every query reads it, so it is replaced and never changed. */
  private volatile LongObjectMap<Standing> standings;

  private final Map<Integer, Long> eras = new HashMap<>();
  private IntConsumer onNewEra = _ -> {};

  public QuotaWatcher(NodeContext context, ShardClient shards) {
    this.context = context;
    this.shards = shards;
    this.notices = new SuspensionNotices(context.loop());
    this.relays = new RelayClient(context);
    load(VERSION, (shard, version) -> known.putVersions(shard.getInt(), version.getLong()));
    load(BLOCKED, (account, shard) -> overLimit.put(account.getLong(), shard.getInt()));
    LongObjectMap<Standing> stored = new LongObjectHashMap<>();
    load(
        STANDING,
        (account, value) ->
            stored.put(
                account.getLong(), Records.parse(Standing.parser(), ByteString.copyFrom(value))));
    this.standings = stored;
    context.metrics().gauge("flotilla.usage.accounts.blocked", overLimit, Map::size);
  }

  public void start() {
    context.loop().execute(this::askRelay);
  }

  /** The listener hears of each ledger shard that has been overridden or restored. */
  public void onNewEra(IntConsumer listener) {
    onNewEra = listener;
  }

  @Override
  public boolean isOverLimit(long account) {
    return overLimit.containsKey(account);
  }

  @Override
  public @Nullable Standing standing(long account) {
    Standing standing = standings.get(account);
    return notices.suspend(account)
        ? requireNonNullElse(standing, Standing.getDefaultInstance()).toBuilder()
            .setSuspended(true)
            .build()
        : standing;
  }

  /** A node that has just started or been paused asks the ledger itself. */
  @Override
  public CompletableFuture<Boolean> isOverLimitNow(long account, int ledgerShard) {
    if (isCurrent(ledgerShard)) {
      return completedFuture(isOverLimit(account));
    }
    return ledgerQuestions
        .computeIfAbsent(
            ledgerShard,
            _ -> new SharedRun<>(context.loop(), Duration.ZERO, () -> askLedger(ledgerShard)))
        .join()
        .thenApply(_ -> {
          if (!known.containsVersions(ledgerShard)) {
            throw Code.UNAVAILABLE.because(
                "this edge has not heard from the usage ledger whether the organization is over its"
                    + " limit");
          }
          return isOverLimit(account);
        });
  }

  private boolean isCurrent(int shard) {
    Long currentAt = currentAtNanos.get(shard);
    return currentAt != null && context.loop().nanoTime() - currentAt < STALE.toNanos();
  }

  private void askRelay() {
    long askedNanos = context.loop().nanoTime();
    QuotaVersions question = known.clone().addAllSuspendedByNotice(notices.accounts()).build();
    relays
        .call(RelayCalls.QUOTAS, question, QuotaUpdates::getStale)
        .thenAccept(news -> hear(news, askedNanos));
    context.loop().schedule(context.loop().untilTick(PERIOD), this::askRelay);
  }

  private void hear(QuotaUpdates news, long askedNanos) {
    news.getUpdatesList().forEach(this::apply);
    news.getNoticesList().forEach(notices::add);
    news.getErasMap()
        .forEach((shard, era) -> {
          if (era > eras.getOrDefault(shard, 0L)) {
            eras.put(shard, era);
            onNewEra.accept(shard);
          }
        });
    for (int shard : news.getCurrentList()) {
      if (!known.containsVersions(shard)) {
        apply(QuotaUpdate.newBuilder().setLedgerShard(shard).build());
      }
      currentAtNanos.merge(shard, askedNanos, Math::max);
      notices.drop(shard, askedNanos);
    }
  }

  /** If the ledger is out of reach, the copy stands for a while, so that few callers wait. */
  private CompletableFuture<Void> askLedger(int shard) {
    if (isCurrent(shard)) {
      return completedFuture(null);
    }
    long askedNanos = context.loop().nanoTime();
    QuotaQuery query =
        QuotaQuery.newBuilder()
            .setLedgerShard(shard)
            .setVersion(known.getVersionsOrDefault(shard, 0))
            .build();
    return shards
        .call(shard, LedgerCalls.QUOTAS, query, LEDGER_TIMEOUT)
        .thenAccept(this::apply)
        .handle((_, _) -> {
          if (known.containsVersions(shard)) {
            currentAtNanos.put(shard, askedNanos);
          }
          return null;
        });
  }

  /** Other threads never see a gap in an account that stays over its limit. */
  private void apply(QuotaUpdate update) {
    int shard = update.getLedgerShard();
    if (update.getVersion() <= known.getVersionsOrDefault(shard, -1)) {
      return;
    }
    known.putVersions(shard, update.getVersion());
    Batch batch =
        new Batch()
            .put(
                Space.ROUTING,
                new Key().tag(VERSION).int32(shard).bytes(),
                Longs.toByteArray(update.getVersion()));
    for (long account : update.getOverList()) {
      overLimit.put(account, shard);
      batch.put(Space.ROUTING, blockedKey(account), Ints.toByteArray(shard));
    }
    for (long account : freedBy(update)) {
      overLimit.remove(account);
      batch.delete(Space.ROUTING, blockedKey(account));
    }
    applyStandings(update, batch);
    context.store().write(batch);
    context.store().sync();
  }

  private void applyStandings(QuotaUpdate update, Batch batch) {
    LongObjectMap<Standing> next = new LongObjectHashMap<>();
    standings.forEach((account, standing) -> {
      if (update.containsStandings(account)
          || (update.getWhole() && standing.getLedgerShard() == update.getLedgerShard())) {
        batch.delete(Space.ROUTING, standingKey(account));
      } else {
        next.put(account, standing);
      }
    });
    update
        .getStandingsMap()
        .forEach((account, standing) -> {
          if (!standing.equals(Standing.getDefaultInstance())) {
            next.put(account, standing);
            batch.put(Space.ROUTING, standingKey(account), standing.toByteArray());
          }
        });
    standings = next;
  }

  private static byte[] standingKey(long account) {
    return new Key().tag(STANDING).int64(account).bytes();
  }

  private List<Long> freedBy(QuotaUpdate update) {
    if (!update.getWhole()) {
      return update.getNoLongerOverList();
    }
    Set<Long> over = new HashSet<>(update.getOverList());
    return overLimit.entrySet().stream()
        .filter(old -> old.getValue() == update.getLedgerShard() && !over.contains(old.getKey()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private void load(char tag, BiConsumer<ByteBuffer, ByteBuffer> keyAndValue) {
    try (View.Scan scan = context.store().scanPrefix(Space.ROUTING, new Key().tag(tag).bytes())) {
      while (scan.next()) {
        keyAndValue.accept(ByteBuffer.wrap(scan.key()).position(1), ByteBuffer.wrap(scan.value()));
      }
    }
  }

  private static byte[] blockedKey(long account) {
    return new Key().tag(BLOCKED).int64(account).bytes();
  }
}
