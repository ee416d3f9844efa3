package dev.flotilla.edge.manage;

import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.flotilla.catalog.Reaches;
import dev.flotilla.edge.locate.Reads;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.usage.LedgerCalls;
import dev.flotilla.usage.UsageRanking;
import dev.flotilla.wire.catalog.Reach;
import dev.flotilla.wire.routing.Candidates;
import dev.flotilla.wire.routing.Lookup;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Breakdown;
import dev.flotilla.wire.usage.BreakdownQuery;
import dev.flotilla.wire.usage.DatabaseUsage;
import dev.flotilla.wire.usage.PeriodQuery;
import dev.flotilla.wire.usage.SlowQuery;
import dev.flotilla.wire.usage.SlowStatement;
import dev.flotilla.wire.usage.UsageQuery;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * An account's usage by database, and its slowest statements. The ledger and routing know which
 * data shards to ask, and each of those answers for its own databases, so the central region has no
 * part.
 */
public final class Bills {
  private final Reads reads;

  Bills(Reads reads) {
    this.reads = reads;
  }

  /** The counts in a period, and the sizes at its end. */
  public CompletableFuture<Usage> ofAccount(PeriodQuery period) {
    return reads.fromShard(period.getLedgerShard(), LedgerCalls.PERIOD, period);
  }

  /** Routing knows of shards that the ledger may not have heard from yet. */
  public CompletableFuture<Breakdown> breakdown(BreakdownQuery query) {
    return reads
        .fromRouting(RoutingCalls.SHARDS, accountOf(query))
        .thenCompose(known -> gather(query, Set.copyOf(known.getShardsList())));
  }

  /** {@code live} are the shards of the live databases that match. */
  public CompletableFuture<Breakdown> breakdown(BreakdownQuery query, Set<Integer> live) {
    return reads
        .fromRouting(RoutingCalls.VACATED, accountOf(query))
        .thenCompose(left -> gather(query, Sets.union(live, Set.copyOf(left.getShardsList()))));
  }

  private static UsageQuery accountOf(BreakdownQuery query) {
    return UsageQuery.newBuilder().setAccount(query.getPeriod().getAccount()).build();
  }

  private CompletableFuture<Breakdown> gather(BreakdownQuery query, Set<Integer> alsoAsked) {
    return partsOf(query, alsoAsked)
        .thenCompose(parts -> {
          List<String> inDoubt = UsageRanking.inDoubt(parts);
          return inDoubt.isEmpty()
              ? completedFuture(parts)
              : partsOf(query.toBuilder().addAllApart(inDoubt).build(), alsoAsked);
        })
        .thenCompose(parts ->
            deletedAmong(query.getPeriod().getAccount(), UsageRanking.unaccountedFor(parts))
                .thenApply(deleted -> UsageRanking.join(query, parts, deleted)));
  }

  /** The ids of those that the catalog no longer has. */
  private CompletableFuture<Set<String>> deletedAmong(long account, List<DatabaseUsage> databases) {
    if (databases.isEmpty()) {
      return completedFuture(Set.of());
    }
    Lookup.Builder lookup = Lookup.newBuilder().setAfterRound(true).setWholeRound(true);
    databases.forEach(it -> lookup.addNamesBuilder().setAccount(account).setName(it.getName()));
    return reads
        .fromRouting(RoutingCalls.LOOKUP, lookup.build())
        .thenApply(located -> {
          Set<String> ids = new HashSet<>(Lists.transform(databases, DatabaseUsage::getId));
          for (Candidates named : located.getAnswersList()) {
            named.getDatabasesList().stream()
                .skip(named.getFirstIsDeleted() ? 1 : 0)
                .forEach(it -> ids.remove(it.getRoute().getId()));
          }
          if (!ids.isEmpty() && !located.getAnswers(0).getComplete()) {
            throw Code.UNAVAILABLE.because("it is not known now whether a moved database exists");
          }
          return ids;
        });
  }

  private CompletableFuture<List<Breakdown>> partsOf(BreakdownQuery query, Set<Integer> alsoAsked) {
    return askShards(
        query.getPeriod(),
        alsoAsked,
        shard ->
            reads.fromShard(
                shard, ShardCalls.BREAKDOWN, query.toBuilder().setShard(shard).build()));
  }

  /** With an empty name, those of every database. */
  public CompletableFuture<List<SlowStatement>> slowest(
      PeriodQuery always, Reach reach, String database, int limit) {
    SlowQuery.Builder query =
        SlowQuery.newBuilder().setAccount(always.getAccount()).setDatabase(database);
    return askShards(
            always,
            Set.of(),
            shard -> reads.fromShard(shard, ShardCalls.SLOWEST, query.setShard(shard).build()))
        .thenApply(lists ->
            lists.stream()
                .flatMap(list -> list.getStatementsList().stream())
                .filter(
                    it -> Reaches.covers(reach, it.getDatabase(), it.getGroup(), it.getGroupId()))
                .collect(
                    Comparators.greatest(limit, comparingLong(SlowStatement::getLongestNanos))));
  }

  /** The future fails if any shard does, since a part of a bill would pass for the whole. */
  private <A> CompletableFuture<List<A>> askShards(
      PeriodQuery period, Set<Integer> alsoAsked, Function<Integer, CompletableFuture<A>> ask) {
    return reads
        .fromShard(period.getLedgerShard(), LedgerCalls.SOURCES, period)
        .thenCompose(sources -> {
          Set<Integer> shards = new TreeSet<>(alsoAsked);
          shards.addAll(sources.getShardsList());
          List<CompletableFuture<A>> answers = shards.stream().map(ask).toList();
          return Futures.all(answers)
              .thenApply(_ -> answers.stream().map(CompletableFuture::join).toList());
        });
  }
}
