package dev.flotilla.bench.hosts;

import com.google.common.collect.Streams;
import dev.flotilla.bench.scenario.LocalFleet;
import dev.flotilla.client.ClusterFile.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The hosts' CPU so far, and their memory.
 *
 * @param residentMib of the host that has most
 */
record HostsCpu(List<Host> hosts, long residentMib) {
  record Host(long nanos, Map<String, Long> nanosByThread) {
    Host since(Host before) {
      Map<String, Long> byThread = new TreeMap<>(nanosByThread);
      before.nanosByThread.forEach((name, ran) -> byThread.merge(name, -ran, Long::sum));
      return new Host(nanos - before.nanos, byThread);
    }

    long loopNanos() {
      return nanosByThread.getOrDefault("loop", 0L);
    }
  }

  static HostsCpu read(LocalFleet fleet) throws IOException {
    List<Host> hosts = new ArrayList<>();
    long residentMib = 0;
    for (Node host : fleet.withRole("host")) {
      ProcessHandle process = LocalFleet.process(host);
      hosts.add(
          new Host(
              process.info().totalCpuDuration().orElseThrow().toNanos(),
              ProcFiles.nanosByThread(ProcFiles.of(process))));
      residentMib = Math.max(residentMib, ProcFiles.residentMib(ProcFiles.of(process)));
    }
    return new HostsCpu(hosts, residentMib);
  }

  HostsCpu since(HostsCpu before) {
    return new HostsCpu(
        Streams.zip(hosts.stream(), before.hosts.stream(), Host::since).toList(), residentMib);
  }

  long nanos() {
    return hosts.stream().mapToLong(Host::nanos).sum();
  }

  Map<String, Long> nanosByThread() {
    Map<String, Long> all = new TreeMap<>();
    hosts.forEach(
        host -> host.nanosByThread.forEach((name, ran) -> all.merge(name, ran, Long::sum)));
    return all;
  }
}
