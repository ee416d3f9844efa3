package dev.flotilla.host.read;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.pages.Page;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.order.Moment;
import dev.flotilla.wire.read.HeadStart;
import dev.flotilla.wire.read.Heard;
import dev.flotilla.wire.read.Inquiry;
import dev.flotilla.wire.read.Notice;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A host's copies. One is made by its first read, head start or notice, and dropped when idle. It
 * belongs to the loop.
 */
final class ReadCopies {
  private static final int MAX_COPIES = 256;

  /** Outposts leave the other places to hot databases, and one account's leave some to others. */
  private static final int MAX_OUTPOSTS = 192;

  private static final int MAX_OUTPOSTS_OF_ACCOUNT = 128;

  /** A database that is barely hot has this many crowds' worth of reads a second. */
  private static final int CROWDS_PER_SECOND = 100;

  private static final Duration REPORT_PERIOD = Duration.ofMillis(100);

  /** This time outlasts the reads that were confirmed last, so that they are billed. */
  private static final long MAX_IDLE_NANOS = Duration.ofSeconds(6).toNanos();

  private final Copy.Node node;
  private final Loop loop;
  private final Map<Route, Copy> copies = new LinkedHashMap<>();
  private volatile long heldBytes;
  private volatile long outposts;

  /** The copies get equal shares of {@code memoryBytes}. */
  ReadCopies(
      NodeContext context,
      ShardClient shards,
      ReadHost host,
      LongSupplier contentIds,
      long memoryBytes,
      QuickReadIndex quickReadIndex,
      int hotPerSecond) {
    MeterRegistry metrics = context.metrics();
    this.loop = context.loop();
    this.node =
        new Copy.Node(
            context,
            shards,
            host,
            contentIds,
            () -> Math.clamp(memoryBytes / Page.BYTES / Math.max(1, copies.size()), 1, 1 << 30),
            metrics.counter("flotilla.reads.questions"),
            quickReadIndex,
            Math.max(2, hotPerSecond / CROWDS_PER_SECOND));
    metrics.gauge("flotilla.reads.copies", copies, Map::size);
    metrics.gauge("flotilla.reads.outposts", this, it -> it.outposts);
    metrics.gauge("flotilla.reads.copies.bytes", this, it -> it.heldBytes);
  }

  /** For a read that knows of {@code era}. Null if there is no room for another copy. */
  @Nullable Copy open(Route route, int era) {
    Copy copy = copies.get(route);
    if (copy == null && copies.size() < MAX_COPIES) {
      copy = add(new ReadCopy(node, route));
    }
    if (copy != null) {
      copy.era = Math.max(copy.era, era);
    }
    return copy;
  }

  /** A copy that exists ignores it, since its confirmed reads must not meet an older version. */
  void begin(HeadStart start) {
    Route route = start.getUpdate().getDatabase().getRoute();
    if (!copies.containsKey(route) && copies.size() < MAX_COPIES) {
      add(new ReadCopy(node, route)).begin(start);
    }
  }

  /** See {@link ReadCalls#NOTIFY}. */
  Moment take(Notice notice) {
    Route route = notice.getUpdate().getDatabase().getRoute();
    OutpostCopy copy = partIn(route, notice.getOutpost());
    if (copy != null) {
      return copy.take(notice);
    }
    withdraw(route);
    return copies.get(route) instanceof OutpostCopy
            || hasRoomForOutpost(notice.getUpdate().getDatabase().getAccount())
        ? add(new OutpostCopy(node, route, notice.getOutpost())).take(notice)
        : Moment.getDefaultInstance();
  }

  void withdraw(Route route) {
    if (copies.get(route) instanceof OutpostCopy copy) {
      copy.withdraw();
    }
  }

  Heard answer(Inquiry inquiry) {
    OutpostCopy copy = partIn(inquiry.getRoute(), inquiry.getOutpost());
    Heard heard = copy == null ? null : copy.heard();
    if (heard == null) {
      throw Code.UNAVAILABLE.because("this host has no lease");
    }
    return heard;
  }

  private @Nullable OutpostCopy partIn(Route route, long outpost) {
    return copies.get(route) instanceof OutpostCopy copy
            && copy.outpost == outpost
            && !copy.isWithdrawn()
        ? copy
        : null;
  }

  private boolean hasRoomForOutpost(long account) {
    List<Copy> parts = copies.values().stream().filter(OutpostCopy.class::isInstance).toList();
    return copies.size() < MAX_COPIES
        && parts.size() < MAX_OUTPOSTS
        && parts.stream().filter(it -> it.update().getDatabase().getAccount() == account).count()
            < MAX_OUTPOSTS_OF_ACCOUNT;
  }

  private <C extends Copy> C add(C copy) {
    if (copies.isEmpty()) {
      loop.schedule(REPORT_PERIOD, this::tick);
    }
    Copy replaced = copies.put(copy.route, copy);
    if (replaced != null) {
      var _ = replaced.report();
    }
    return copy;
  }

  /** The future never fails. */
  CompletableFuture<Void> report() {
    return Futures.all(copies.values().stream().map(Copy::report).toList());
  }

  private void tick() {
    var _ = report();
    copies.values().removeIf(copy -> copy.idleNanos() > MAX_IDLE_NANOS);
    outposts =
        copies.values().stream()
            .filter(it -> it instanceof OutpostCopy copy && copy.heard() != null)
            .count();
    heldBytes = copies.values().stream().mapToLong(Copy::heldPages).sum() * Page.BYTES;
    if (!copies.isEmpty()) {
      loop.schedule(REPORT_PERIOD, this::tick);
    }
  }
}
