package dev.flotilla.catalog;

import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Horizon;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/** Decides when obsolete entries leave a log, and sweeps a node's own log in small steps. */
public final class Trimmer {
  /** How long an entry stays at least, so that a short pause never forces a reader to copy. */
  private static final Duration TRIM_AGE = Duration.ofSeconds(30);

  private static final Duration EXPIRY_AGE = Duration.ofDays(1);
  private static final Duration HOLD = Duration.ofSeconds(10);
  private static final Duration IDLE_PAUSE = Duration.ofSeconds(1);

  /** The longest wait for an entry to come of age, since the feed's clock can leap. */
  private static final Duration LONG_PAUSE = Duration.ofSeconds(10);

  private static final Duration BUSY_PAUSE = Duration.ofMillis(1);

  /** Under half a millisecond of the loop, or four times that if its deletes are in the map. */
  private static final int STEP_SEQUENCES = 128;

  /** Some hundred MB, like a shard's log. */
  private static final long MOST_FOR_BACKUP = 1_000_000;

  private final Loop loop;
  private final CatalogLog log;
  private long heldUntilNanos;
  private boolean hasBackup;
  private LongSupplier uploaded = () -> 0;

  public Trimmer(Loop loop, CatalogLog log) {
    this.loop = loop;
    this.log = log;
    this.heldUntilNanos = loop.nanoTime();
  }

  public void start() {
    for (Sweep sweep : Sweep.values()) {
      loop.schedule(IDLE_PAUSE, () -> step(sweep));
    }
  }

  /** Keeps the horizon still for a while, because a reader that is behind depends on it. */
  public void hold() {
    heldUntilNanos = loop.nanoTime() + HOLD.toNanos();
  }

  /**
   * Keeps an entry and what follows it in this node's log, since the backup would get a gap without
   * it. The supplier gives 0 once this node no longer uploads.
   */
  public void keepFrom(LongSupplier lastBackedUp) {
    uploaded = lastBackedUp;
  }

  /** This node may be the next to upload, so until then it goes by the checkpoints. */
  public void keepForBackup() {
    hasBackup = true;
  }

  /** The backup's last entry as far as this node knows, or 0. */
  public long backedUp() {
    long own = uploaded.getAsLong();
    return own == 0 && hasBackup ? log.map().backedUp() : own;
  }

  /**
   * The last entry that a pass may reach in a log with this horizon. A copy costs about an entry
   * for each live database, so keeping half as many costs little and spares most copies.
   */
  public long limit(Sweep sweep, Horizon horizon) {
    if (sweep == Sweep.EXPIRE) {
      return horizon.getTrimmed();
    }
    long worthKeeping = log.tallies().databases() / 2;
    return Math.min(log.map().trimmable(), log.published().getSequence() - worthKeeping);
  }

  /** How long until an entry is old enough for a pass. Zero or less if it is. */
  public long millisUntilDue(Sweep sweep, Entry entry) {
    Duration age = sweep == Sweep.TRIM ? TRIM_AGE : EXPIRY_AGE;
    return entry.getClockMillis() + age.toMillis() - log.clockMillis();
  }

  /** The first of {@code entries}, as far as a pass may take them now. */
  public List<Entry> due(Sweep sweep, Horizon horizon, List<Entry> entries) {
    long limit = limit(sweep, horizon);
    return entries.stream()
        .takeWhile(entry -> entry.getSequence() <= limit && millisUntilDue(sweep, entry) <= 0)
        .toList();
  }

  /**
   * A step spans a bounded range of sequence numbers, and not a number of entries, because stepping
   * over removed keys takes time too.
   */
  private void step(Sweep sweep) {
    if (sweep == Sweep.EXPIRE) {
      log.tidy();
    }
    Horizon horizon = log.horizon();
    long cursor = sweep.cursor(horizon);
    long through = Math.min(limit(sweep, horizon), cursor + STEP_SEQUENCES);
    long backedUp = backedUp();
    if (backedUp != 0 && log.published().getSequence() - backedUp <= MOST_FOR_BACKUP) {
      through = Math.min(through, backedUp - 1);
    }
    Duration pause = IDLE_PAUSE;
    if (through > cursor && log.isWhole() && loop.nanoTime() - heldUntilNanos >= 0) {
      List<Entry> next = log.entries(cursor, through, STEP_SEQUENCES);
      long waitMillis = next.isEmpty() ? 0 : millisUntilDue(sweep, next.getFirst());
      if (waitMillis > 0) {
        loop.schedule(
            Duration.ofMillis(Math.clamp(waitMillis, IDLE_PAUSE.toMillis(), LONG_PAUSE.toMillis())),
            () -> step(sweep));
        return;
      }
      List<Entry> due = due(sweep, horizon, next);
      if (due.size() < next.size()) {
        through = next.get(due.size()).getSequence() - 1;
      } else if (through == cursor + STEP_SEQUENCES) {
        pause = BUSY_PAUSE;
      }
      if (through > cursor) {
        log.sweep(sweep, due, through);
      }
    }
    loop.schedule(pause, () -> step(sweep));
  }
}
