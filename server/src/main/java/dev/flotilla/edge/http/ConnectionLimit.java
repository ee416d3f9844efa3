package dev.flotilla.edge.http;

import dev.flotilla.runtime.Descriptors;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.AtomicInteger;

/** The connections of all of an edge's servers, and how many there may be. Thread-safe. */
public final class ConnectionLimit {
  private static final int MAX_CONNECTIONS = 20_000;

  private final int capacity = Math.min(MAX_CONNECTIONS, Descriptors.percent(40));
  private final AtomicInteger connections = new AtomicInteger();

  public ConnectionLimit(MeterRegistry metrics) {
    metrics.gauge("flotilla.edge.connections", connections);
  }

  int capacity() {
    return capacity;
  }

  /** Negative when there are too many. */
  int room() {
    return capacity - connections.get();
  }

  void add(int change) {
    connections.addAndGet(change);
  }
}
