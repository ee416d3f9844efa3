package dev.flotilla.bench.hosts;

import dev.flotilla.bench.measure.Metrics;
import dev.flotilla.bench.scenario.LocalFleet;
import dev.flotilla.client.ClusterFile.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * One host's memory, in MiB.
 *
 * @param kept the heap that the last collection left, with the garbage in its old generation
 * @param live the old generation when garbage was last taken from it, and 0 before that
 */
record HostMemory(String name, long resident, long heap, long kept, long live) {
  static List<HostMemory> ofHosts(LocalFleet fleet) throws IOException {
    List<HostMemory> hosts = new ArrayList<>();
    for (Node host : fleet.withRole("host")) {
      long resident = ProcFiles.residentMib(ProcFiles.of(LocalFleet.process(host)));
      hosts.add(of(host.name(), resident, fleet.metricsOf(host).orElseThrow()));
    }
    return hosts;
  }

  static HostMemory of(String name, long resident, Metrics metrics) {
    return new HostMemory(
        name,
        resident,
        mibOfPools(metrics, "jvm_memory_committed_bytes", "G1 .*"),
        mibOfPools(metrics, "jvm_memory_used_bytes", "G1 (Old Gen|Survivor Space)"),
        (long) metrics.sum("jvm_gc_live_data_size_bytes") >> 20);
  }

  private static long mibOfPools(Metrics metrics, String metric, String pools) {
    double bytes =
        metrics
            .byLabel(metric, "id")
            .filter(pool -> pool.getKey().matches(pools))
            .mapToDouble(Map.Entry::getValue)
            .sum();
    return (long) bytes >> 20;
  }

  String figures() {
    return "  %s MiB: rss %s, heap %s, after collection %s, live %s"
        .formatted(name, resident, heap, kept, live);
  }
}
