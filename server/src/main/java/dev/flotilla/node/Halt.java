package dev.flotilla.node;

import dev.flotilla.storage.StoreFailure;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a node that cannot go on, at once: nothing is flushed and nothing more is answered, because
 * its state can no longer be trusted. To the fleet it is a crash like any other.
 */
final class Halt {
  private static final Logger LOG = LoggerFactory.getLogger(Halt.class);

  /** {@code EX_TEMPFAIL}: the next start needs no operator. */
  private static final int START_AGAIN = 75;

  private Halt() {}

  /** Never returns. Threads that come second wait here for the end. */
  static synchronized void because(Throwable cause) {
    int status = 1;
    try {
      if (!(cause instanceof StoreFailure failure)) {
        LOG.error("Stopping the node: thread {} failed", Thread.currentThread().getName(), cause);
      } else if (failure.isHealedByRestart()) {
        status = START_AGAIN;
        LOG.error("Stopping the node, to start with an empty store: {}", failure.getMessage());
      } else {
        LOG.error("Stopping the node: {}", failure.getMessage());
      }
    } finally {
      Runtime.getRuntime().halt(status);
    }
  }
}
