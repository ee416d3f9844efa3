package dev.flotilla.backup.restore;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.protocol.BackupCalls;
import java.time.Duration;
import java.time.Instant;
import java.util.function.IntPredicate;

/**
 * Waits until the backup has all that a running fleet has acknowledged so far.
 *
 * <p>It reads no wall clock, since this machine's may differ from the fleet's. An uploader dates an
 * object only after it has stored the one before. So the second date that appears in a log was
 * taken after the wait began.
 */
public final class Present {
  private static final Duration POLL = Duration.ofMillis(250);

  /** The promised lag, and as much again for a failover. */
  private static final Duration PATIENCE = Chain.MAX_LAG.multipliedBy(2);

  private static final long UNKNOWN = Long.MAX_VALUE;

  private final Backup backup;
  private final IntPredicate mayGoOn;
  private final Runnable pause;
  private long millis = UNKNOWN;

  /** {@code mayGoOn} picks the logs that may have more than the backup. */
  public Present(Backup backup, IntPredicate mayGoOn) {
    this(backup, mayGoOn, () -> Uninterruptibles.sleepUninterruptibly(POLL));
  }

  public Present(Backup backup, IntPredicate mayGoOn, Runnable pause) {
    this.backup = backup;
    this.mayGoOn = mayGoOn;
    this.pause = pause;
  }

  /** Gives the time that a log must reach, once it has, or once patience has run out. */
  long await(int log) {
    if (!mayGoOn.test(log)) {
      return 0;
    }
    long seen = lastDateIn(backup, log);
    int dates = 0;
    for (long polls = PATIENCE.dividedBy(POLL); polls > 0 && seen < millis; polls--) {
      pause.run();
      long date = lastDateIn(backup, log);
      if (date > seen && ++dates == 2) {
        millis = Math.min(millis, date);
      }
      seen = Math.max(seen, date);
    }
    return millis;
  }

  /** A fleet that claims a later time for its backup than this one has is writing another. */
  public static boolean isOfAnotherFleet(Backup backup, Instant claimed) {
    return lastDateIn(backup, BackupCalls.CATALOG_LOG) < claimed.toEpochMilli();
  }

  private static long lastDateIn(Backup backup, int log) {
    return backup.log(log).listFromNewest().points().mapToLong(Point::timeMillis).max().orElse(0);
  }
}
