package dev.flotilla.edge.audit;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.usage.LedgerCalls;
import dev.flotilla.wire.audit.AuditEntry;
import dev.flotilla.wire.audit.AuditPage;
import dev.flotilla.wire.audit.AuditQuery;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The ledger shards' pages as one, newest first.
 *
 * @param more there are older entries
 * @param unreachable the ledger shards whose entries are missing
 * @param unreported the nodes whose last entries may be missing
 * @param lostBeforeMillis a lost ledger shard took entries from before this time with it, or 0
 */
public record AuditList(
    List<AuditEntry> entries,
    boolean more,
    List<Integer> unreachable,
    List<String> unreported,
    long lostBeforeMillis) {
  /** A shard may have to read its whole part to find one account's calls. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** People read the list right after a call, whose entry takes about this long to arrive. */
  private static final Duration ARRIVAL = AuditLog.FLUSH_DELAY.multipliedBy(3);

  /** Asks every ledger shard for its part. */
  public static CompletableFuture<AuditList> read(
      Loop loop, ShardClient shards, Backlogs backlogs, AuditQuery query) {
    List<Integer> ledger = shards.directory().ledgerShards();
    if (ledger.isEmpty()) {
      throw Code.UNAVAILABLE.because("this edge knows of no ledger shard yet");
    }
    boolean isFirstPage = query.getBeforeMicros() == Long.MAX_VALUE;
    Map<Integer, AuditPage> pages = new TreeMap<>();
    Function<Integer, CompletableFuture<?>> ask =
        shard ->
            shards
                .read(
                    shard,
                    LedgerCalls.SEARCH_AUDIT,
                    query.toBuilder().setLedgerShard(shard).build(),
                    TIMEOUT)
                .thenAccept(page -> pages.put(shard, page))
                .exceptionally(_ -> null);
    return Futures.delay(loop, isFirstPage ? ARRIVAL : Duration.ZERO)
        .thenCombine(backlogs.find(), (_, unreported) -> unreported)
        .thenCompose(unreported ->
            Futures.all(ledger.stream().map(ask).toList())
                .thenApply(_ -> merge(ledger, pages, query.getLimit(), unreported)));
  }

  /**
   * The list ends where the first shard's page gives out, since that shard's next entry could come
   * before any later one. Entries of one time stay on one page, so that a time can be the cursor.
   */
  static AuditList merge(
      List<Integer> ledger, Map<Integer, AuditPage> pages, int limit, List<String> unreported) {
    List<AuditEntry> all =
        pages.values().stream()
            .flatMap(page -> page.getEntriesList().stream())
            .distinct()
            .sorted(Comparator.comparingLong(AuditEntry::getTimeMicros).reversed())
            .toList();
    long knownMicros =
        pages.values().stream()
            .filter(AuditPage::getMore)
            .mapToLong(page -> page.getEntriesList().getLast().getTimeMicros())
            .max()
            .orElse(0);
    long oldestMicros =
        Math.max(knownMicros, all.size() > limit ? all.get(limit - 1).getTimeMicros() : 0);
    List<AuditEntry> entries =
        all.stream().filter(it -> it.getTimeMicros() >= oldestMicros).toList();
    return new AuditList(
        entries,
        knownMicros > 0 || entries.size() < all.size(),
        ledger.stream().filter(shard -> !pages.containsKey(shard)).toList(),
        unreported,
        pages.values().stream().mapToLong(AuditPage::getLostBeforeMillis).max().orElse(0));
  }
}
