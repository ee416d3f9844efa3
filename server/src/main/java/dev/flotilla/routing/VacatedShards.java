package dev.flotilla.routing;

import dev.flotilla.catalog.Changes;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.AccountState;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Route;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The shards that an account's databases have left, by a delete or a move. Such a shard keeps their
 * usage, and the ledger may not have heard from it yet, however long ago the log forgot them.
 */
final class VacatedShards {
  /** Then the account and the shard. */
  private static final char TAG = 'V';

  private static final byte[] NOTHING = {};

  private static final int REMEMBERED = 1 << 16;

  private final Store store;

  // Some pairs that are stored, by their hash. Most deletes are in one that was vacated before.
  private final long[] storedAccounts = new long[REMEMBERED];
  private final int[] storedShards = new int[REMEMBERED];

  VacatedShards(Store store) {
    this.store = store;
  }

  /** An entry that is never published only adds a shard that has a live database anyway. */
  void onEntry(Entry entry) {
    if (entry.getAccount().getState() == AccountState.DELETED) {
      forget(entry.getAccount().getId());
    }
    Route left = Changes.leaving(entry);
    if (left == null) {
      return;
    }
    Database database = Changes.database(entry);
    boolean neverArrived = entry.hasMoveEnded() && !database.getMoveCalledOff().isEmpty();
    if (!neverArrived) {
      add(database.getAccount(), left.getShard());
    }
  }

  private void add(long account, int shard) {
    int slot = slotOf(account, shard);
    if (storedAccounts[slot] != account || storedShards[slot] != shard) {
      storedAccounts[slot] = account;
      storedShards[slot] = shard;
      store.write(new Batch().put(Space.ROUTING, keyOf(account).int32(shard).bytes(), NOTHING));
    }
  }

  private static int slotOf(long account, int shard) {
    return (Long.hashCode(account * 0x9e3779b97f4a7c15L) + shard) & (REMEMBERED - 1);
  }

  List<Integer> of(long account) {
    byte[] prefix = keyOf(account).bytes();
    List<Integer> shards = new ArrayList<>();
    try (View.Scan scan = store.scanPrefix(Space.ROUTING, prefix)) {
      while (scan.next()) {
        shards.add(ByteBuffer.wrap(scan.key()).getInt(prefix.length));
      }
    }
    return shards;
  }

  private void forget(long account) {
    Batch batch = new Batch();
    for (int shard : of(account)) {
      batch.delete(Space.ROUTING, keyOf(account).int32(shard).bytes());
      storedShards[slotOf(account, shard)] = 0;
    }
    store.write(batch);
  }

  private static Key keyOf(long account) {
    return new Key().tag(TAG).int64(account);
  }
}
