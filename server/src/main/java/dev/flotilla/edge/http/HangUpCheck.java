package dev.flotilla.edge.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;

/** For a client that could hang up with no sign of it reaching the edge. Any thread may use it. */
public interface HangUpCheck {
  /** Of a client whose hang-up would show by itself. */
  HangUpCheck NONE =
      new HangUpCheck() {
        @Override
        public boolean isNeeded() {
          return false;
        }

        @Override
        public CompletableFuture<Boolean> run() {
          return completedFuture(true);
        }
      };

  /** Whether it has sent its FIN already, or that could be stuck, or lie unread. */
  boolean isNeeded();

  /**
   * Whether it has sent its FIN. It may then have gone long ago, since its request may have waited
   * with that on a link, or in the socket of an edge that was paused.
   */
  default boolean hasSentFin() {
    return false;
  }

  /** A hang-up after this time may lie unread, since its loop has stood still. */
  default long noticedUpTo(long nowNanos) {
    return nowNanos;
  }

  /**
   * The same check, for a client that has gone on to a protocol in which it cannot be looked for.
   */
  default HangUpCheck withoutLooks() {
    HangUpCheck whole = this;
    return new HangUpCheck() {
      @Override
      public boolean isNeeded() {
        return false;
      }

      @Override
      public long noticedUpTo(long nowNanos) {
        return whole.noticedUpTo(nowNanos);
      }

      @Override
      public CompletableFuture<Boolean> run() {
        return completedFuture(true);
      }
    };
  }

  /**
   * Whether the client is seen to be there. If it has gone, the connection is closed. That takes a
   * round trip, and may work only four times for a request. It never fails.
   */
  CompletableFuture<Boolean> run();
}
