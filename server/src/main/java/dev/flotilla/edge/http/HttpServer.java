package dev.flotilla.edge.http;

import static java.util.Objects.requireNonNull;

import dev.flotilla.edge.http.parse.Head;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.limits.RefusalQueue;
import dev.flotilla.limits.guard.MemoryGuard;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.netty.LoopBalance;
import dev.flotilla.runtime.netty.NettyLoop;
import dev.flotilla.runtime.netty.Transit;
import io.micrometer.core.instrument.Counter;
import io.netty.channel.Channel;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the connections of one loop, and holds what they share. Use it on that loop only. */
public final class HttpServer {
  /** Each is up to 64 KiB. With Netty's sixteen, a few uploads would make every turn long. */
  static final int READS_PER_TURN = 2;

  /** Past its capacity, the server takes this share more connections, only to refuse them. */
  static final int REFUSAL_DIVISOR = 4;

  /** In a stop, the time for connections that were in the listener's queue to arrive. */
  private static final Duration ARRIVALS = Duration.ofSeconds(1);

  /** Then the most for clients to use or drop their connections. */
  private static final Duration NOTICE = Duration.ofSeconds(4);

  /** A request is answered within this long of the end of its time. */
  private static final Duration LAST_ANSWER = Duration.ofSeconds(5);

  private static final Duration STOP_POLL = Duration.ofMillis(50);

  private final NodeContext context;
  private final Service service;
  private final RequestLog log;

  private final Pulse pulse;
  private final HttpConnections connections;
  private final ConnectionLimit connectionLimit;
  private final IntObjectMap<Counter> responses = new IntObjectHashMap<>();
  private final Counter moves;

  // What the connections take turns to use, so that it stays in the processor's cache.
  private final ResponseOutbox outbox;
  private final RefusalQueue refusals;
  private final Head parser = new Head();
  private final Buffer input = new Buffer();
  private final Buffer body = new Buffer();
  private final Buffer responseHead = new Buffer();

  private Map<NettyLoop, HttpServer> siblings = Map.of();
  private @Nullable LoopBalance<NettyLoop> balance;
  private boolean stopping;

  public HttpServer(NodeContext context, Service service, ConnectionLimit connectionLimit) {
    this.context = context;
    this.outbox = new ResponseOutbox(context.loop());
    this.refusals = new RefusalQueue(context.loop());
    this.service = service;
    this.pulse = new Pulse(context.loop());
    this.log = new RequestLog(context);
    this.moves = context.metrics().counter("flotilla.edge.connections.moved");
    this.connectionLimit = connectionLimit;
    this.connections = new HttpConnections(context, service.budget(), connectionLimit);
  }

  /** Lets an edge's servers pass connections to one another. Call it before they serve any. */
  public static void balance(Map<NettyLoop, HttpServer> servers) {
    List<NettyLoop> loops = List.copyOf(servers.keySet());
    servers.forEach((loop, server) -> {
      server.siblings = servers;
      server.balance = new LoopBalance<>(loop, loops, NettyLoop::idleNanos, loop.nanoTime());
    });
  }

  /** Speaks HTTP on a channel that runs on the loop. */
  public void serve(Channel channel) {
    boolean admitted = connections.makeRoom();
    if (connections.isOverflowing()) {
      channel.close();
      return;
    }
    add(new HttpConnection(this, channel, admitted, new Patience(loop())));
  }

  private void add(HttpConnection connection) {
    Channel channel = connection.channel();
    pulse.start();
    connections.add(connection);
    channel
        .config()
        .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
        .maxMessagesPerRead(READS_PER_TURN);
    channel.pipeline().addLast(connection);
  }

  /**
   * The connection has been answered and holds nothing, so another loop could take it.
   *
   * @param leave runs if one is to. Its result is given the connection's new object on that loop.
   */
  void offerToMove(
      HttpConnection connection, long nowNanos, Supplier<Consumer<HttpConnection>> leave) {
    NettyLoop target =
        balance == null || stopping ? null : balance.onAnswered(connection.member, nowNanos);
    if (target == null) {
      return;
    }
    HttpServer next = requireNonNull(siblings.get(target));
    Channel channel = connection.channel();
    connections.remove(connection);
    Consumer<HttpConnection> onArrived = leave.get();
    moves.increment();
    Transit.move(
        channel,
        target,
        () -> {
          HttpConnection moved =
              new HttpConnection(next, channel, /* admitted= */ true, connection.patience());
          next.add(moved);
          onArrived.accept(moved);
        });
  }

  /**
   * Prepares for a clean stop, once no more connections are accepted. Each later answer closes its
   * connection and says so, which an idle close cannot: that races with the client's next request.
   */
  public CompletableFuture<Void> finish() {
    stopping = true;
    Duration request = Duration.ofMillis(context.limits().requestMillis());
    return Futures.delay(loop(), ARRIVALS)
        .thenCompose(_ -> untilNone(_ -> true, NOTICE, StopPhase.NOTICE))
        .thenCompose(_ -> untilNone(Occupant::isBusy, request, StopPhase.LAST_CALL))
        .thenCompose(_ -> untilNone(Occupant::isBusy, request.plus(LAST_ANSWER), StopPhase.CUT_OFF))
        .thenRun(() -> {});
  }

  private CompletableFuture<Boolean> untilNone(
      Predicate<Occupant> kind, Duration patience, StopPhase phase) {
    return Futures.poll(
        loop(),
        STOP_POLL,
        patience,
        () -> {
          List<Occupant> occupants =
              connections.all().stream().map(HttpConnection::occupant).toList();
          occupants.forEach(it -> it.onStopping(phase));
          return occupants.stream().noneMatch(kind);
        });
  }

  ConnectionLimit connectionLimit() {
    return connectionLimit;
  }

  boolean isStopping() {
    return stopping;
  }

  MemoryGuard memoryGuard() {
    return context.memoryGuard();
  }

  Loop loop() {
    return context.loop();
  }

  Pulse pulse() {
    return pulse;
  }

  Service service() {
    return service;
  }

  RequestLog log() {
    return log;
  }

  RefusalQueue refusals() {
    return refusals;
  }

  ResponseOutbox outbox() {
    return outbox;
  }

  Head parser() {
    return parser;
  }

  Buffer input() {
    return input;
  }

  Buffer body() {
    return body;
  }

  Buffer responseHead() {
    return responseHead;
  }

  void countResponse(int status) {
    Counter counter = responses.get(status);
    if (counter == null) {
      counter =
          context.metrics().counter("flotilla.edge.responses", "status", Integer.toString(status));
      responses.put(status, counter);
    }
    counter.increment();
  }
}
