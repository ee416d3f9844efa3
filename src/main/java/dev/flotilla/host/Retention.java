package dev.flotilla.host;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.routing.AccountIds;
import dev.flotilla.wire.routing.AccountList;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** How long each account keeps its databases' history, as a routing replica has it. */
record Retention(RoutingClient routing) {
  private static final Duration DEFAULT = Duration.ofDays(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** By account. One that cannot be looked up now is left out, so its history is kept. */
  CompletableFuture<Map<Long, Long>> millisOf(List<ObjectRecord> records) {
    if (records.isEmpty()) {
      return completedFuture(Map.of());
    }
    AccountIds.Builder accounts = AccountIds.newBuilder();
    records.stream().map(it -> it.getDatabase().getAccount()).distinct().forEach(accounts::addIds);
    return routing
        .call(RoutingCalls.ACCOUNTS, accounts.build(), TIMEOUT)
        .exceptionally(_ -> AccountList.getDefaultInstance())
        .thenApply(found ->
            found.getAccountsList().stream()
                .collect(toMap(Account::getId, it -> periodOf(it).toMillis())));
  }

  private static Duration periodOf(Account account) {
    return account.hasHistorySeconds() ? Duration.ofSeconds(account.getHistorySeconds()) : DEFAULT;
  }
}
