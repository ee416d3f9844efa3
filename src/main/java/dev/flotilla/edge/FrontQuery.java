package dev.flotilla.edge;

import dev.flotilla.runtime.Bridge;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Pool;
import org.jspecify.annotations.Nullable;

/**
 * Takes one pipeline after another from a {@link Front} to the node's loop, and brings its outcome
 * back. If those are one loop, no task stands between them. Use it on the front's loop only.
 */
public final class FrontQuery {
  private final Front front;
  private final QueryClient client;
  private final RoutedQuery routed;
  private final @Nullable Crossing crossing;
  private long startNanos;

  public FrontQuery(Front front, QueryClient client) {
    this.front = front;
    this.client = client;
    this.crossing = front.isOnNodeLoop() ? null : new Crossing(front.bridge());
    this.routed = new RoutedQuery(front.queries, crossing == null ? new Direct() : crossing);
  }

  /**
   * Runs {@code requests} on the stream of {@code baton}, or on a new one if that is empty, unless
   * the node has no time for them. Leave them alone until it has ended, which may be at once.
   */
  public void start(Access access, String baton, Buffer requests, String idempotencyKey) {
    startNanos = front.context().loop().nanoTime();
    front.ration.onQuery(access.grant().getAccount(), startNanos);
    routed.prepare(access, baton, requests, idempotencyKey);
    if (crossing == null) {
      routed.submit(startNanos);
    } else {
      front.bridge().send(crossing.submit);
    }
  }

  /** Once a pipeline has ended, whether this and the buffer of its requests may be used again. */
  public boolean isReusable() {
    return routed.isReusable();
  }

  private void answer(String databaseId, Buffer answer) {
    front.meter.onAnswer(startNanos);
    client.onAnswer(databaseId, answer);
  }

  private void fail(Failure failure) {
    front.meter.onFailure(startNanos, failure);
    client.onFailure(failure);
  }

  private final class Direct implements QueryClient {
    @Override
    public boolean isAwaited() {
      return client.isAwaited();
    }

    @Override
    public void onAnswer(String databaseId, Buffer answer) {
      answer(databaseId, answer);
    }

    @Override
    public void onFailure(Failure failure) {
      fail(failure);
    }
  }

  /** Holds the outcome on its way back. */
  private final class Crossing implements QueryClient, Runnable {
    private final Runnable submit = this::submit;
    private final Bridge bridge;
    private final Buffer small = new Buffer();
    private Buffer answer = small;
    private String databaseId = "";
    private @Nullable Failure failure;

    Crossing(Bridge bridge) {
      this.bridge = bridge;
    }

    private void submit() {
      routed.submit(front.queries.deliveries.context.loop().nanoTime());
    }

    @Override
    public boolean isAwaited() {
      return client.isAwaited();
    }

    @Override
    public void onAnswer(String id, Buffer bytes) {
      databaseId = id;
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
        answer(databaseId, bytes);
      } else {
        fail(failure);
      }
    }
  }
}
