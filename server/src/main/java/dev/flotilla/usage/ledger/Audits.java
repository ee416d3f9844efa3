package dev.flotilla.usage.ledger;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.Shard;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.usage.Correction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A ledger shard's accounts whose balances are in doubt in one way. The leader asks their data
 * shards, and logs a {@link Correction} for each.
 */
final class Audits {
  private static final int ACCOUNTS_AT_A_TIME = 64;

  /** Completes a doubt, which names the account, to its correction. */
  interface Inquiry {
    Duration TIMEOUT = Duration.ofSeconds(5);

    CompletableFuture<Correction> audit(Correction doubt, ShardClient shards);
  }

  private final View store;
  private final int shard;

  /** Then the account. The value is a {@link Correction} that has no figures yet. */
  private final char tag;

  private final Inquiry inquiry;
  private final Function<List<Correction>, CompletableFuture<Void>> log;
  private boolean running;

  /** The last pass found no doubt, and none has come since, so the store need not be read. */
  private boolean isClear;

  Audits(
      View store,
      int shard,
      char tag,
      Inquiry inquiry,
      Function<List<Correction>, CompletableFuture<Void>> log) {
    this.store = store;
    this.shard = shard;
    this.tag = tag;
    this.inquiry = inquiry;
    this.log = log;
  }

  /** Part of applying the log entry at {@code index}. */
  void doubt(long index, long account, Batch batch) {
    Correction doubt = Correction.newBuilder().setAccount(account).setDoubtedAt(index).build();
    batch.put(Space.STATE, key(account), doubt.toByteArray());
    isClear = false;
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
    if (!running && !isClear) {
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
      isClear = account == 0;
      return completedFuture(null);
    }
    // An account whose shards are moving a database, or do not answer, waits for the next pass.
    List<Correction> found = new ArrayList<>();
    return Futures.all(
            doubts.stream()
                .map(doubt ->
                    inquiry.audit(doubt, shards).thenAccept(found::add).exceptionally(_ -> null))
                .toList())
        .thenCompose(_ -> found.isEmpty() ? completedFuture(null) : log.apply(found))
        .thenCompose(_ -> runFrom(doubts.getLast().getAccount() + 1, shards));
  }

  private byte[] key(long account) {
    return Shard.key(shard, tag).int64(account).bytes();
  }
}
