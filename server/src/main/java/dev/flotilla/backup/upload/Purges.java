package dev.flotilla.backup.upload;

import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.blob.BlobStore;
import dev.flotilla.runtime.Failure;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has each place delete, after the retention, what no expiry can list: see {@link BlobStore#purge}.
 * For one thread of the sequencer.
 */
final class Purges {
  private static final Logger LOG = LoggerFactory.getLogger(Purges.class);

  /** Each goes through all of a place's objects. */
  private static final int PER_RETENTION = 16;

  private static final Duration MAX_PAUSE = Duration.ofMinutes(1);

  private final Backup backup;
  private final Duration period;
  private final Map<BlobStore, Long> purgedNanos = new HashMap<>();

  Purges(Backup backup) {
    this.backup = backup;
    this.period = backup.retention().dividedBy(PER_RETENTION);
  }

  /** The time between two steps. */
  Duration pause() {
    return period.compareTo(MAX_PAUSE) < 0 ? period : MAX_PAUSE;
  }

  /** A place whose purge has failed is due again at the next step. */
  void step(long nanos, long wallMillis) {
    for (BlobStore place : backup.places()) {
      Long last = purgedNanos.get(place);
      if (last == null || nanos - last >= period.toNanos()) {
        try {
          place.purge(backup.fleet(), wallMillis - backup.retention().toMillis());
          purgedNanos.put(place, nanos);
        } catch (Failure failure) {
          LOG.debug("A place of the backup is not purged: {}", failure.getMessage());
        }
      }
    }
  }
}
