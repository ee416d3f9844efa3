package dev.flotilla.raft.log;

import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.raft.Position;
import dev.flotilla.wire.raft.Stamp;
import java.util.random.RandomGenerator;

/**
 * The terms through which a shard's state has come, each with the random id that its leader drew.
 *
 * <p>A term and an index name one entry only while no disk goes back: members that are set back
 * together elect leaders in the same terms again. They never draw the same ids again, so a {@link
 * Stamp} names one entry, and the whole history before it, in any case. The ids are part of the
 * replicated state and are never deleted, so they outlast the log and travel with snapshots.
 */
public final class Terms {
  /** The id of the terms that a release before 0.4.0 opened. Nothing is stored for them. */
  public static final long NO_ID = 0;

  private Terms() {}

  /** The era of the entry that a stamp names. See {@code Replica.era}. */
  public static long eraOf(Stamp stamp) {
    return HardState.era(stamp.getPosition().getTerm());
  }

  public static Stamp stamp(Position position, long termId) {
    return Stamp.newBuilder().setPosition(position).setTermId(termId).build();
  }

  public static long drawId(RandomGenerator random) {
    return random.nextLong(NO_ID + 1, Long.MAX_VALUE);
  }

  /** An heir's membership is the only entry of its term, and must not pass for one of the last. */
  public static boolean isOpenedBy(Entry entry) {
    return entry.isOpening() || (entry.isMembership() && HardState.beginsEra(entry.term));
  }

  /** Applies the entry that opens a term. */
  public static void apply(int shard, long index, Entry entry, Batch batch) {
    Stamp first =
        stamp(Positions.of(entry.term, index), entry.isOpening() ? entry.opening().getId() : NO_ID);
    batch.put(Space.STATE, RaftKeys.termOpenedAt(shard, index), first.toByteArray());
  }

  /** The id of the last term that was opened at or before an applied index. */
  public static long idAt(View store, int shard, long index) {
    byte[] until = Key.after(RaftKeys.terms(shard));
    try (View.Scan scan = store.scan(Space.STATE, RaftKeys.termOpenedAt(shard, index), until)) {
      return scan.next() ? Records.parse(Stamp.parser(), scan.value()).getTermId() : NO_ID;
    }
  }
}
