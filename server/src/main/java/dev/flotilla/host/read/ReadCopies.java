package dev.flotilla.host.read;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.pages.Page;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.catalog.Route;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * A host's copies. One is made by its first read, and dropped when idle. It belongs to the loop.
 */
final class ReadCopies {
  private static final int MAX_COPIES = 256;
  private static final Duration REPORT_PERIOD = Duration.ofMillis(100);

  /** It outlasts the reads that were confirmed last, so that they are billed. */
  private static final long MAX_IDLE_NANOS = Duration.ofSeconds(6).toNanos();

  private final ReadCopy.Node node;
  private final Loop loop;
  private final Map<Route, ReadCopy> copies = new LinkedHashMap<>();
  private volatile long heldBytes;

  /** The copies get equal shares of {@code memoryBytes}. */
  ReadCopies(
      NodeContext context,
      ShardClient shards,
      ReadHost host,
      LongSupplier contentIds,
      long memoryBytes) {
    MeterRegistry metrics = context.metrics();
    this.loop = context.loop();
    this.node =
        new ReadCopy.Node(
            context,
            shards,
            host,
            contentIds,
            () -> Math.clamp(memoryBytes / Page.BYTES / Math.max(1, copies.size()), 1, 1 << 30),
            metrics.counter("flotilla.reads.questions"));
    metrics.gauge("flotilla.reads.copies", copies, Map::size);
    metrics.gauge("flotilla.reads.copies.bytes", this, it -> it.heldBytes);
  }

  /** See {@link ReadCopy#confirm}. */
  void confirm(Route route, List<QueryCall> reads, int era, Consumer<ReadSource> next) {
    ReadCopy copy = copies.get(route);
    if (copy == null && copies.size() >= MAX_COPIES) {
      next.accept(ReadSource.NONE);
      return;
    }
    if (copy == null) {
      if (copies.isEmpty()) {
        loop.schedule(REPORT_PERIOD, this::tick);
      }
      copy = new ReadCopy(node, route);
      copies.put(route, copy);
    }
    copy.confirm(reads, era, next);
  }

  /** It never fails. */
  CompletableFuture<Void> report() {
    return Futures.all(copies.values().stream().map(ReadCopy::report).toList());
  }

  private void tick() {
    var _ = report();
    copies.values().removeIf(copy -> copy.idleNanos() > MAX_IDLE_NANOS);
    heldBytes = copies.values().stream().mapToLong(ReadCopy::heldPages).sum() * Page.BYTES;
    if (!copies.isEmpty()) {
      loop.schedule(REPORT_PERIOD, this::tick);
    }
  }
}
