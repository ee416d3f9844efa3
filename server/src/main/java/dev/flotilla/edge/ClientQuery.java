package dev.flotilla.edge;

import dev.flotilla.edge.http.HangUpCheck;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.QueryListener;
import dev.flotilla.edge.query.RoutedQuery;
import dev.flotilla.limits.QueryScheduler;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Pool;
import dev.flotilla.wire.catalog.Route;

/**
 * Runs one pipeline after another for a {@link ClientLoop}, and belongs to its thread. That loop's
 * engine gets the lone reads that this host can answer, and the node's loop gets the rest.
 */
public final class ClientQuery {
  private final Runnable cross = this::cross;
  private final Runnable submit = this::submit;
  private final ClientLoop clientLoop;
  private final QueryListener client;
  private final RoutedQuery routed;
  private long startNanos;

  /** Whether the pipeline has gone to another loop, from which its outcome must come back. */
  private boolean hasCrossed;

  public ClientQuery(ClientLoop clientLoop, QueryListener client) {
    this(clientLoop, client, /* endsWithEdge= */ false);
  }

  ClientQuery(ClientLoop clientLoop, QueryListener client, boolean endsWithEdge) {
    this.clientLoop = clientLoop;
    this.client = client;
    this.routed = new RoutedQuery(clientLoop.queries, new Outcome(), endsWithEdge);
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
    hasCrossed = false;
    if (clientLoop.reading == null) {
      routed.submit(startNanos);
    } else if (!routed.tryRead(clientLoop.reading.reader(), cross)) {
      cross();
    }
  }

  /** Once a pipeline has ended, whether this and the buffer of its requests may be used again. */
  public boolean isReusable() {
    return routed.isReusable();
  }

  private void cross() {
    if (routed.continuesStream() || clientLoop.nodeAdmits(routed.tenant())) {
      hasCrossed = true;
      clientLoop.bridge().send(submit);
    } else {
      fail(QueryScheduler.OVERLOADED);
    }
  }

  private void submit() {
    routed.submit(clientLoop.queries.deliveries.context.loop().nanoTime());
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

  /** Hears how the pipeline has ended, and holds an answer on its way back from the node's loop. */
  private final class Outcome implements QueryListener, Runnable {
    private final Buffer small = new Buffer();
    private Buffer answer = small;
    private Route database = Route.getDefaultInstance();
    private String servedBy = "";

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
      if (!hasCrossed) {
        answer(from, node, bytes);
        return;
      }
      database = from;
      servedBy = node;
      answer =
          bytes.size() > Pool.KEPT_BYTES
              ? bytes.take()
              : small.clear().put(bytes.array(), 0, bytes.size());
      clientLoop.bridge().sendBack(this);
    }

    @Override
    public void onFailure(Failure cause) {
      if (hasCrossed) {
        clientLoop.bridge().sendBack(() -> fail(cause));
      } else {
        fail(cause);
      }
    }

    @Override
    public void run() {
      Buffer bytes = answer;
      answer = small;
      answer(database, servedBy, bytes);
    }
  }
}
