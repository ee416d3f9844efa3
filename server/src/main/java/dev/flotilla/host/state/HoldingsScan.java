package dev.flotilla.host.state;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.Store;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Holdings;
import java.util.Map;
import java.util.Optional;

/** Compares an account's total with its records. Make it on the loop, and run it off it. */
public final class HoldingsScan {
  private final long account;
  private final Usage total;
  private final Store.Snapshot snapshot;
  private final StoredRecords stored;

  /** The records that are newer than the snapshot's, by sequence number. */
  private final Map<Long, ObjectRecord> unstored;

  public HoldingsScan(long account, Store store, ShardState state) {
    this.account = account;
    this.total = state.totals.of(account);
    this.unstored = state.records.changed(account, "");
    this.snapshot = store.snapshot();
    this.stored = new StoredRecords(snapshot, state.records.shard());
  }

  public Holdings run() {
    long databases = total.getDatabases();
    long bytes = total.getStorageBytes();
    try (snapshot) {
      for (long sequence : stored.sequences(account, "")) {
        ObjectRecord record =
            Optional.ofNullable(unstored.get(sequence))
                .or(() -> stored.get(sequence))
                .orElseThrow();
        if (record.hasArrival()
            || ObjectRecords.isFrozen(record)
            || record.getDatabase().hasMovingTo()) {
          throw Code.UNAVAILABLE.because("a database of the account is moving");
        }
        databases--;
        bytes -= ShardState.storageBytes(record.getVolume());
      }
    }
    return Holdings.newBuilder()
        .setElsewhere(Usage.newBuilder().setDatabases(databases).setStorageBytes(bytes))
        .build();
  }
}
