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
        public CompletableFuture<?> run() {
          return completedFuture(null);
        }
      };

  /** Whether it has sent its FIN already, or that would be stuck behind requests not yet read. */
  boolean isNeeded();

  /**
   * Closes the connection if the client has gone. That takes a round trip, and may work only once
   * for a request. It never fails.
   */
  CompletableFuture<?> run();
}
