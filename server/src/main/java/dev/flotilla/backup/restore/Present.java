package dev.flotilla.backup.restore;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.wire.raft.Position;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;

/**
 * Waits until the backup has all that a running fleet has confirmed so far.
 *
 * <p>The fleet says how far each log has come, and the backup must lead there with no gap. No date
 * takes part, so uploads may overlap, land in any order and take any time.
 */
public final class Present {
  private static final Duration POLL = Duration.ofMillis(250);

  /** The promised lag, and as much again for a failover. */
  private static final Duration PATIENCE = Chain.MAX_LAG.multipliedBy(2);

  private final Backup backup;
  private final IntFunction<Optional<Position>> confirmed;
  private final Runnable pause;
  private final Map<Integer, Boolean> reached = new HashMap<>();

  /**
   * @param confirmed gives a term and an index of a log that no confirmed entry is beyond, or
   *     nothing if the fleet cannot tell
   */
  public Present(Backup backup, IntFunction<Optional<Position>> confirmed) {
    this(backup, confirmed, () -> Uninterruptibles.sleepUninterruptibly(POLL));
  }

  public Present(Backup backup, IntFunction<Optional<Position>> confirmed, Runnable pause) {
    this.backup = backup;
    this.confirmed = confirmed;
    this.pause = pause;
  }

  /**
   * Waits for a log's backup, and gives the time that a reader must still demand of it. That is 0
   * once it has all, and else a time that no backup reaches.
   */
  long await(int log) {
    return reached.computeIfAbsent(log, this::isReachedInTime) ? 0 : Long.MAX_VALUE;
  }

  private boolean isReachedInTime(int log) {
    return confirmed.apply(log).filter(due -> isReachedInTime(log, due)).isPresent();
  }

  private boolean isReachedInTime(int log, Position due) {
    for (long polls = PATIENCE.dividedBy(POLL); !isReached(log, due); polls--) {
      if (polls == 0) {
        return false;
      }
      pause.run();
    }
    return true;
  }

  private boolean isReached(int log, Position due) {
    if (due.equals(Position.getDefaultInstance())) {
      return true;
    }
    return backup
        .log(log)
        .endOfLog()
        .filter(end -> end.term() >= due.getTerm() && end.index() >= due.getIndex())
        .isPresent();
  }

  /** A fleet that claims a later time for its backup than this one has is writing another. */
  public static boolean isOfAnotherFleet(Backup backup, Instant claimed) {
    return backup
        .log(BackupCalls.CATALOG_LOG)
        .listFromNewest()
        .points()
        .mapToLong(Point::timeMillis)
        .allMatch(date -> date < claimed.toEpochMilli());
  }
}
