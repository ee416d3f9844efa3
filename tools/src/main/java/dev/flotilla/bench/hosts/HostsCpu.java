package dev.flotilla.bench.hosts;

import dev.flotilla.bench.scenario.LocalFleet;
import dev.flotilla.client.ClusterFile.Node;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/**
 * The hosts' CPU so far, and their memory.
 *
 * @param residentMib of the host that has most
 */
record HostsCpu(long nanos, Map<String, Long> nanosByThread, long residentMib) {
  static HostsCpu read(LocalFleet fleet) throws IOException {
    long nanos = 0;
    long residentMib = 0;
    Map<String, Long> byThread = new TreeMap<>();
    for (Node host : fleet.withRole("host")) {
      ProcessHandle process = LocalFleet.process(host);
      nanos += process.info().totalCpuDuration().orElseThrow().toNanos();
      residentMib = Math.max(residentMib, ProcFiles.residentMib(ProcFiles.of(process)));
      ProcFiles.nanosByThread(ProcFiles.of(process))
          .forEach((name, ran) -> byThread.merge(name, ran, Long::sum));
    }
    return new HostsCpu(nanos, byThread, residentMib);
  }

  HostsCpu since(HostsCpu before) {
    Map<String, Long> byThread = new TreeMap<>(nanosByThread);
    before.nanosByThread.forEach((name, ran) -> byThread.merge(name, -ran, Long::sum));
    return new HostsCpu(nanos - before.nanos, byThread, residentMib);
  }
}
