package dev.flotilla.object.client;

import dev.flotilla.protocol.NodeClock;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Loop;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;

/** The {@link EdgeTiming} of each edge that has sent a host queries. It belongs to the loop. */
public final class EdgeTimings {
  /** Each start of an edge counts as another. */
  private static final int MAX_EDGES = 8_192;

  private final NodeClock ownClock;
  private final LongObjectMap<EdgeTiming> byEdge = new LongObjectHashMap<>();

  public EdgeTimings(Loop loop) {
    this.ownClock = new NodeClock(loop);
  }

  /** For a call that has reached its object, after whatever waits it had on its way. */
  public ClientDoubt doubtAbout(QueryCall call, long nowNanos) {
    EdgeTiming edge = byEdge.get(call.edge);
    if (edge == null) {
      if (byEdge.size() >= MAX_EDGES) {
        byEdge.clear();
      }
      // Until it has answered a question, its clock is taken to agree with this node's.
      edge = new EdgeTiming(ownClock.nanosOf(0));
      byEdge.put(call.edge, edge);
    }
    long wantedNanos = call.sentAt == 0 ? nowNanos : edge.dueNanos(call.sentAt, nowNanos);
    return new ClientDoubt(edge, wantedNanos, call.isClientInDoubt);
  }
}
