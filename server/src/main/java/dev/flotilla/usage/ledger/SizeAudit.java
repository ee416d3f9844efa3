package dev.flotilla.usage.ledger;

import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.usage.Usages;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Correction;
import dev.flotilla.wire.usage.Holdings;
import dev.flotilla.wire.usage.HoldingsQuery;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Mends the sizes of a ledger shard's accounts after a data shard has lost entries.
 *
 * <p>A database's size stays in the total of the shard that it has left, so a shard that forgets a
 * move leaves the sum wrong. Each of the account's shards can say how far its total is from what it
 * holds. Between moves, those differences add up to what the sum has too much.
 */
record SizeAudit(LongFunction<List<Integer>> sources) implements Audits.Inquiry {
  /** The audit asks twice, since a whole move can fall between two shards' answers. */
  @Override
  public CompletableFuture<Correction> audit(Correction doubt, ShardClient shards) {
    return ask(doubt.getAccount(), shards)
        .thenCompose(first ->
            ask(doubt.getAccount(), shards)
                .thenApply(second -> {
                  if (!first.equals(second)) {
                    throw Code.UNAVAILABLE.because("a database of the account has just moved");
                  }
                  Usage excess = first.stream().reduce(Usages.NONE, Usages::sum);
                  return doubt.toBuilder().setExcess(excess).build();
                }));
  }

  private CompletableFuture<List<Usage>> ask(long account, ShardClient shards) {
    HoldingsQuery.Builder query = HoldingsQuery.newBuilder().setAccount(account);
    List<CompletableFuture<Holdings>> answers =
        sources.apply(account).stream()
            .map(it -> shards.call(it, ShardCalls.HOLDINGS, query.setShard(it).build(), TIMEOUT))
            .toList();
    return Futures.all(answers)
        .thenApply(_ -> answers.stream().map(it -> it.join().getElsewhere()).toList());
  }
}
