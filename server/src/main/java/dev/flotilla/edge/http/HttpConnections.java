package dev.flotilla.edge.http;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.limits.guard.MemoryGuard;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import io.micrometer.core.instrument.Counter;
import io.netty.channel.ChannelFutureListener;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A server's connections. When they or the budget run out, those that have kept the server waiting
 * for longest make way, so a client that sits on either cannot shut the others out.
 */
final class HttpConnections {
  private static final Duration SWEEP = Duration.ofSeconds(1);

  /** A client that has kept the server waiting for less than this is never dismissed. */
  private static final long STALLED_NANOS = Duration.ofSeconds(2).toNanos();

  /** Room is made for this share of the connections at a time, which pays for sorting them. */
  private static final int BATCH_DIVISOR = 16;

  private static final long BATCH_PAUSE_NANOS = Duration.ofMillis(100).toNanos();

  private final NodeContext context;
  private final Budget budget;
  private final ConnectionLimit connectionLimit;

  /** Each with what removes it as it closes. */
  private final Map<HttpConnection, ChannelFutureListener> connections = new LinkedHashMap<>();

  private final Counter dismissed;
  private long nextBatchNanos;

  HttpConnections(NodeContext context, Budget budget, ConnectionLimit connectionLimit) {
    this.context = context;
    this.budget = budget;
    this.connectionLimit = connectionLimit;
    this.dismissed = context.metrics().counter("flotilla.edge.dismissed");
    this.nextBatchNanos = context.loop().nanoTime();
    // It may be made on another thread.
    context.loop().execute(() -> context.loop().repeat(SWEEP, SWEEP, this::sweep));
    context.memoryGuard().addHoldings(context.loop(), this::listDismissals);
  }

  /** Whether one more connection can be served, if need be in place of a stalled one. */
  boolean makeRoom() {
    long now = context.loop().nanoTime();
    if (connectionLimit.room() <= 0 && now - nextBatchNanos >= 0) {
      nextBatchNanos = now + BATCH_PAUSE_NANOS;
      Failure reason = Code.OVERLOADED.because("this edge has too many connections");
      int wanted =
          Math.max(
              0, Math.ceilDiv(connectionLimit.capacity(), BATCH_DIVISOR) - connectionLimit.room());
      stalled(_ -> true).stream().limit(wanted).forEach(it -> dismiss(it, reason));
    }
    return connectionLimit.room() > 0;
  }

  /** Whether there is not even a place in which to tell one more that it is refused. */
  boolean isOverflowing() {
    return -connectionLimit.room() >= connectionLimit.capacity() / HttpServer.REFUSAL_DIVISOR;
  }

  void add(HttpConnection connection) {
    ChannelFutureListener onClosed = _ -> remove(connection);
    connections.put(connection, onClosed);
    connectionLimit.add(1);
    connection.channel().closeFuture().addListener(onClosed);
  }

  void remove(HttpConnection connection) {
    ChannelFutureListener onClosed = requireNonNull(connections.remove(connection));
    connectionLimit.add(-1);
    connection.channel().closeFuture().removeListener(onClosed);
  }

  Set<HttpConnection> all() {
    return Collections.unmodifiableSet(connections.keySet());
  }

  private void sweep() {
    long now = context.loop().nanoTime();
    connections.keySet().stream()
        .filter(it -> it.patience().isOverdue(now))
        .toList()
        .forEach(HttpConnection::timeOut);
    if (budget.isContended()) {
      Failure reason =
          Code.OVERLOADED.because("this edge needs the memory that this slow client holds");
      for (Occupant occupant : stalled(Occupant::holdsMemory)) {
        if (budget.isContended()) {
          dismiss(occupant, reason);
        }
      }
    }
  }

  private List<Runnable> listDismissals() {
    return connections.keySet().stream()
        .filter(it -> it.occupant().isBarred())
        .<Runnable>map(it -> () -> dismissIfBarred(it))
        .toList();
  }

  /** It may have ended since it was listed, or gone to another loop. */
  private void dismissIfBarred(HttpConnection connection) {
    if (connections.containsKey(connection) && connection.occupant().isBarred()) {
      dismiss(connection.occupant(), MemoryGuard.REFUSAL);
    }
  }

  /** Longest first. */
  private List<Occupant> stalled(Predicate<Occupant> wanted) {
    long now = context.loop().nanoTime();
    return connections.keySet().stream()
        .map(HttpConnection::occupant)
        .filter(it -> it.stalledNanos(now) >= STALLED_NANOS && wanted.test(it))
        .sorted(comparingLong(it -> -it.stalledNanos(now)))
        .toList();
  }

  private void dismiss(Occupant occupant, Failure reason) {
    dismissed.increment();
    occupant.dismiss(reason);
  }
}
