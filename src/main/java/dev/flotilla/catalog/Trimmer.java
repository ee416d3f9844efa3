package dev.flotilla.catalog;

import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Horizon;
import java.time.Duration;
import java.util.List;

/** Decides when obsolete entries leave a log, and sweeps a node's own log in small steps. */
public final class Trimmer {
  /** How long an entry stays at least, so that a short pause never forces a reader to copy. */
  private static final Duration TRIM_AGE = Duration.ofSeconds(30);

  private static final Duration EXPIRY_AGE = Duration.ofDays(1);
  private static final Duration HOLD = Duration.ofSeconds(10);
  private static final Duration IDLE_PAUSE = Duration.ofSeconds(1);
  private static final Duration BUSY_PAUSE = Duration.ofMillis(4);
  private static final int STEP_ENTRIES = 200;

  private final Loop loop;
  private final CatalogLog log;
  private long heldUntilNanos;

  public Trimmer(Loop loop, CatalogLog log) {
    this.loop = loop;
    this.log = log;
    this.heldUntilNanos = loop.nanoTime();
  }

  public void start() {
    loop.schedule(IDLE_PAUSE, this::step);
  }

  /** Keeps the horizon still for a while, because a reader that is behind depends on it. */
  public void hold() {
    heldUntilNanos = loop.nanoTime() + HOLD.toNanos();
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
    return Math.min(log.map().delivered(), log.published().getSequence() - worthKeeping);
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

  private void step() {
    boolean busy = false;
    if (log.isWhole() && loop.nanoTime() - heldUntilNanos >= 0) {
      for (Sweep sweep : Sweep.values()) {
        Horizon horizon = log.horizon();
        List<Entry> next = log.entries(sweep.cursor(horizon), limit(sweep, horizon), STEP_ENTRIES);
        List<Entry> due = due(sweep, horizon, next);
        if (!due.isEmpty()) {
          log.sweep(sweep, due);
        }
        busy |= due.size() == STEP_ENTRIES;
      }
    }
    loop.schedule(busy ? BUSY_PAUSE : IDLE_PAUSE, this::step);
  }
}
