package dev.flotilla.sql.connection;

import com.google.common.collect.EvictingQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The tables of a database that have been copied since one of its streams turned foreign keys off.
 * All of its sessions share it, on any thread.
 */
public final class Rebuilds {
  private static final int MAX_TABLES = 256;

  /** It has the names' hashes, since a name can be of any length. */
  private volatile @Nullable Queue<Integer> copied;

  public synchronized void expect(boolean isExpected) {
    if (isExpected != areExpected()) {
      copied = isExpected ? EvictingQueue.create(MAX_TABLES) : null;
    }
  }

  public boolean areExpected() {
    return copied != null;
  }

  public synchronized void onCopied(String table) {
    Queue<Integer> tables = copied;
    if (tables != null && !tables.contains(table.hashCode())) {
      tables.add(table.hashCode());
    }
  }

  public synchronized boolean wasCopied(String table) {
    Queue<Integer> tables = copied;
    return tables != null && tables.contains(table.hashCode());
  }
}
