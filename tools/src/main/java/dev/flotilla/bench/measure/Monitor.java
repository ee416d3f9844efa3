package dev.flotilla.bench.measure;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.flotilla.client.ClusterFile;
import dev.flotilla.client.Http;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Reads every node's metrics, by default once a second, from when it is made until it is closed.
 */
public final class Monitor implements AutoCloseable {
  /**
   * What one node spent, and the most that it held.
   *
   * @param woken how often its host opened a sleeping database
   */
  public record Cost(
      String node,
      double cpuSeconds,
      long woken,
      long peakHeapBytes,
      long peakDescriptors,
      long peakLogEntries) {}

  private final Http http = new Http();
  private final List<Watched> nodes;

  public Monitor(List<ClusterFile.Node> nodes) {
    this(nodes, Duration.ofSeconds(1));
  }

  public Monitor(List<ClusterFile.Node> nodes, Duration period) {
    this.nodes = nodes.stream().map(Watched::new).toList();
    scrapeAll().join();
    http.loop()
        .scheduleWithFixedDelay(this::scrapeAll, period.toSeconds(), period.toSeconds(), SECONDS);
  }

  public List<Cost> finish() {
    return scrapeAll()
        .thenApplyAsync(_ -> nodes.stream().map(Watched::cost).toList(), http.loop())
        .join();
  }

  private CompletableFuture<Void> scrapeAll() {
    return CompletableFuture.allOf(
        nodes.stream()
            .map(watched ->
                Metrics.scrape(http, watched.node)
                    .thenAcceptAsync(page -> page.ifPresent(watched::add), http.loop()))
            .toArray(CompletableFuture[]::new));
  }

  @Override
  public void close() {
    http.close();
  }

  /** One node's pages, which can arrive out of order. */
  static final class Watched {
    private static final String STARTED = "process_start_time_seconds";

    /** The highest value of each counter in the process that runs now. */
    private final Map<String, Double> reached = new HashMap<>();

    private final ClusterFile.Node node;
    private double started;
    private double cpuNanos;
    private double woken;
    private double heapBytes;
    private double descriptors;
    private double logEntries;

    Watched(ClusterFile.Node node) {
      this.node = node;
    }

    void add(Metrics now) {
      if (now.sum(STARTED) != started) {
        started = now.sum(STARTED);
        reached.replaceAll((_, _) -> 0.0);
      }
      cpuNanos += increase(now, "process_cpu_time_ns_total");
      woken += increase(now, "flotilla_objects_woken_total");
      double heap =
          now.byLabel("jvm_memory_used_bytes", "area")
              .filter(pool -> pool.getKey().equals("heap"))
              .mapToDouble(Map.Entry::getValue)
              .sum();
      heapBytes = Math.max(heapBytes, heap);
      descriptors = Math.max(descriptors, now.sum("process_files_open_files"));
      logEntries = Math.max(logEntries, now.sum("flotilla_raft_log_entries"));
    }

    private double increase(Metrics now, String counter) {
      double value = now.sum(counter);
      double before = reached.getOrDefault(counter, value);
      reached.put(counter, Math.max(before, value));
      return Math.max(0, value - before);
    }

    Cost cost() {
      return new Cost(
          node.name(),
          cpuNanos / 1e9,
          (long) woken,
          (long) heapBytes,
          (long) descriptors,
          (long) logEntries);
    }
  }
}
