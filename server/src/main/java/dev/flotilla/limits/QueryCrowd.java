package dev.flotilla.limits;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;

/** Tells a queue that stays long from one that a pause or a failover has filled for a moment. */
final class QueryCrowd {
  /**
   * No query keeps the loop for a millisecond, so fewer than this a second are no overload. If they
   * pile up, the node is new or is catching up, and will soon work them off.
   */
  private static final int BEARABLE_PER_SECOND = 1_000;

  /** After this long with no crowd, the next one is new. */
  private static final long CALM_NANOS = MILLISECONDS.toNanos(500);

  private final int size;
  private long joinedNanos;

  /** Each query that joins the crowd takes a token. */
  private TokenBucket joins;

  /** With fewer than {@code size} waiting, there is no crowd. */
  QueryCrowd(int size, long nowNanos) {
    this.size = size;
    this.joinedNanos = nowNanos;
    this.joins = new TokenBucket(BEARABLE_PER_SECOND, Duration.ZERO, nowNanos);
  }

  /** {@code waiting} counts the query that has come. */
  void onJoin(int waiting, long nowNanos) {
    if (waiting < size) {
      return;
    }
    if (nowNanos - joinedNanos >= CALM_NANOS) {
      joins = new TokenBucket(BEARABLE_PER_SECOND, Duration.ZERO, nowNanos);
    }
    joinedNanos = nowNanos;
    joins.take(1, nowNanos);
  }

  /** Whether it is there, and has been joined by more than it bears in {@code patience}. */
  boolean outlasts(Duration patience, int waiting, long nowNanos) {
    return waiting >= size && joins.debtNanos(nowNanos) > patience.toNanos();
  }
}
