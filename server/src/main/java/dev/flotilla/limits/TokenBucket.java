package dev.flotilla.limits;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;

/**
 * Tokens that time refills. Taking never fails: what is taken from an empty bucket becomes a debt,
 * and the caller decides who waits for that or is refused. Not thread-safe.
 */
public final class TokenBucket {
  private static final double NANOS_PER_SECOND = SECONDS.toNanos(1);

  private final double nanosPerToken;
  private final long depthNanos;

  /** When it will be full again. */
  private long fullNanos;

  /** The bucket starts full, and then holds what it gains in {@code depth}. */
  public TokenBucket(long tokensPerSecond, Duration depth, long nowNanos) {
    checkArgument(tokensPerSecond > 0, "a bucket that is never refilled");
    this.nanosPerToken = NANOS_PER_SECOND / tokensPerSecond;
    this.depthNanos = depth.toNanos();
    this.fullNanos = nowNanos;
  }

  public void take(long tokens, long nowNanos) {
    fullNanos =
        (isFull(nowNanos) ? nowNanos : fullNanos) + (long) Math.ceil(tokens * nanosPerToken);
  }

  /** How long it takes until the debt is paid. Zero if there is none. */
  public long debtNanos(long nowNanos) {
    return Math.max(0, fullNanos - nowNanos - depthNanos);
  }

  public boolean isFull(long nowNanos) {
    return fullNanos - nowNanos <= 0;
  }
}
