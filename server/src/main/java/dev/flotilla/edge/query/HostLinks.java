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
  private long dueNanos;
  private volatile long sampledNanos;

  /** Each edge begins at another host. */
  private int turn;

  HostLinks(NodeContext context) {
    this.context = context;
    this.dueNanos = context.loop().nanoTime();
    this.sampledNanos = dueNanos;
    this.turn = context.topology().with(Role.EDGE).indexOf(context.self());
  }

  void onQueryTo(String host, long nowNanos) {
    if (nowNanos - dueNanos < 0 || context.topology().sharesSite(context.name(), host)) {
      return;
    }
    dueNanos = nowNanos + PAUSE_NANOS;
    List<Node> hosts = context.topology().with(Role.HOST);
    if (!hosts.isEmpty() && hosts.size() <= maxHosts) {
      turn = (turn + 1) % hosts.size();
      context.network().connect(hosts.get(turn).name(), ShardCalls.QUERY.lane());
    }
  }

  /** The same, on any other loop. The node's hears of only a few such queries. */
  void onQueryBeside(String host, long nowNanos) {
    if (nowNanos - sampledNanos >= PAUSE_NANOS) {
      sampledNanos = nowNanos;
      context.loop().execute(() -> onQueryTo(host, nowNanos));
    }
  }
}
