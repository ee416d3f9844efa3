package dev.flotilla.usage;

import java.time.Duration;

/**
 * One host's part of a rate limit: a bucket that holds a second's requests, and a measure of how
 * many come. Thread-safe.
 */
public final class Throttle {
  /**
   * A transaction that has begun may overdraw the bucket by a second's requests, and by this many
   * more.
   */
  private static final int OVERDRAFT = 100;

  /**
   * With no word from the ledger for this long, the other hosts may be gone, so this one allows the
   * whole limit.
   */
  private static final long PART_KEPT_NANOS = Duration.ofSeconds(30).toNanos();

  private static final double NANOS_PER_SECOND = 1e9;

  /** Less demand than this a second is none. */
  private static final double LEAST_DEMAND = 0.05;

  /** The request that is asked about. */
  public enum Arrival {
    NEW,
    IN_TRANSACTION,

    /** The request will be asked about again, and counts only then. */
    SUPPOSED
  }

  final int ledgerShard;
  private double limit;
  private double part = 1;
  private long partSetNanos;
  private double tokens;
  private long filledNanos;
  private long arrivals;
  private double demand;

  Throttle(int ledgerShard, long limit, long nowNanos) {
    this.ledgerShard = ledgerShard;
    this.limit = (double) limit;
    this.tokens = this.limit;
    this.filledNanos = nowNanos;
  }

  /** Notes that a request has come, and says whether it may start. */
  public synchronized boolean allows(long perSecond, Arrival arrival, long nowNanos) {
    // A limit that is raised holds at once.
    tokens += Math.max(0, (double) perSecond - limit);
    limit = (double) perSecond;
    arrivals += arrival == Arrival.SUPPOSED ? 0 : 1;
    fill(nowNanos);
    return tokens + (arrival == Arrival.IN_TRANSACTION ? limit + OVERDRAFT : 0) >= 1;
  }

  public synchronized void take() {
    tokens--;
  }

  /**
   * The requests a second that have lately come. A flood counts as no more than the limit, so that
   * it takes little from the other hosts' parts.
   */
  synchronized double measure(long periodNanos) {
    double latest = Math.min(limit, arrivals * NANOS_PER_SECOND / periodNanos);
    arrivals = 0;
    demand = demand == 0 ? latest : (demand + latest) / 2;
    return demand;
  }

  synchronized double limit() {
    return limit;
  }

  /** While all hosts together want no more than the limit, each may allow all of it. */
  synchronized void divide(double ownDemand, double allDemand, long nowNanos) {
    part = allDemand <= limit ? 1 : ownDemand / allDemand;
    partSetNanos = nowNanos;
  }

  synchronized boolean isUnused(long nowNanos) {
    fill(nowNanos);
    return demand < LEAST_DEMAND && tokens >= depth();
  }

  private void fill(long nowNanos) {
    if (nowNanos - partSetNanos > PART_KEPT_NANOS) {
      part = 1;
    }
    long elapsedNanos = Math.max(0, nowNanos - filledNanos);
    tokens = Math.min(depth(), tokens + limit * part * elapsedNanos / NANOS_PER_SECOND);
    filledNanos += elapsedNanos;
  }

  private double depth() {
    return Math.max(1, limit * part);
  }
}
