package dev.flotilla.usage.ledger;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.Shard;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.usage.Leftover;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Has the data shards forget a ledger shard's deleted accounts. A shard that counts anything for
 * such an account afterward reports its total again, and is then told again.
 */
final class DeletedAccounts {
  /** Then the account and the data shard. The value is a {@link Leftover}. */
  private static final char LEFTOVER = 'x';

  private static final int AT_A_TIME = 16;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final View store;
  private final int shard;
  private final byte[] prefix;
  private final Function<List<Leftover>, CompletableFuture<Void>> log;

  /** Where the next step starts, so that shards which are down hold up no others. */
  private byte[] next;

  private boolean running;

  /** The last pass found no leftover, and none has come since, so the store need not be read. */
  private boolean isClear;

  DeletedAccounts(View store, int shard, Function<List<Leftover>, CompletableFuture<Void>> log) {
    this.store = store;
    this.shard = shard;
    this.prefix = Shard.key(shard, LEFTOVER).bytes();
    this.log = log;
    this.next = prefix;
  }

  /** Part of applying the log entry at {@code index}. */
  void note(long index, long account, int dataShard, Batch batch) {
    Leftover leftover =
        Leftover.newBuilder().setAccount(account).setShard(dataShard).setNotedAt(index).build();
    batch.put(Space.STATE, key(leftover), leftover.toByteArray());
    isClear = false;
  }

  /** Part of applying an entry. A leftover that has been noted again since then stays. */
  void clear(Leftover leftover, Batch batch) {
    if (leftover.equals(Records.get(store, Space.STATE, key(leftover), Leftover.parser()))) {
      batch.delete(Space.STATE, key(leftover));
    }
  }

  /** Tells the next few shards, unless a step is under way. For the leader. */
  void step(ShardClient shards) {
    if (running || isClear) {
      return;
    }
    running = true;
    List<Leftover> forgotten = new ArrayList<>();
    Futures.all(nextFew().stream().map(it -> tell(shards, it, forgotten)).toList())
        .thenCompose(_ -> forgotten.isEmpty() ? completedFuture(null) : log.apply(forgotten))
        .whenComplete((_, _) -> running = false);
  }

  private static CompletableFuture<Void> tell(
      ShardClient shards, Leftover leftover, List<Leftover> forgotten) {
    return shards
        .call(leftover.getShard(), ShardCalls.FORGET_ACCOUNT, leftover, TIMEOUT)
        .thenRun(() -> forgotten.add(leftover))
        .exceptionally(_ -> null);
  }

  private List<Leftover> nextFew() {
    List<Leftover> few = new ArrayList<>();
    try (View.Scan scan = store.scan(Space.STATE, next, Key.after(prefix))) {
      while (few.size() < AT_A_TIME && scan.next()) {
        few.add(Records.parse(Leftover.parser(), scan.value()));
      }
    }
    isClear = few.isEmpty() && Arrays.equals(next, prefix);
    next = few.size() < AT_A_TIME ? prefix : Key.next(key(few.getLast()));
    return few;
  }

  private byte[] key(Leftover leftover) {
    return Shard.key(shard, LEFTOVER)
        .int64(leftover.getAccount())
        .int32(leftover.getShard())
        .bytes();
  }
}
