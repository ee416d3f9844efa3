package dev.flotilla.storage;

/**
 * A node's last sync point, kept where it outlives the process but not the machine. It is no part
 * of any copy of the disk, so it can vouch for a store where the store cannot.
 */
public interface Mark {
  SyncPoint read();

  void write(SyncPoint point);
}
