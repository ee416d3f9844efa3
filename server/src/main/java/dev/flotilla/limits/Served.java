package dev.flotilla.limits;

import dev.flotilla.wire.shard.Usage;

/**
 * The part of usage that no commit records. A leader counts it in memory and logs it once, so a
 * crash can leave it low but never high.
 */
public record Served(long requests, long rowsRead, long cpuMicros, long egressBytes) {
  public static final Served NONE = new Served(0, 0, 0, 0);

  public static Served in(Usage usage) {
    return in(usage, 0);
  }

  /** Of a log entry, which before format 4 had only {@code rowsRead}. */
  public static Served in(Usage usage, long rowsRead) {
    return new Served(
        usage.getRequests(),
        usage.getRowsRead() + rowsRead,
        usage.getCpuMicros(),
        usage.getEgressBytes());
  }

  public Served plus(Served other) {
    return new Served(
        requests + other.requests,
        rowsRead + other.rowsRead,
        cpuMicros + other.cpuMicros,
        egressBytes + other.egressBytes);
  }

  public boolean isNone() {
    return (requests | rowsRead | cpuMicros | egressBytes) == 0;
  }

  public Usage toUsage() {
    return addedTo(Usage.getDefaultInstance());
  }

  public Usage addedTo(Usage usage) {
    return usage.toBuilder()
        .setRequests(usage.getRequests() + requests)
        .setRowsRead(usage.getRowsRead() + rowsRead)
        .setCpuMicros(usage.getCpuMicros() + cpuMicros)
        .setEgressBytes(usage.getEgressBytes() + egressBytes)
        .build();
  }
}
