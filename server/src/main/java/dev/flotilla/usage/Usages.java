package dev.flotilla.usage;

import dev.flotilla.wire.shard.Usage;

/** Arithmetic on usage. A difference can be below zero. */
final class Usages {
  static final Usage NONE = Usage.getDefaultInstance();

  private Usages() {}

  /** {@code sum}, with one of its terms changed from {@code old} to {@code now}. */
  static Usage replace(Usage sum, Usage old, Usage now) {
    return Usage.newBuilder()
        .setWrites(sum.getWrites() - old.getWrites() + now.getWrites())
        .setRowsWritten(sum.getRowsWritten() - old.getRowsWritten() + now.getRowsWritten())
        .setRowsRead(sum.getRowsRead() - old.getRowsRead() + now.getRowsRead())
        .setStorageBytes(sum.getStorageBytes() - old.getStorageBytes() + now.getStorageBytes())
        .setHistoryBytes(sum.getHistoryBytes() - old.getHistoryBytes() + now.getHistoryBytes())
        .setDatabases(sum.getDatabases() - old.getDatabases() + now.getDatabases())
        .build();
  }
}
