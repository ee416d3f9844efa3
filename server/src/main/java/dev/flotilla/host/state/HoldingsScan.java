package dev.flotilla.host.state;

import static dev.flotilla.storage.Space.STATE;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.View;
import dev.flotilla.usage.Usages;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.host.Stay;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.DatabaseUsage;
import dev.flotilla.wire.usage.Holdings;
import dev.flotilla.wire.usage.HoldingsQuery;
import java.util.Map;
import java.util.Optional;

/** Compares an account's total with its records. Make it on the loop, and run it off it. */
public final class HoldingsScan {
  private final HoldingsQuery query;
  private final long account;
  private final Usage total;
  private final Store.Snapshot snapshot;
  private final StoredRecords stored;

  /** The records that are newer than the snapshot's, by sequence number. */
  private final Map<Long, ObjectRecord> unstored;

  public HoldingsScan(HoldingsQuery query, Store store, ShardState state) {
    this.query = query;
    this.account = query.getAccount();
    this.total = state.totals.of(account);
    this.unstored = state.records.changed(account, "");
    this.snapshot = store.snapshot();
    this.stored = new StoredRecords(snapshot, state.records.shard());
  }

  public Holdings run() {
    long databases = total.getDatabases();
    long bytes = total.getStorageBytes();
    Holdings.Builder holdings = Holdings.newBuilder();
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
        if (query.getWithCounts() && record.hasInherited()) {
          holdings.addMoved(counts(HourlyUsage.of(record)));
        }
      }
      if (query.getWithCounts()) {
        addEndedStays(holdings);
        holdings.setLost(lost());
      }
    }
    return holdings
        .setElsewhere(Usage.newBuilder().setDatabases(databases).setStorageBytes(bytes))
        .build();
  }

  private void addEndedStays(Holdings.Builder holdings) {
    byte[] prefix = HourlyUsage.ended(query.getShard(), account, "").bytes();
    try (View.Scan scan = snapshot.scanPrefix(STATE, prefix)) {
      while (scan.next()) {
        Stay stay = Records.parse(Stay.parser(), scan.value());
        if (stay.getMoved()) {
          holdings.addMoved(counts(stay).setHasLeft(!stay.getDatabase().getDeleted()));
        }
      }
    }
  }

  /** A stay of a lost database or of an old format does not show whether it inherited nothing. */
  private static DatabaseUsage.Builder counts(Stay stay) {
    DatabaseUsage.Builder counts = stay.getDatabase().toBuilder().setSequence(stay.getSequence());
    if (!counts.hasInherited() && (stay.getEndedBy() != 0 || counts.getWhole())) {
      counts.setInherited(Usages.NONE);
    }
    return counts.setUsage(Usages.withSizes(counts.getUsage(), Usages.NONE));
  }

  private Usage lost() {
    Usage sum = Usages.NONE;
    try (View.Scan scan =
        snapshot.scan(
            STATE,
            HourlyUsage.lostKey(query.getShard(), account, 0),
            HourlyUsage.lostKey(query.getShard(), account, Long.MAX_VALUE))) {
      while (scan.next()) {
        sum = Usages.sum(sum, Records.parse(Usage.parser(), scan.value()));
      }
    }
    return sum;
  }
}
