package dev.flotilla.usage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.Shard;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Correction;
import dev.flotilla.wire.usage.Holdings;
import dev.flotilla.wire.usage.HoldingsQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * Mends the sizes of a ledger shard's accounts after a data shard has lost entries.
 *
 * <p>A database's size stays in the total of the shard that it has left, so a shard that forgets a
 * move leaves the sum wrong. Each of the account's shards can say how far its total is from what it
 * holds. Between moves, those differences add up to what the sum has too much.
 */
final class SizeAudit {
  /** Then the account. The value is a {@link Correction} that has no excess yet. */
  private static final char DOUBTED = 'd';

  private static final int ACCOUNTS_AT_A_TIME = 64;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final View store;
  private final int shard;
  private final LongFunction<List<Integer>> sources;
  private final Function<List<Correction>, CompletableFuture<Void>> log;
  private boolean running;

  SizeAudit(
      View store,
      int shard,
      LongFunction<List<Integer>> sources,
      Function<List<Correction>, CompletableFuture<Void>> log) {
    this.store = store;
    this.shard = shard;
    this.sources = sources;
    this.log = log;
  }

  /** Part of applying the log entry at {@code index}. */
  void doubt(long index, long account, Batch batch) {
    Correction doubt = Correction.newBuilder().setAccount(account).setDoubtedAt(index).build();
    batch.put(Space.STATE, key(account), doubt.toByteArray());
  }

  /** Part of applying a correction. False if the account has come into doubt again. */
  boolean tryClear(Correction correction, Batch batch) {
    byte[] key = key(correction.getAccount());
    Correction doubt = Records.get(store, Space.STATE, key, Correction.parser());
    if (doubt == null || doubt.getDoubtedAt() != correction.getDoubtedAt()) {
      return false;
    }
    batch.delete(Space.STATE, key);
    return true;
  }

  /** Part of applying an account's deletion. A correction that is on its way becomes void. */
  void forget(long account, Batch batch) {
    batch.delete(Space.STATE, key(account));
  }

  /** Makes a pass over the accounts in doubt, unless one is under way. For the leader. */
  void run(ShardClient shards) {
    if (!running) {
      running = true;
      runFrom(0, shards).whenComplete((_, _) -> running = false);
    }
  }

  private CompletableFuture<Void> runFrom(long account, ShardClient shards) {
    List<Correction> doubts = new ArrayList<>();
    try (View.Scan scan = store.scan(Space.STATE, key(account), key(Long.MAX_VALUE))) {
      while (doubts.size() < ACCOUNTS_AT_A_TIME && scan.next()) {
        doubts.add(Records.parse(Correction.parser(), scan.value()));
      }
    }
    if (doubts.isEmpty()) {
      return completedFuture(null);
    }
    // An account whose shards are moving a database, or do not answer, waits for the next pass.
    List<Correction> found = new ArrayList<>();
    return Futures.all(
            doubts.stream()
                .map(doubt -> audit(doubt, shards).thenAccept(found::add).exceptionally(_ -> null))
                .toList())
        .thenCompose(_ -> found.isEmpty() ? completedFuture(null) : log.apply(found))
        .thenCompose(_ -> runFrom(doubts.getLast().getAccount() + 1, shards));
  }

  /** It asks twice, since a whole move can fall between two shards' answers. */
  private CompletableFuture<Correction> audit(Correction doubt, ShardClient shards) {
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

  private byte[] key(long account) {
    return Shard.key(shard, DOUBTED).int64(account).bytes();
  }
}
