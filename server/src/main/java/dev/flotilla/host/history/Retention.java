package dev.flotilla.host.history;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

import com.github.benmanes.caffeine.cache.Cache;
import com.google.common.collect.Maps;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.runtime.Caches;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.routing.AccountIds;
import dev.flotilla.wire.routing.AccountList;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * How long each account keeps its databases' history, as a routing replica has it. Answers are in
 * milliseconds, by account. One that cannot be looked up now is left out, so its history is kept.
 */
public final class Retention {
  private static final Duration DEFAULT = Duration.ofDays(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private static final Duration REMEMBERED_FOR = Duration.ofMinutes(5);
  private static final int REMEMBERED_ACCOUNTS = 20_000;

  private final RoutingClient routing;
  private final Cache<Long, Long> remembered;

  public Retention(Loop clock, RoutingClient routing) {
    this.routing = routing;
    this.remembered =
        Caches.bounded(REMEMBERED_ACCOUNTS)
            .expireAfterWrite(REMEMBERED_FOR)
            .ticker(clock::nanoTime)
            .build();
  }

  /** Good enough to see that nothing is due. A period may have been raised since. */
  CompletableFuture<Map<Long, Long>> recent(List<ObjectRecord> records) {
    List<Long> accounts = accountsOf(records);
    Map<Long, Long> known = remembered.getAllPresent(accounts);
    return known.size() == accounts.size() ? completedFuture(known) : current(records);
  }

  /** Each is longer by the replica's age, since a period may have been raised in that time. */
  CompletableFuture<Map<Long, Long>> current(List<ObjectRecord> records) {
    AccountIds accounts = AccountIds.newBuilder().addAllIds(accountsOf(records)).build();
    return routing
        .call(RoutingCalls.ACCOUNTS, accounts, TIMEOUT)
        .exceptionally(_ -> AccountList.getDefaultInstance())
        .thenApply(found -> {
          Map<Long, Long> periods =
              found.getAccountsList().stream()
                  .collect(toMap(Account::getId, it -> periodOf(it).toMillis()));
          remembered.putAll(periods);
          return Map.copyOf(Maps.transformValues(periods, it -> it + found.getAgeMillis()));
        });
  }

  private static List<Long> accountsOf(List<ObjectRecord> records) {
    return records.stream().map(it -> it.getDatabase().getAccount()).distinct().toList();
  }

  private static Duration periodOf(Account account) {
    return account.hasHistorySeconds() ? Duration.ofSeconds(account.getHistorySeconds()) : DEFAULT;
  }
}
