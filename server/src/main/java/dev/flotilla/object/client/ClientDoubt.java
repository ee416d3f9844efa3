package dev.flotilla.object.client;

import java.time.Duration;

/**
 * When a request's edge last knew its client to wait, and its token to be good. It belongs to the
 * loop.
 *
 * <p>Some clients can hang up with no sign of it reaching the edge. The edge can look for such a
 * one, but only four times, and each takes a round trip to it.
 */
public final class ClientDoubt {
  /** What a request's next step depends on. */
  public enum Need {
    /** Its first commit needs a client that waits, and a good token. */
    CLIENT(Duration.ofMillis(100)),
    /** A later commit needs a good token, and so does an answer that only shows rows. */
    TOKEN(Duration.ofSeconds(1));

    /** A loss of it need not be noticed sooner. */
    private final long uncheckedNanos;

    Need(Duration unchecked) {
      this.uncheckedNanos = unchecked.toNanos();
    }
  }

  private static final int MAX_EARLY_LOOKS = 2;

  public final EdgeTiming edge;

  private long awaitedNanos;
  private long vouchedNanos;
  private long seenNanos;
  private boolean isUnsure;
  private boolean isUnanswered;
  private boolean isLooking;
  private int looks;

  /** {@code isInDoubt} says that the request has waited at an edge that would see no hang-up. */
  ClientDoubt(EdgeTiming edge, long wantedNanos, boolean isInDoubt) {
    this.edge = edge;
    this.awaitedNanos = wantedNanos;
    this.vouchedNanos = wantedNanos;
    this.isUnsure = isInDoubt;
    this.seenNanos = isInDoubt ? wantedNanos - Need.CLIENT.uncheckedNanos : wantedNanos;
  }

  /** Whether the step may be taken now. */
  public boolean allows(Need need, long nowNanos) {
    return isVouchedFor(need, nowNanos) && (need == Need.TOKEN || !needsLook(nowNanos));
  }

  /**
   * Whether the edge's last word is recent enough. The news of a distant edge is never newer than
   * two round trips, since each question waits for the answer to the last.
   */
  public boolean isVouchedFor(Need need, long nowNanos) {
    long ageNanos = nowNanos - (need == Need.CLIENT ? awaitedNanos : vouchedNanos);
    return !isUnanswered && ageNanos < need.uncheckedNanos + 2 * edge.roundTripNanos();
  }

  /** For how long nothing has been heard of its client. */
  public long ageNanos(long nowNanos) {
    return nowNanos - awaitedNanos;
  }

  /** Whether the last question about it has failed. */
  public boolean isUnanswered() {
    return isUnanswered;
  }

  public void onUnanswered() {
    isUnanswered = true;
  }

  /** The edge has said that the token was good at that time. */
  public void onVouchedFor(long nanos) {
    isUnanswered = false;
    vouchedNanos += Math.max(0, nanos - vouchedNanos);
  }

  /** It has also said that the client waited, and whether it could be wrong about that. */
  public void onAwaited(long nanos, boolean couldBeWrong) {
    onVouchedFor(nanos);
    awaitedNanos += Math.max(0, nanos - awaitedNanos);
    isUnsure = couldBeWrong;
  }

  /** Whether it can spare a look that may be too old by the time that it commits. */
  public boolean wantsEarlyLook(long nowNanos) {
    return looks < MAX_EARLY_LOOKS && needsLook(nowNanos);
  }

  /** False if a look is under way already. */
  public boolean beginLook() {
    if (isLooking) {
      return false;
    }
    isLooking = true;
    looks++;
    return true;
  }

  public void endLook(boolean isSeen, long nowNanos) {
    isLooking = false;
    if (isSeen) {
      seenNanos = nowNanos;
      onAwaited(nowNanos, isUnsure);
    }
  }

  private boolean needsLook(long nowNanos) {
    return isUnsure && nowNanos - seenNanos >= Need.CLIENT.uncheckedNanos;
  }
}
