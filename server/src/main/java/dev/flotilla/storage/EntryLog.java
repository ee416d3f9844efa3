package dev.flotilla.storage;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;

/**
 * The part of a store that Raft uses: entries that go to the log's files alone, and state that goes
 * to the tables alone. A crash takes that state back to a checkpoint, and the entries that the
 * checkpoint's owner still needed are then read from the log. Use it on the loop only.
 */
public interface EntryLog {
  /** Whoever keeps entries, or state, in memory between checkpoints. */
  interface Owner {
    /** Stages a slice of the state that it keeps in memory. True if none is left. */
    boolean stageSomeState();

    /**
     * Stages all that a checkpoint must hold. Returns the log position of the oldest entry that it
     * needs and has not staged, or {@link Long#MAX_VALUE}.
     */
    long prepareCheckpoint();
  }

  /** The newest entries of a shard, as the log's files had them from {@code position} on. */
  record Tail(long firstIndex, List<ByteString> entries, long position) {}

  /** Gives the tails that were recovered, by shard. Call it once, before anything else here. */
  Map<Integer, Tail> open(Owner owner);

  /**
   * Replaces the shard's entries from {@code firstIndex} on. That is durable at the next sync, and
   * atomic with all else that this task of the loop logs. Returns the entries' position.
   */
  long append(int shard, long firstIndex, List<ByteString> entries);

  /** Makes the batch visible at once, and durable with some later checkpoint. It is not logged. */
  void stage(Batch batch);

  /** Whether so much waits for the next sync that nobody should add more than they must. */
  boolean isBackedUp();

  /** Whether entries at this position keep old files from being reused, and should be staged. */
  boolean isOld(long position);
}
