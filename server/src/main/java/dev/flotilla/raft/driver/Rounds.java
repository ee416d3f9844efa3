package dev.flotilla.raft.driver;

import com.google.common.primitives.Ints;
import java.time.Duration;

/**
 * Decides when a node's waiting proposals enter their logs, all in one round. A round costs three
 * syncs and four messages whatever it carries, which is far more than a small write's own work. So
 * a node whose writers overlap spaces its rounds out, unless nobody is left to wait for. The
 * figures are in journal/log-files.md.
 */
final class Rounds {
  private static final long GAP_NANOS = Duration.ofMillis(2).toNanos();

  /** A round of this size has little to gain from waiting. */
  private static final int FULL_PROPOSALS = 16;

  private static final int FULL_BYTES = 128 << 10;

  /** How long unhurried proposals wait for a round to share. See journal/background-work.md. */
  private static final long PATIENCE_NANOS = Duration.ofMillis(15).toNanos();

  /** If no writers have overlapped for this long, there is unlikely to be a round to share. */
  private static final long BUSY_NANOS = Duration.ofMillis(200).toNanos();

  private static final long NONE = -1;

  private long lastRound;

  /** When the last round began that writers overlapped in, and the first unhurried one came. */
  private long lastBusyRound = NONE;

  private long unhurriedSince = NONE;
  private int waiting;
  private long waitingBytes;

  /** Proposals that have not ended. */
  private int open;

  /** The most that were open at once: since the last round, and before each of the last few. */
  private int peak;

  private final int[] recentPeaks = new int[8];
  private int nextSlot;

  /** Once this many wait, every writer that has lately been seen is among them. */
  private int writers;

  void onProposed(int bytes) {
    peak = Math.max(peak, ++open);
    waiting++;
    waitingBytes += bytes;
  }

  /** Nobody is waiting to make another, so it does not count as a writer, and has no end here. */
  void onUnhurried(int bytes, long now) {
    waitingBytes += bytes;
    unhurriedSince = unhurriedSince == NONE ? now : unhurriedSince;
  }

  void onEnded(int proposals) {
    open -= proposals;
  }

  /**
   * How long the next round should still wait.
   *
   * @param syncsAnyway the node is about to sync for another leader, which the round can share
   */
  long delayNanos(long now, boolean syncsAnyway) {
    if (waitingBytes >= FULL_BYTES) {
      return 0;
    }
    if (waiting == 0 && unhurriedSince != NONE) {
      boolean isBusy = lastBusyRound != NONE && now - lastBusyRound < BUSY_NANOS;
      return isBusy ? Math.max(0, unhurriedSince + PATIENCE_NANOS - now) : 0;
    }
    if (waiting >= Math.min(writers, FULL_PROPOSALS)) {
      return 0;
    }
    return Math.max(0, lastRound + (syncsAnyway ? GAP_NANOS / 2 : GAP_NANOS) - now);
  }

  void onRound(long now) {
    lastRound = now;
    lastBusyRound = peak > 1 ? now : lastBusyRound;
    unhurriedSince = NONE;
    waiting = 0;
    waitingBytes = 0;
    recentPeaks[nextSlot] = peak;
    nextSlot = (nextSlot + 1) % recentPeaks.length;
    // A stray proposal should cost a lone writer one wait, and not one in each of the next rounds.
    writers = peak <= 1 ? 1 : Ints.max(recentPeaks);
    peak = 0;
  }
}
