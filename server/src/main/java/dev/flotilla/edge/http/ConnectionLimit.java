package dev.flotilla.edge.http;

import dev.flotilla.runtime.Descriptors;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.atomic.AtomicInteger;

/** The connections of all of an edge's servers, and how many there may be. Thread-safe. */
public final class ConnectionLimit {
  public static final int MAX_CONNECTIONS = 20_000;

  /** The most heap that a connection and its request keep, for which no pool is charged. */
  public static final long CONNECTION_BYTES = 10 << 10;

  private static final int MAX_ENDLESS = 40_000;

  private final int capacity = Math.min(MAX_CONNECTIONS, Descriptors.percent(40));

  /** With those whose response is endless. Where descriptors are few, both kinds share them. */
  private final int totalCapacity = Descriptors.percent(70);

  private final AtomicInteger connections = new AtomicInteger();
  private final AtomicInteger endless = new AtomicInteger();

  public ConnectionLimit(MeterRegistry metrics) {
    metrics.gauge("flotilla.edge.connections", connections);
  }

  /** How many responses may be {@linkplain Response#endless endless} at once. */
  public static int endlessCapacity() {
    return Math.min(MAX_ENDLESS, Descriptors.percent(60));
  }

  int capacity() {
    return capacity;
  }

  /** Negative when there are too many. */
  int room() {
    return Math.min(capacity + endless.get(), totalCapacity) - connections.get();
  }

  void addEndless(int change) {
    endless.addAndGet(change);
  }

  void add(int change) {
    connections.addAndGet(change);
  }
}
