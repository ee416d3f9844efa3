package dev.flotilla.raft.recovery;

import dev.flotilla.raft.log.RaftKeys;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.KnownOld;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.View;
import dev.flotilla.wire.raft.ReplicaRecord;

/** Moves a store's {@link KnownOld} note to its replicas, since each recovers in its own time. */
public final class OldDisk {
  private OldDisk() {}

  public static void tellReplicas(Store store) {
    KnownOld notes = KnownOld.of(store);
    if (notes.isEmpty()) {
      return;
    }
    Batch batch = notes.clearing();
    try (View.Scan scan = store.scanPrefix(Space.LOG, RaftKeys.records())) {
      while (scan.next()) {
        if (notes.includes(RaftKeys.shardOfRecord(scan.key()))) {
          ReplicaRecord record = Records.parse(ReplicaRecord.parser(), scan.value());
          batch.put(
              Space.LOG, scan.key(), record.toBuilder().setKnownOld(true).build().toByteArray());
        }
      }
    }
    store.write(batch);
  }
}
