package dev.flotilla.usage.ledger;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.Shards;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.usage.Correction;
import dev.flotilla.wire.usage.Holdings;
import dev.flotilla.wire.usage.HoldingsQuery;
import dev.flotilla.wire.usage.Uncounted;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Mends the counts of a ledger shard's accounts after a data shard has lost entries.
 *
 * <p>A database's counts stay in the total of the shard that it has left. If that shard loses its
 * last writes, they live on in the next shard, uncounted. The next shard is then told to count
 * them, so every figure that comes from its total or its stays is mended at once.
 */
record CountAudit(Loop clock, int ledgerShard, LongFunction<List<Integer>> sources)
    implements Audits.Inquiry {
  @Override
  public CompletableFuture<Correction> audit(Correction doubt, ShardClient shards) {
    long account = doubt.getAccount();
    return find(account, sources.apply(account), shards)
        .thenCompose(found -> found.isEmpty() ? completedFuture(found) : confirm(account, shards))
        .thenCompose(all ->
            Futures.all(
                all.stream()
                    .map(it -> shards.call(it.getShard(), ShardCalls.COUNT, it, TIMEOUT))
                    .toList()))
        .thenApply(_ -> doubt.toBuilder().setIsOfCounts(true).build());
  }

  /**
   * A count never falls, so this must miss no stay. It asks every shard, since one may not have
   * reported yet. It asks twice, since a whole move can fall between two shards' answers.
   */
  private CompletableFuture<List<Uncounted>> confirm(long account, ShardClient shards) {
    List<Integer> all =
        Stream.concat(
                shards.directory().known().stream().map(Placement::getShard),
                sources.apply(account).stream())
            .filter(it -> !Shards.isLedger(it))
            .distinct()
            .toList();
    return find(account, all, shards)
        .thenCompose(first ->
            find(account, all, shards)
                .thenApply(second -> {
                  if (!first.equals(second)) {
                    throw Code.UNAVAILABLE.because("a database of the account has just moved");
                  }
                  return second;
                }));
  }

  private CompletableFuture<List<Uncounted>> find(
      long account, List<Integer> asked, ShardClient shards) {
    HoldingsQuery.Builder query =
        HoldingsQuery.newBuilder()
            .setAccount(account)
            .setLedgerShard(ledgerShard)
            .setWithCounts(true);
    Map<Integer, Holdings> answers = new TreeMap<>();
    return Futures.all(
            asked.stream()
                .map(shard ->
                    shards
                        .call(shard, ShardCalls.HOLDINGS, query.setShard(shard).build(), TIMEOUT)
                        .thenAccept(holdings -> answers.put(shard, holdings)))
                .toList())
        .thenApply(_ ->
            UncountedStays.among(answers, clock.wallMillis()).stream()
                .map(it -> it.toBuilder().setAccount(account).setLedgerShard(ledgerShard).build())
                .toList());
  }
}
