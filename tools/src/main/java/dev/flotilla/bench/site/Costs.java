package dev.flotilla.bench.site;

import dev.flotilla.bench.measure.Monitor;
import dev.flotilla.bench.measure.StoreMeter;
import dev.flotilla.bench.measure.ThisProcess;
import dev.flotilla.client.ClusterFile;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Adds to a timeline what some nodes, this process and the central store have spent. */
final class Costs {
  private static final Duration PERIOD = Duration.ofSeconds(5);

  private final List<ClusterFile.Node> nodes;
  private final @Nullable StoreMeter store;
  private final Timeline timeline;
  private final Map<String, Long> last = new HashMap<>();

  Costs(List<ClusterFile.Node> nodes, @Nullable StoreMeter store, Timeline timeline) {
    this.nodes = nodes;
    this.store = store;
    this.timeline = timeline;
  }

  /** Reads until it is interrupted. A period's costs go to the second in the middle of it. */
  void run() throws InterruptedException {
    long dueNanos = System.nanoTime();
    try (Monitor monitor = new Monitor(nodes, Duration.ofDays(1))) {
      while (true) {
        long middleNanos = dueNanos - PERIOD.toNanos() / 2;
        read(monitor)
            .forEach((name, total) -> {
              Long before = last.put(name, total);
              if (before != null && total >= before) {
                timeline.count(middleNanos, name, total - before);
              }
            });
        dueNanos = Math.max(dueNanos + PERIOD.toNanos(), System.nanoTime());
        Thread.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
      }
    }
  }

  private Map<String, Long> read(Monitor monitor) {
    Map<String, Long> totals = new HashMap<>();
    for (Monitor.Cost cost : monitor.finish()) {
      totals.merge(Slice.NODE_CPU_MICROS, (long) (cost.cpuSeconds() * 1e6), Long::sum);
      totals.merge(Slice.WOKEN, cost.woken(), Long::sum);
    }
    totals.put(Slice.GENERATOR_CPU_MICROS, ThisProcess.cpu().toNanos() / 1_000);
    try {
      if (store != null) {
        StoreMeter.Reading reading = store.read();
        totals.put(Slice.STORE_OPERATIONS, reading.operations());
        totals.put(Slice.STORE_ROWS, reading.rows());
      }
    } catch (SQLException unreachable) {
      timeline.count(System.nanoTime(), Slice.ERROR + "store meter: no reading", 1);
    }
    return totals;
  }
}
