package dev.flotilla.host;

import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.routing.AccountQuery;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** How long each account keeps its databases' history, as a routing replica has it. */
record Retention(RoutingClient routing) {
  private static final Duration DEFAULT = Duration.ofDays(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** By account. One that cannot be looked up now is left out, so its history is kept. */
  CompletableFuture<Map<Long, Long>> millisOf(List<ObjectRecord> records) {
    Map<Long, Long> periods = new HashMap<>();
    CompletableFuture<?>[] lookups =
        records.stream()
            .map(record -> record.getDatabase().getAccount())
            .distinct()
            .map(id -> lookUp(id).thenAccept(period -> periods.put(id, period.toMillis())))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(lookups).handle((_, _) -> periods);
  }

  private CompletableFuture<Duration> lookUp(long account) {
    return routing
        .call(RoutingCalls.ACCOUNT, AccountQuery.newBuilder().setId(account).build(), TIMEOUT)
        .thenApply(view -> periodOf(view.getAccount()));
  }

  private static Duration periodOf(Account account) {
    return account.hasHistorySeconds() ? Duration.ofSeconds(account.getHistorySeconds()) : DEFAULT;
  }
}
