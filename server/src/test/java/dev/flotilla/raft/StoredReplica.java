package dev.flotilla.raft;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.flotilla.raft.log.RaftKeys;
import dev.flotilla.sim.Image;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.raft.LogStart;
import dev.flotilla.wire.raft.ReplicaRecord;
import dev.flotilla.wire.raft.Stamp;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** What a disk holds of one shard, for checkers outside this package. */
public record StoredReplica(View disk, int shard) {
  /** An entry of a shard's log. */
  public record Applied(int shard, long index) {}

  /** The entry that {@code batch} applies, if that is all that it does. */
  public static Optional<Applied> appliedBy(Batch batch) {
    List<Batch.Change> changes = batch.changes();
    if (!changes.isEmpty()
        && changes.getLast() instanceof Batch.Put(Space space, byte[] key, byte[] value)
        && space == Space.LOG) {
      int shard = ByteBuffer.wrap(key).getInt(1);
      if (Arrays.equals(key, RaftKeys.applied(shard))) {
        return Optional.of(new Applied(shard, Longs.fromByteArray(value)));
      }
    }
    return Optional.empty();
  }

  /** Whether a change stores anything for the shard's state machine. The id of a term is Raft's. */
  public static boolean storesState(int shard, Batch.Change change) {
    return change instanceof Batch.Put put
        && put.space() == Space.STATE
        && Bytes.indexOf(put.key(), RaftKeys.terms(shard)) != 0;
  }

  /** If the entry that {@code batch} applies opens a term, its stamp. */
  public static Optional<Stamp> openingIn(Batch batch, Applied entry) {
    return batch.changes().getFirst() instanceof Batch.Put(Space space, byte[] key, byte[] value)
            && space == Space.STATE
            && Arrays.equals(key, RaftKeys.termOpenedAt(entry.shard, entry.index))
        ? Optional.of(Records.parse(Stamp.parser(), value))
        : Optional.empty();
  }

  /** The shards whose replicas {@code batch} stores as halted. */
  public static List<Integer> haltedBy(Batch batch) {
    List<Integer> shards = new ArrayList<>();
    for (Batch.Change change : batch.changes()) {
      if (change instanceof Batch.Put(Space space, byte[] key, byte[] value)
          && space == Space.LOG
          && key[0] == RaftKeys.records()[0]
          && Records.parse(ReplicaRecord.parser(), value).hasHalt()) {
        shards.add(RaftKeys.shardOfRecord(key));
      }
    }
    return shards;
  }

  /** The first entries of the terms that have been applied, latest first. */
  public List<Stamp> openings() {
    List<Stamp> openings = new ArrayList<>();
    try (View.Scan scan = disk.scanPrefix(Space.STATE, RaftKeys.terms(shard))) {
      while (scan.next()) {
        openings.add(Records.parse(Stamp.parser(), scan.value()));
      }
    }
    return openings;
  }

  public ReplicaRecord record() {
    return requireNonNullElse(
        Records.get(disk, Space.LOG, RaftKeys.record(shard), ReplicaRecord.parser()),
        ReplicaRecord.getDefaultInstance());
  }

  public boolean reaches(long index) {
    try (View.Scan entry =
        disk.scan(Space.LOG, RaftKeys.entry(shard, index), RaftKeys.entry(shard, index + 1))) {
      LogStart start = Records.get(disk, Space.LOG, RaftKeys.start(shard), LogStart.parser());
      return (disk instanceof Image image && index <= image.logEnd(shard))
          || entry.next()
          || (start != null && index <= start.getBase().getIndex());
    }
  }

  public View.Scan state() {
    return disk.scanPrefix(Space.STATE, RaftKeys.state(shard));
  }
}
