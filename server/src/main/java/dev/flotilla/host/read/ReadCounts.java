package dev.flotilla.host.read;

import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Database;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells leaders where the lone reads of one loop have come from, so that they can choose their
 * databases' homes and copies. No read waits for that. It belongs to that loop.
 */
final class ReadCounts {
  /** This delay is short beside the time in which a leader notices a surge. */
  private static final Duration DELAY = Duration.ofMillis(4);

  private record Arrival(Database database, String edge, boolean isBacklogged) {}

  private final Loop loop;
  private final Loop nodeLoop;
  private final ReadHost host;
  private List<Arrival> arrivals = new ArrayList<>();

  ReadCounts(Loop loop, Loop nodeLoop, ReadHost host) {
    this.loop = loop;
    this.nodeLoop = nodeLoop;
    this.host = host;
  }

  void add(QueryCall read, Database database) {
    if (loop.equals(nodeLoop)) {
      host.countRead(database, read.edgeNode, read.isBacklogged);
      return;
    }
    if (arrivals.isEmpty()) {
      loop.schedule(DELAY, this::send);
    }
    arrivals.add(new Arrival(database, read.edgeNode, read.isBacklogged));
  }

  private void send() {
    List<Arrival> sent = arrivals;
    arrivals = new ArrayList<>(sent.size());
    nodeLoop.execute(
        () -> sent.forEach(it -> host.countRead(it.database, it.edge, it.isBacklogged)));
  }
}
