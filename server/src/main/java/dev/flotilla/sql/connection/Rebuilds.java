package dev.flotilla.sql.connection;

import com.google.common.collect.EvictingQueue;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The tables of a database that have been copied since one of its streams turned foreign keys off.
 * All of its sessions share it, on any thread.
 */
public final class Rebuilds {
  private static final int MAX_TABLES = 256;

  /** It has the names' hashes, since a name can be of any length. */
  private volatile @Nullable Queue<Integer> copied;

  private record Shown(int view, int source) {}

  /** What the views that were made meanwhile select from. */
  private @Nullable Queue<Shown> shown;

  public synchronized void expect(boolean isExpected) {
    if (isExpected != areExpected()) {
      copied = isExpected ? EvictingQueue.create(MAX_TABLES) : null;
      shown = isExpected ? EvictingQueue.create(MAX_TABLES) : null;
    }
  }

  public boolean areExpected() {
    return copied != null;
  }

  public synchronized void onShown(String view, String source) {
    if (shown != null) {
      shown.add(new Shown(view.hashCode(), source.hashCode()));
    }
  }

  /** To copy a view is to copy its sources. */
  public synchronized void onCopied(String table) {
    addCopied(table.hashCode(), new HashSet<>());
  }

  private void addCopied(int table, Set<Integer> seen) {
    Queue<Integer> tables = copied;
    if (tables == null || shown == null || !seen.add(table)) {
      return;
    }
    if (!tables.contains(table)) {
      tables.add(table);
    }
    for (Shown each : shown) {
      if (each.view == table) {
        addCopied(each.source, seen);
      }
    }
  }

  public synchronized boolean wasCopied(String table) {
    Queue<Integer> tables = copied;
    return tables != null && tables.contains(table.hashCode());
  }
}
