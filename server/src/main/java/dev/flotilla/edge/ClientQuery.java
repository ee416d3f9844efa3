package dev.flotilla.edge;

import static java.util.Objects.requireNonNull;

import dev.flotilla.edge.http.HangUpCheck;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.QueryListener;
import dev.flotilla.edge.query.RoutedQuery;
import dev.flotilla.limits.QueryScheduler;
import dev.flotilla.limits.Tenant;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Bridge;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Pool;
import dev.flotilla.wire.catalog.Route;
import org.jspecify.annotations.Nullable;

/**
 * Runs one pipeline after another for a {@link ClientLoop}, and belongs to its thread. If that is
 * not the node's loop, it answers a short read itself where it can, and sends the rest across.
 */
public final class ClientQuery {
  private final ClientLoop clientLoop;
  private final QueryListener client;
  private final RoutedQuery routed;
  private final @Nullable Crossing crossing;
  private long startNanos;

  public ClientQuery(ClientLoop clientLoop, QueryListener client) {
    this(clientLoop, client, /* endsWithEdge= */ false);
  }

  ClientQuery(ClientLoop clientLoop, QueryListener client, boolean endsWithEdge) {
    this.clientLoop = clientLoop;
    this.client = client;
    this.crossing =
        clientLoop.reading == null
            ? null
            : new Crossing(clientLoop.bridge(), clientLoop.reading, endsWithEdge);
    this.routed =
        new RoutedQuery(
            clientLoop.queries, crossing == null ? new Direct() : crossing, endsWithEdge);
  }

  /**
   * Runs {@code requests} on the stream of {@code baton}, or on a new one if that is empty, unless
   * the node has no time for them. Leave them alone until it has ended, which may be at once.
   */
  public void start(Access access, String baton, Buffer requests, String idempotencyKey) {
    clientLoop.context().loop().checkOwner();
    startNanos = clientLoop.context().loop().nanoTime();
    if (baton.isEmpty() && !clientLoop.admits(access.tenant())) {
      fail(QueryScheduler.OVERLOADED);
      return;
    }
    clientLoop.limiter.onQuery(access.tenant(), startNanos);
    routed.prepare(access, baton, requests, idempotencyKey);
    if (crossing == null) {
      routed.submit(startNanos);
    } else {
      crossing.start(access, baton, requests, idempotencyKey);
    }
  }

  /** Once a pipeline has ended, whether this and the buffer of its requests may be used again. */
  public boolean isReusable() {
    return routed.isReusable();
  }

  private void answer(Route database, String servedBy, Buffer answer) {
    clientLoop.context().loop().checkOwner();
    clientLoop.meter.onAnswer(startNanos);
    client.onAnswer(database, servedBy, answer);
  }

  private void fail(Failure failure) {
    clientLoop.context().loop().checkOwner();
    clientLoop.meter.onFailure(startNanos, failure);
    client.onFailure(failure);
  }

  private final class Direct implements QueryListener {
    @Override
    public boolean isAwaited() {
      return client.isAwaited();
    }

    @Override
    public HangUpCheck hangUpCheck() {
      return client.hangUpCheck();
    }

    @Override
    public void onAnswer(Route database, String servedBy, Buffer answer) {
      answer(database, servedBy, answer);
    }

    @Override
    public void onFailure(Failure failure) {
      fail(failure);
    }
  }

  /** The attempt to answer on the client loop. */
  private final class Read extends QueryCall implements QueryScheduler.Entry {
    private final QueryCall.Reader reader;
    private final Runnable otherwise;
    private @Nullable Access access;

    Read(QueryCall.Reader reader, Runnable otherwise) {
      this.reader = reader;
      this.otherwise = otherwise;
      this.edgeNode = clientLoop.context().name();
    }

    @Override
    public Tenant tenant() {
      return requireNonNull(access).tenant();
    }

    @Override
    public boolean continuesStream() {
      return false;
    }

    @Override
    public void run() {
      Route ready = clientLoop.queries.readyRoute(requireNonNull(access));
      route = ready == null ? route : ready;
      if (ready == null || !reader.tryAlone(this)) {
        otherwise.run();
      }
    }

    boolean trySpread() {
      Route ready = clientLoop.queries.routeIfReadHere(requireNonNull(access));
      route = ready == null ? route : ready;
      return ready != null && reader.trySpread(this);
    }

    @Override
    public void refuse(Failure overloaded) {
      ClientQuery.this.fail(overloaded);
    }

    @Override
    public void succeed(Buffer answer) {
      answer(route, edgeNode, answer);
    }

    @Override
    public void fail(Failure failure) {
      if (failure.code() == Code.OVERLOADED) {
        refuse(failure);
      } else {
        routed.sendToLeaderOnly();
        otherwise.run();
      }
    }
  }

  /** Takes a pipeline to the node's loop, and holds its outcome on the way back. */
  private final class Crossing implements QueryListener, Runnable {
    private final Runnable submit = this::submit;
    private final Bridge bridge;
    private final QueryScheduler scheduler;
    private final Read read;
    private final Buffer small = new Buffer();
    private Buffer answer = small;
    private Route database = Route.getDefaultInstance();
    private String servedBy = "";
    private @Nullable Failure failure;

    Crossing(Bridge bridge, ClientLoop.Reading reading, boolean endsWithEdge) {
      this.bridge = bridge;
      this.scheduler = reading.scheduler();
      this.read = new Read(reading.reader(), this::crossIfAdmitted);
      read.endsWithEdge = endsWithEdge;
    }

    void start(Access access, String baton, Buffer requests, String idempotencyKey) {
      read.access = access;
      if (!baton.isEmpty()) {
        bridge.send(submit);
      } else if (idempotencyKey.isEmpty()) {
        read.grant = access.grant();
        read.requests = requests;
        if (!read.trySpread()) {
          scheduler.submit(read, startNanos);
        }
      } else {
        crossIfAdmitted();
      }
    }

    private void crossIfAdmitted() {
      if (clientLoop.nodeAdmits(read.tenant())) {
        bridge.send(submit);
      } else {
        fail(QueryScheduler.OVERLOADED);
      }
    }

    private void submit() {
      routed.submit(clientLoop.queries.deliveries.context.loop().nanoTime());
    }

    @Override
    public boolean isAwaited() {
      return client.isAwaited();
    }

    @Override
    public HangUpCheck hangUpCheck() {
      return client.hangUpCheck();
    }

    @Override
    public void onAnswer(Route from, String node, Buffer bytes) {
      database = from;
      servedBy = node;
      answer =
          bytes.size() > Pool.KEPT_BYTES
              ? bytes.take()
              : small.clear().put(bytes.array(), 0, bytes.size());
      failure = null;
      bridge.sendBack(this);
    }

    @Override
    public void onFailure(Failure cause) {
      failure = cause;
      bridge.sendBack(this);
    }

    @Override
    public void run() {
      Buffer bytes = answer;
      answer = small;
      if (failure == null) {
        answer(database, servedBy, bytes);
      } else {
        fail(failure);
      }
    }
  }
}
