package dev.flotilla.host.state;

import dev.flotilla.limits.Served;

/**
 * A {@link Served} that grows in place. Every database in use has one that changes each second, and
 * a new object each time would lengthen the collector's pauses.
 */
final class ServedSum {
  private long requests;
  private long rowsRead;
  private long cpuMicros;
  private long egressBytes;

  void add(Served more) {
    requests += more.requests();
    rowsRead += more.rowsRead();
    cpuMicros += more.cpuMicros();
    egressBytes += more.egressBytes();
  }

  Served get() {
    return new Served(requests, rowsRead, cpuMicros, egressBytes);
  }
}
