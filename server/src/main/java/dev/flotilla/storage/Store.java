package dev.flotilla.storage;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A node's disk. All roles share it, and so share each fsync.
 *
 * <p>A crash keeps a prefix of the batches, each whole, that includes every synced one. Bytes that
 * fail their checksum are never returned. A store that cannot read, write or sync stops the node,
 * so callers handle no I/O errors.
 */
public interface Store extends View {
  /** The store as it was at one moment. */
  interface Snapshot extends View, AutoCloseable {
    @Override
    void close();
  }

  /** The disk's size, and what is left of it beyond the store's own reserve. */
  record Room(long freeBytes, long capacityBytes) {
    private static final long MAX_RESERVE_BYTES = 2L << 30;

    /** What a host keeps free, for compaction, the log and deletes to work in. */
    public long reserveBytes() {
      return Math.min(capacityBytes / 5, MAX_RESERVE_BYTES);
    }

    /** See {@link DiskUse#spareBytes}. */
    public long spareBytes(DiskUse use) {
      return use.spareBytes(freeBytes, reserveBytes());
    }

    public boolean allows(DiskUse use) {
      return spareBytes(use) >= 0;
    }
  }

  /** Makes the batch visible at once, and durable at the next sync. Call it on the loop. */
  void write(Batch batch);

  /** Completes on the loop, in call order, once every earlier write is durable. */
  CompletableFuture<Void> sync();

  /**
   * The same, for a caller whom no client waits for. While others sync often, it shares their next
   * sync, and so may take a few milliseconds longer.
   */
  CompletableFuture<Void> syncUnhurried();

  Snapshot snapshot();

  EntryLog entryLog();

  Shelf shelf();

  /**
   * Whether reads have lately had to wait for the disk. The loop should then {@link #fetch} what it
   * is about to read. Otherwise a read costs less than the way to another thread. For the loop.
   */
  boolean isCold();

  /**
   * Reads these keys on other threads, so that a {@link #get} soon afterward finds them in memory.
   * Call it on the loop. It completes there, or is complete already if they are all in memory.
   */
  CompletableFuture<Void> fetch(Space space, List<byte[]> keys);

  /** Whether a read that began before the last call is still under way. It is for one caller. */
  boolean hasLingeringRead();

  /** The room on the disk, a moment ago. It is cheap, and any thread may ask. */
  Room room();

  /**
   * Starts to give back the space of deleted records now, also where that is little. The store does
   * so by itself, but later, and only where it is worth the work.
   */
  void reclaim();

  /**
   * Notes, for this run and later ones, whether the store holds what no peers could refill. Such a
   * store is not set aside when it is corrupt. Call it on the loop.
   */
  default void noteOnlyCopy(boolean isOnlyCopy) {}

  /**
   * About what these keys take on disk, without the last seconds' writes, or 0. It reads the disk.
   */
  default long tableBytes(Space space, byte[] prefix) {
    return 0;
  }

  /** Whether a corrupt store that was set aside takes some of the disk. */
  default boolean hasCorruptCopy() {
    return false;
  }

  /** Whether room is getting short, and a corrupt store that was set aside takes some. */
  default boolean isCrowdedByCorruptCopy() {
    return false;
  }

  /** Starts to delete that store. */
  default void dropCorruptCopy() {}

  /**
   * A random number, never 0, that stays the same for only as long as the store can prove that it
   * holds every write that it ever synced. An empty disk, an old copy and a reboot of the machine
   * each give a new one; a restart of the process does not. State that was stored under another
   * incarnation may be missing promises that this node has made.
   */
  long incarnation();

  /**
   * Call it before a shard's replica first promises anything under this incarnation. A disk that
   * the node ran on earlier is then {@link KnownOld} for that shard, should it come back.
   */
  void outdateEarlierDisks(int shard);
}
