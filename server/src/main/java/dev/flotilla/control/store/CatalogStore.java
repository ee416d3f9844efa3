package dev.flotilla.control.store;

import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Horizon;
import dev.flotilla.wire.feed.Position;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The central store: one compacted log of catalog entries, and the epoch that may write it.
 *
 * <p>No call blocks. A future may complete on any thread, or hang. A write that fails with {@code
 * NOT_LEADER} was refused and changed nothing; after any other failure its outcome is unknown.
 */
public interface CatalogStore {
  /** The most rows that one statement reads or writes. */
  int MAX_ROWS = 100;

  /** The most bytes of entries that one statement reads or writes. */
  int MAX_BYTES = 60 * 1024;

  /**
   * What the store says of itself. An empty one has epoch 0 and the start as its last entry.
   *
   * @param bound it belongs to this fleet. False until the first claim, and in a store of format 1.
   */
  record Head(long epoch, Position last, Horizon horizon, boolean bound) {}

  /** Fails if the store belongs to another fleet, which also refuses every write. One operation. */
  CompletableFuture<Head> head();

  /** Gives the store to an epoch higher than any before it, and to this fleet. Two operations. */
  CompletableFuture<Void> claim(long epoch);

  /**
   * Adds entries, if {@code epoch} holds the store and its last entry is number {@code after}. The
   * second condition is what notices a store that has gone back in time. One operation.
   */
  CompletableFuture<Void> append(long epoch, long after, List<Entry> entries);

  /** The first entries past {@code after}, as many as fit in one operation. */
  CompletableFuture<List<Entry>> read(long after);

  /** Removes entries and moves the horizon, together. See {@link #trimOperations}. */
  CompletableFuture<Void> trim(long epoch, Horizon horizon, List<Long> sequences);

  /** Removes every entry, to make room for a copy of a log with this horizon. Four operations. */
  CompletableFuture<Void> clear(long epoch, Horizon horizon);

  /** The update of the horizon, the deletes, and the commit. */
  static int trimOperations(int rows) {
    return 2 + Math.ceilDiv(rows, MAX_ROWS);
  }

  /** The first of {@code entries}, as many as fit in one operation. */
  static List<Entry> oneOperation(List<Entry> entries) {
    int rows = 0;
    int bytes = 0;
    for (Entry entry : entries) {
      bytes += entry.getSerializedSize();
      if (rows == MAX_ROWS || bytes > MAX_BYTES) {
        break;
      }
      rows++;
    }
    return entries.subList(0, rows);
  }
}
