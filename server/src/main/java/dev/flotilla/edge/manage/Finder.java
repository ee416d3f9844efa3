package dev.flotilla.edge.manage;

import com.google.common.collect.ImmutableMap;
import dev.flotilla.edge.locate.Reads;
import dev.flotilla.fleet.Shards;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.usage.FullestAccounts;
import dev.flotilla.usage.LedgerCalls;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.routing.AccountQuery;
import dev.flotilla.wire.routing.AccountView;
import dev.flotilla.wire.search.AccountSearch;
import dev.flotilla.wire.search.DatabaseSearch;
import dev.flotilla.wire.search.Found;
import dev.flotilla.wire.search.FullestQuery;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.UsageQuery;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** An operator's searches across all accounts. None of them reaches the central region. */
public final class Finder {
  /** An account, and its usage unless its ledger shard is out of reach. */
  public record AccountWithUsage(Account account, Optional<Usage> usage) {}

  private static final Duration LEDGER_TIMEOUT = Duration.ofSeconds(2);

  private final Reads reads;

  Finder(Reads reads) {
    this.reads = reads;
  }

  public CompletableFuture<Found> accounts(AccountSearch search) {
    return reads.fromRouting(RoutingCalls.SEARCH_ACCOUNTS, search);
  }

  public CompletableFuture<Found> databases(DatabaseSearch search) {
    return reads.fromRouting(RoutingCalls.SEARCH_DATABASES, search);
  }

  /** The accounts that have used the most of their storage limits, fullest first. */
  public CompletableFuture<List<Account>> fullest(int limit) {
    return all(reads.knownShards().stream()
            .map(Placement::getShard)
            .filter(Shards::isLedger)
            .map(shard -> FullestQuery.newBuilder().setLedgerShard(shard).setLimit(limit).build())
            .map(query -> reads.fromShard(query.getLedgerShard(), LedgerCalls.FULLEST, query)))
        .thenApply(parts ->
            FullestAccounts.of(
                parts.stream().flatMap(part -> part.getSharesList().stream()), limit))
        .thenCompose(
            fullest -> all(fullest.getSharesList().stream().map(it -> account(it.getAccount()))));
  }

  /** By id. One that cannot be looked up now has an empty slug. */
  public CompletableFuture<Map<Long, String>> slugs(Stream<Long> accounts) {
    return all(accounts
            .distinct()
            .map(id ->
                account(id)
                    .handle((found, _) -> Map.entry(id, found == null ? "" : found.getSlug()))))
        .thenApply(ImmutableMap::copyOf);
  }

  public CompletableFuture<List<AccountWithUsage>> withUsage(List<Account> accounts) {
    return all(accounts.stream().map(this::withUsage));
  }

  private CompletableFuture<Account> account(long id) {
    return reads
        .fromRouting(RoutingCalls.ACCOUNT, AccountQuery.newBuilder().setId(id).build())
        .thenApply(AccountView::getAccount);
  }

  private CompletableFuture<AccountWithUsage> withUsage(Account account) {
    int shard = account.getLedgerShard();
    UsageQuery query =
        UsageQuery.newBuilder().setLedgerShard(shard).setAccount(account.getId()).build();
    return reads
        .fromShardOnce(shard, LedgerCalls.USAGE, query, LEDGER_TIMEOUT)
        .handle((usage, _) -> new AccountWithUsage(account, Optional.ofNullable(usage)));
  }

  private static <T> CompletableFuture<List<T>> all(Stream<CompletableFuture<T>> calls) {
    List<CompletableFuture<T>> started = calls.toList();
    return Futures.all(started)
        .thenApply(_ -> started.stream().map(CompletableFuture::join).toList());
  }
}
