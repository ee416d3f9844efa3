package dev.flotilla.edge.http;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Descriptors;
import dev.flotilla.runtime.Loop;
import io.micrometer.core.instrument.Counter;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Accepts connections, and holds what they share. Use it on the loop only. */
public final class HttpServer {
  /** Past its capacity, the server takes this share more connections, only to refuse them. */
  static final int REFUSAL_DIVISOR = 4;

  private static final int MAX_CONNECTIONS = 20_000;

  /**
   * In a stop, the time for busy clients to be told to go, and the most that a request is given.
   */
  private static final Duration NOTICE = Duration.ofSeconds(1);

  private static final Duration LAST_REQUEST = Duration.ofSeconds(5);
  private static final Duration STOP_POLL = Duration.ofMillis(50);

  private final NodeContext context;
  private final Service service;
  private final RequestLog log;

  private final Crowd crowd;
  private final Map<Integer, Counter> responses = new HashMap<>();
  private boolean stopping;

  public HttpServer(NodeContext context, Service service) {
    this.context = context;
    this.service = service;
    this.log = new RequestLog(context);

    this.crowd =
        new Crowd(context, service.budget(), Math.min(MAX_CONNECTIONS, Descriptors.percent(40)));
    context.metrics().gauge("flotilla.edge.held.bytes", service.budget(), Budget::heldBytes);
  }

  /** Speaks HTTP on a channel that runs on the loop. */
  public void serve(Channel channel) {
    boolean admitted = crowd.makeRoom();
    if (crowd.isOverflowing()) {
      channel.close();
      return;
    }
    Connection connection = new Connection(this, channel, admitted);
    crowd.add(connection);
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
    if (crowd.connections().stream().anyMatch(Connection::isBusy)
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
}
