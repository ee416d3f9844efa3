package dev.flotilla.storage;

/**
 * What a disk's room is wanted for, in the order in which the uses are refused as it fills. Each
 * must leave a part of the disk's reserve free, for compaction, the log and the uses after it.
 */
public enum DiskUse {
  /** Keeping a corrupt store that has been set aside. */
  CORRUPT_COPY(8),

  /**
   * What can wait, shrink or go elsewhere: moves, long histories and the fastest writers. A disk
   * that has no room for these is <em>short</em>, and tells its peers.
   */
  OPTIONAL(6),

  /** Commits that grow a database, large transactions and temporary tables. */
  GROWTH(4),

  /**
   * Other writes, sorts, and a replica's catching up with peers that have grown up to the limit.
   */
  ORDINARY(2),

  /**
   * What a full disk needs to serve or to recover: a small sort, the log that a quorum waits for,
   * and a snapshot that is no larger than the state that it replaces.
   */
  ESSENTIAL(1),

  /** Deletes and reads, if they take no more than they leave. */
  LAST(0);

  private final int quartersLeft;

  DiskUse(int quartersLeft) {
    this.quartersLeft = quartersLeft;
  }

  /** How much more it may take of such a disk. That is negative if the disk is too full for it. */
  public long spareBytes(long freeBytes, long reserveBytes) {
    return freeBytes - reserveBytes * quartersLeft / 4;
  }
}
