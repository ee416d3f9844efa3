package dev.flotilla.host;

import static dev.flotilla.storage.Space.STATE;

import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.View;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Total;
import java.util.function.Consumer;

/** A data shard's running usage for each account, under the keys {@code shard t account}. */
record Totals(View store, int shard) {
  /** Stores a changed total, versioned by the index of the log entry that changes it. */
  Total change(
      long index, long account, int ledgerShard, Consumer<Usage.Builder> change, Batch batch) {
    byte[] key = Shard.key(shard, 't').int64(account).bytes();
    Total stored = Records.get(store, STATE, key, Total.parser());
    Total.Builder total =
        stored != null
            ? stored.toBuilder()
            : Total.newBuilder().setShard(shard).setAccount(account).setLedgerShard(ledgerShard);
    change.accept(total.getUsageBuilder());
    Total changed = total.setVersion(index).build();
    batch.put(STATE, key, changed.toByteArray());
    return changed;
  }

  void forEach(Consumer<Total> action) {
    try (View.Scan scan = store.scanPrefix(STATE, Shard.key(shard, 't').bytes())) {
      while (scan.next()) {
        action.accept(Records.parse(Total.parser(), scan.value()));
      }
    }
  }
}
