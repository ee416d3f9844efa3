package dev.flotilla.node;

import dev.flotilla.wire.status.Load;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.CountAtBucket;
import java.io.File;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Turns a node's running totals into its load since the last sample. The meters of a role that the
 * node lacks count as zero. One thread uses it, and not the loop.
 */
final class LoadSampler {
  private final MeterRegistry metrics;
  private final File disk;
  private final Map<String, Double> totals = new HashMap<>();

  LoadSampler(MeterRegistry metrics, File disk) {
    this.metrics = metrics;
    this.disk = disk;
  }

  Load sample() {
    double seconds = growth("clock", System.nanoTime() / 1e9);
    Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    Runtime jvm = Runtime.getRuntime();
    Load.Builder load =
        Load.newBuilder()
            .setRefusedPerSecond(counted("flotilla.edge.query.errors", "kind", "refused") / seconds)
            .setFailedPerSecond(counted("flotilla.edge.query.errors", "kind", "failed") / seconds)
            .setManagementCallsPerSecond(counted("flotilla.edge.management.calls") / seconds)
            .setStoreOperationsPerSecond(counted("flotilla.catalog.store.operations") / seconds)
            .setStoreBudgetPerSecond((double) gauge("flotilla.catalog.store.budget"))
            .setUsageDelayMillis(meanMillis("flotilla.usage.lag"))
            .setLoopLagMillis(meanMillis("flotilla.loop.lag"))
            .setBusyCores(growth("cpu", cpu.toNanos() / 1e9) / seconds)
            .setCores(jvm.availableProcessors())
            .setHeapBytes(jvm.totalMemory() - jvm.freeMemory())
            .setHeapLimitBytes(jvm.maxMemory())
            .setDiskFreeBytes(disk.getUsableSpace())
            .setDiskBytes(disk.getTotalSpace())
            .setAwakeDatabases(gauge("flotilla.objects.awake"))
            .setConnections(gauge("flotilla.edge.connections"))
            .setRunningQueries(gauge("flotilla.sql.workers.busy"));
    for (Timer waits : metrics.find("flotilla.edge.query").timers()) {
      double below = 0;
      for (CountAtBucket bucket : waits.takeSnapshot().histogramCounts()) {
        double queries = growth("wait " + bucket.bucket(), bucket.count() - below);
        load.addQueriesByWait((float) (queries / seconds));
        below = bucket.count();
      }
    }
    return load.build();
  }

  private double counted(String name, String... tags) {
    double total =
        metrics.find(name).tags(tags).counters().stream().mapToDouble(Counter::count).sum();
    return growth(name + String.join(" ", tags), total);
  }

  private long gauge(String name) {
    return (long) metrics.find(name).gauges().stream().mapToDouble(Gauge::value).sum();
  }

  private double meanMillis(String name) {
    Timer timer = metrics.find(name).timer();
    if (timer == null) {
      return 0;
    }
    double count = growth(name + " count", (double) timer.count());
    return growth(name, timer.totalTime(TimeUnit.MILLISECONDS)) / Math.max(1, count);
  }

  private double growth(String name, double total) {
    return total - Objects.requireNonNullElse(totals.put(name, total), 0.0);
  }
}
