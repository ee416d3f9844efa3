package dev.flotilla.backup.upload;

import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.ArchiveEnd;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.backup.archive.TermHistory;
import dev.flotilla.runtime.Failure;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches the main place for a host whose region has a place of its own, so that its shards'
 * uploads need not wait for the main one.
 */
final class CatalogWatch {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogWatch.class);

  static final Duration PERIOD = Duration.ofSeconds(2);

  private final Archive catalog;
  private final TermHistory fleets;
  private volatile long ownEpoch;

  CatalogWatch(Archive catalog, TermHistory fleets) {
    this.catalog = catalog;
    this.fleets = fleets;
  }

  /**
   * The epoch in which the catalog's archive was last found to be of this fleet's history, and to
   * have no note of a fork. It is 0 if that is not known.
   */
  long ownEpoch() {
    return ownEpoch;
  }

  /** Call it once in each period. It blocks. */
  void step() {
    try {
      if (!catalog.forks().isEmpty()) {
        ownEpoch = 0;
      } else if (ownEpoch == 0
          || catalog
              .segmentsAfter(new Point(Point.position(ownEpoch + 1, 0), 0))
              .findAny()
              .isPresent()) {
        ownEpoch = lastEpochIfOwn();
      }
    } catch (Failure failure) {
      LOG.debug("The catalog's backup cannot be checked now: {}", failure.getMessage());
    }
  }

  private long lastEpochIfOwn() {
    ArchiveEnd end = new ArchiveEnd(catalog.listFromNewest());
    return end.stamp()
        .filter(_ -> end.isIn(fleets, 0))
        .map(it -> it.getPosition().getTerm())
        .orElse(0L);
  }
}
