package dev.flotilla.edge.http;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Loop;
import io.micrometer.core.instrument.Counter;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Accepts connections, and holds what they share. Use it on the loop only. */
public final class HttpServer {
  /** Past this, a connection's first request is refused. Past twice this, it is not even read. */
  private static final int MAX_CONNECTIONS = 20_000;

  private static final Duration SWEEP = Duration.ofSeconds(5);

  /**
   * In a stop, the time for busy clients to be told to go, and the most that a request is given.
   */
  private static final Duration NOTICE = Duration.ofSeconds(1);

  private static final Duration LAST_REQUEST = Duration.ofSeconds(5);
  private static final Duration STOP_POLL = Duration.ofMillis(50);

  private final NodeContext context;
  private final Service service;
  private final RequestLog log;

  private final Set<Connection> connections = new LinkedHashSet<>();
  private final Map<Integer, Counter> responses = new HashMap<>();
  private boolean stopping;

  public HttpServer(NodeContext context, Service service) {
    this.context = context;
    this.service = service;
    this.log = new RequestLog(context);

    context.metrics().gauge("flotilla.edge.connections", connections, Set::size);
    context.metrics().gauge("flotilla.edge.held.bytes", service.budget(), Budget::heldBytes);
    context.loop().repeat(SWEEP, SWEEP, this::closeOverdue);
  }

  /** Speaks HTTP on a channel that runs on the loop. */
  public void serve(Channel channel) {
    if (connections.size() >= 2 * MAX_CONNECTIONS) {
      channel.close();
      return;
    }
    Connection connection = new Connection(this, channel, connections.size() < MAX_CONNECTIONS);
    connections.add(connection);
    channel.closeFuture().addListener(_ -> connections.remove(connection));
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(new HttpDecoderConfig().setMaxChunkSize(Budget.SMALL_BYTES)),
            connection);
  }

  /**
   * Prepares for a clean stop, once no more connections are accepted. Each later answer closes its
   * connection and says so, which an idle close cannot: that races with the client's next request.
   */
  public CompletableFuture<Void> finish() {
    stopping = true;
    CompletableFuture<Void> finished = new CompletableFuture<>();
    long deadlineNanos = loop().nanoTime() + LAST_REQUEST.toNanos();
    loop().schedule(NOTICE, () -> awaitIdle(finished, deadlineNanos));
    return finished;
  }

  private void awaitIdle(CompletableFuture<Void> finished, long deadlineNanos) {
    if (connections.stream().anyMatch(Connection::isBusy)
        && loop().nanoTime() - deadlineNanos < 0) {
      loop().schedule(STOP_POLL, () -> awaitIdle(finished, deadlineNanos));
    } else {
      finished.complete(null);
    }
  }

  boolean isStopping() {
    return stopping;
  }

  Loop loop() {
    return context.loop();
  }

  Service service() {
    return service;
  }

  RequestLog log() {
    return log;
  }

  void countResponse(int status) {
    responses
        .computeIfAbsent(
            status,
            _ ->
                context
                    .metrics()
                    .counter("flotilla.edge.responses", "status", Integer.toString(status)))
        .increment();
  }

  private void closeOverdue() {
    long now = context.loop().nanoTime();
    List.copyOf(connections).forEach(connection -> connection.closeIfOverdue(now));
  }
}
