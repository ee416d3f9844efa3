package dev.flotilla.edge.query;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Descriptors;
import java.time.Duration;
import java.util.List;

/**
 * Connects an edge whose queries leave its site to every host, one after another. Otherwise its
 * first query to each would wait three round trips for a handshake, and a database that turns hot
 * would bring its hosts a handshake from every edge at once. See journal/thousand-nodes.md.
 */
final class HostLinks {
  private static final long PAUSE_NANOS = Duration.ofMillis(50).toNanos();

  private final NodeContext context;
  private final int maxHosts = Descriptors.percent(10);
  private volatile long dueNanos;

  /** Each edge begins at another host. */
  private int turn;

  HostLinks(NodeContext context) {
    this.context = context;
    this.dueNanos = context.loop().nanoTime();
    this.turn = context.topology().with(Role.EDGE).indexOf(context.self());
  }

  /** For any loop. */
  void onQueryTo(String host, long nowNanos) {
    if (nowNanos - dueNanos >= 0) {
      dueNanos = nowNanos + PAUSE_NANOS;
      context.loop().execute(() -> connectNext(host));
    }
  }

  private void connectNext(String queried) {
    List<Node> hosts = context.topology().with(Role.HOST);
    if (!context.topology().sharesSite(context.name(), queried)
        && !hosts.isEmpty()
        && hosts.size() <= maxHosts) {
      turn = (turn + 1) % hosts.size();
      context.network().connect(hosts.get(turn).name(), ShardCalls.QUERY.lane());
    }
  }
}
