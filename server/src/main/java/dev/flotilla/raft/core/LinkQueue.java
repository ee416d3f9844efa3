package dev.flotilla.raft.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The entries of all shards that are on their way to one peer, and how many of them the link can
 * carry in a quarter of a second. An entry leaves once the peer has received it, stored or not, so
 * a slow disk is not taken for a narrow link.
 */
final class LinkQueue {
  /**
   * One message's place: the bytes sent up to its end, how many of them were under way, and since
   * when. That is not the message's own time, since those ahead of it may have nearly arrived.
   */
  record Place(long end, long queuedBytes, long sinceNanos) {}

  private static final long TARGET_NANOS = MILLISECONDS.toNanos(250);
  private static final long LEAST_WINDOW_BYTES = 128 << 10;

  /** The time that less than this takes says nothing about the link's width. */
  private static final long TELLING_BYTES = 32 << 10;

  private static final int MAX_GROWTH = 4;

  /** If nothing arrives for this long, the messages were lost or their senders no longer lead. */
  private static final long LOST_NANOS = SECONDS.toNanos(2);

  /** This time outlasts the next tick, even a late one. */
  private static final long COMEBACK_NANOS = SECONDS.toNanos(1);

  private long windowBytes = LEAST_WINDOW_BYTES;
  private long sentBytes;
  private long receivedBytes;
  private long movedNanos;

  /** Entries that have had their turn, and have not been sent yet. */
  private long comingBytes;

  private long admittedNanos;
  private long comebackUntilNanos;

  Place onSent(int bytes, long now) {
    if (sentBytes == receivedBytes) {
      movedNanos = now;
    }
    sentBytes += bytes;
    comingBytes = Math.max(0, comingBytes - bytes);
    return new Place(sentBytes, sentBytes - receivedBytes, movedNanos);
  }

  /** All messages before it have arrived too. A heartbeat lately took {@code tripNanos}. */
  void onReceived(Place place, long now, long tripNanos) {
    if (place.end > receivedBytes && place.queuedBytes >= TELLING_BYTES) {
      double ease = (TARGET_NANOS + 2.0 * tripNanos) / Math.max(1, now - place.sinceNanos);
      long fitting = (long) (place.queuedBytes * Math.min(ease, MAX_GROWTH));
      windowBytes = Math.max(fitting, ease >= 1 ? windowBytes : LEAST_WINDOW_BYTES);
    }
    forget(place, now);
  }

  void forget(Place place, long now) {
    if (place.end > receivedBytes) {
      receivedBytes = place.end;
      movedNanos = now;
    }
  }

  boolean isFull(long now) {
    if (now - admittedNanos > Timing.TICK.toNanos()) {
      comingBytes = 0;
    }
    long queuedBytes = now - movedNanos > LOST_NANOS ? 0 : sentBytes - receivedBytes;
    return queuedBytes + comingBytes >= windowBytes;
  }

  /** Call it at each tick of some shard's {@link Comeback}. */
  void onComeback(long now) {
    comebackUntilNanos = now + COMEBACK_NANOS;
  }

  /** Whether it is full of what is being written, and not of what a follower has missed. */
  boolean isOutrun(long now) {
    return isFull(now) && now >= comebackUntilNanos;
  }

  void onAdmitted(int bytes, long now) {
    if (now - movedNanos > LOST_NANOS) {
      movedNanos = now;
    }
    comingBytes += bytes;
    admittedNanos = now;
  }
}
