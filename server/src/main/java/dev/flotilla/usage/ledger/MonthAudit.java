package dev.flotilla.usage.ledger;

import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.usage.Months;
import dev.flotilla.usage.UsageRanking;
import dev.flotilla.usage.Usages;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Breakdown;
import dev.flotilla.wire.usage.BreakdownQuery;
import dev.flotilla.wire.usage.Correction;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongToIntFunction;

/**
 * Counts an account's month again from its data shards' hours. A ledger shard that was founded anew
 * hears all past usage at once, and cannot tell how much of it a quota covers. It finds the part
 * from before the month, which is the same however late the shards' reports are.
 */
record MonthAudit(LongFunction<List<Integer>> sources, LongToIntFunction monthOf)
    implements Audits.Inquiry {
  @Override
  public CompletableFuture<Correction> audit(Correction doubt, ShardClient shards) {
    int month = monthOf.applyAsInt(doubt.getAccount());
    BreakdownQuery.Builder query = BreakdownQuery.newBuilder().setLimit(1).setWithTotal(true);
    query
        .getPeriodBuilder()
        .setAccount(doubt.getAccount())
        .setFromHour(Months.firstHour(month))
        .setToHour(Months.firstHour(month + 1));
    List<CompletableFuture<Breakdown>> answers =
        sources.apply(doubt.getAccount()).stream()
            .map(it -> shards.call(it, ShardCalls.BREAKDOWN, query.setShard(it).build(), TIMEOUT))
            .toList();
    return Futures.all(answers)
        .thenApply(_ -> {
          List<Breakdown> parts = answers.stream().map(CompletableFuture::join).toList();
          Usage counts = UsageRanking.join(query.build(), parts, Set.of()).getSum();
          Usage total = parts.stream().map(Breakdown::getTotal).reduce(Usages.NONE, Usages::sum);
          Usage before = Usages.countsBeyond(total, counts);
          return doubt.toBuilder().setMonth(month).setBeforeMonth(before).build();
        });
  }
}
