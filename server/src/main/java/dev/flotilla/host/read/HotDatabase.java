package dev.flotilla.host.read;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.limits.HeapPool;
import dev.flotilla.limits.Tenant;
import dev.flotilla.object.port.DatabaseView;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.read.CopyUpdate;
import dev.flotilla.wire.read.ReadIndexRequest;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A leader's notes on one database that is hot, or may be. */
final class HotDatabase {
  /** The notes outlast a pause in the load, and a stray copy's next request. */
  private static final int COOL_WINDOWS = 15;

  /**
   * All the copies together ask no more often than this. They would otherwise use up whatever time
   * the leader has left, and its writes and its other databases would wait.
   */
  private static final int MICROS_PER_REQUEST = 200;

  /** Reads that had queued up come all at once, and would seem a huge rate in a shorter window. */
  private static final long LEAST_WINDOW_NANOS = Duration.ofMillis(15).toNanos();

  final Heat heat = new Heat();
  final Planner planner;

  private final Loop loop;
  private final HeapPool heap;
  private final ShardLeader leader;
  private final Runnable onCooled;
  private long windowStartNanos;
  private Loop.Timer windowEnd;

  /** Null until a copy has asked, so that a database which is only written keeps none. */
  private @Nullable CopyUpdates updates;

  /** Set once it has moved, and its record has left this shard. */
  @Nullable Route movedTo;

  private int coolWindows;

  /**
   * {@code onChosen} hears of each new host for a copy, and {@code onCooled} that the notes can go.
   */
  HotDatabase(
      NodeContext context,
      ShardLeader leader,
      String id,
      double hotPerSecond,
      Consumer<String> onChosen,
      Runnable onCooled) {
    this.loop = context.loop();
    this.heap = context.heap();
    this.leader = leader;
    this.onCooled = onCooled;
    this.windowStartNanos = loop.nanoTime();
    this.windowEnd = loop.schedule(Heat.WINDOW, this::endWindow);
    this.planner = new Planner(context, id, heat, hotPerSecond, onChosen);
  }

  void onCommit(CommitEntry commit) {
    if (updates != null) {
      updates.onCommit(commit);
    }
  }

  /** A surge can be more than the leader can serve, so each moment without a plan is a backlog. */
  void onReads(String edge, int reads) {
    heat.byEdge.add(edge, reads);
    if (heat.isSurging() && loop.nanoTime() - windowStartNanos >= LEAST_WINDOW_NANOS) {
      windowEnd.cancel();
      coolWindows = 0;
      endWindow();
    }
  }

  /** The edges keep their plans when the term ends, so that the next leader is not flooded. */
  private void endWindow() {
    if (leader.hasEnded()) {
      closeUpdates();
      return;
    }
    long now = loop.nanoTime();
    heat.endWindow((now - windowStartNanos) / 1e9);
    windowStartNanos = now;
    planner.plan();
    coolWindows = planner.isHot() ? 0 : coolWindows + 1;
    if (coolWindows < COOL_WINDOWS) {
      windowEnd = loop.schedule(Heat.WINDOW, this::endWindow);
    } else {
      closeUpdates();
      onCooled.run();
    }
  }

  private void closeUpdates() {
    if (updates != null) {
      updates.close();
    }
  }

  CopyUpdate newsFor(ReadIndexRequest request, DatabaseView view, long lineage) {
    coolWindows = 0;
    if (updates == null) {
      updates =
          new CopyUpdates(
              lineage,
              heap,
              new Tenant(view.record().getAccount(), view.record().getRoute().getId()));
    }
    return updates
        .since(request.getLineage(), request.getVersion(), view)
        .setPauseMicros(MICROS_PER_REQUEST * planner.copies())
        .build();
  }
}
