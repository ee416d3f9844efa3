package dev.flotilla.usage;

import dev.flotilla.wire.shard.Usage;

/** Arithmetic on usage. A difference can be below zero. */
public final class Usages {
  public static final Usage NONE = Usage.getDefaultInstance();

  private Usages() {}

  public static Usage sum(Usage one, Usage other) {
    return replace(one, NONE, other);
  }

  /** By how much each count of one exceeds the other's, or else 0, with no sizes. */
  public static Usage countsBeyond(Usage one, Usage other) {
    return Usage.newBuilder()
        .setWrites(Math.max(0, one.getWrites() - other.getWrites()))
        .setRowsWritten(Math.max(0, one.getRowsWritten() - other.getRowsWritten()))
        .setRowsRead(Math.max(0, one.getRowsRead() - other.getRowsRead()))
        .setRequests(Math.max(0, one.getRequests() - other.getRequests()))
        .setCpuMicros(Math.max(0, one.getCpuMicros() - other.getCpuMicros()))
        .setEgressBytes(Math.max(0, one.getEgressBytes() - other.getEgressBytes()))
        .build();
  }

  /** The counts of one, with the sizes of the other. */
  public static Usage withSizes(Usage counts, Usage sizes) {
    return counts.toBuilder()
        .setStorageBytes(sizes.getStorageBytes())
        .setHistoryBytes(sizes.getHistoryBytes())
        .setDatabases(sizes.getDatabases())
        .build();
  }

  /** {@code sum}, with one of its terms changed from {@code old} to {@code now}. */
  public static Usage replace(Usage sum, Usage old, Usage now) {
    return Usage.newBuilder()
        .setWrites(sum.getWrites() - old.getWrites() + now.getWrites())
        .setRowsWritten(sum.getRowsWritten() - old.getRowsWritten() + now.getRowsWritten())
        .setRowsRead(sum.getRowsRead() - old.getRowsRead() + now.getRowsRead())
        .setRequests(sum.getRequests() - old.getRequests() + now.getRequests())
        .setCpuMicros(sum.getCpuMicros() - old.getCpuMicros() + now.getCpuMicros())
        .setEgressBytes(sum.getEgressBytes() - old.getEgressBytes() + now.getEgressBytes())
        .setStorageBytes(sum.getStorageBytes() - old.getStorageBytes() + now.getStorageBytes())
        .setHistoryBytes(sum.getHistoryBytes() - old.getHistoryBytes() + now.getHistoryBytes())
        .setDatabases(sum.getDatabases() - old.getDatabases() + now.getDatabases())
        .build();
  }
}
