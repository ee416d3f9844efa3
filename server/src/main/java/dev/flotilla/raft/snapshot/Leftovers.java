package dev.flotilla.raft.snapshot;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.flotilla.raft.driver.StateReader;
import dev.flotilla.raft.log.RaftKeys;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.raft.SnapshotChunk;
import java.util.ArrayList;
import java.util.List;

/**
 * What an interrupted snapshot has left in one range of a shard's keys.
 *
 * @param differ whether the range lacks, or is not, what the sender has there now
 * @param removal deletes the range's keys if so
 * @param goOn whether there are more beyond the range
 */
record Leftovers(boolean differ, Batch removal, boolean goOn) {
  /** A chunk's worth of keys is deleted one by one, since each deleted range slows reads. */
  private static final int MAX_DELETES = 8_192;

  /** Reads the range, so call it off the loop. */
  static Leftovers compare(View store, int shard, SnapshotChunk.Summary summary) {
    byte[] from = summary.getFrom().toByteArray();
    byte[] until = summary.getUntil().toByteArray();
    boolean goOn = existFrom(store, shard, until);
    Hasher hasher = newHasher();
    List<byte[]> keys = new ArrayList<>();
    Batch removal = new Batch();
    try (View.Scan scan = store.scan(Space.STATE, from, until)) {
      while (scan.next()) {
        if (keys.size() == MAX_DELETES) {
          return new Leftovers(true, removal.deleteRange(Space.STATE, from, until), goOn);
        }
        keys.add(scan.key());
        StateReader.hash(hasher, keys.getLast(), scan.value());
      }
    }
    boolean differ = !summary.getSha256().equals(ByteString.copyFrom(hasher.hash().asBytes()));
    if (differ) {
      keys.forEach(key -> removal.delete(Space.STATE, key));
    }
    return new Leftovers(differ, removal, goOn);
  }

  static boolean existFrom(View store, int shard, byte[] from) {
    try (View.Scan scan = store.scan(Space.STATE, from, Key.after(RaftKeys.state(shard)))) {
      return scan.next();
    }
  }

  /** Tenants choose the bytes, so the hash must withstand a collision that is made on purpose. */
  static Hasher newHasher() {
    return Hashing.sha256().newHasher();
  }
}
