package dev.flotilla.storage.log;

import java.util.List;

/**
 * A node's last sync point, kept where it outlives the process but not the machine. It is no part
 * of any copy of the disk, so it can vouch for a store where the store cannot.
 */
public interface SyncMark {
  SyncPoint read();

  void write(SyncPoint point);

  /** What {@link EarlierDisks} has added, in order. */
  List<SyncPoint> history();

  void addToHistory(List<SyncPoint> points);
}
