package dev.flotilla.control.sequencer;

import dev.flotilla.catalog.Sweep;
import dev.flotilla.control.store.CatalogStore;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Horizon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sweeps obsolete entries out of the central store, by the rules that nodes use for their own logs.
 * It reads the store's own rows, since the store's horizon is not this node's. Writes go first.
 */
public final class StoreTrimmer {
  private static final Duration IDLE_PAUSE = Duration.ofSeconds(5);
  private static final Duration YIELD_PAUSE = Duration.ofMillis(5);
  private static final int STEP_ENTRIES = 5 * CatalogStore.MAX_ROWS;

  private final Epoch epoch;
  private final StoreWriter writer;
  private Horizon horizon;

  public StoreTrimmer(Epoch epoch, StoreWriter writer, Horizon horizon) {
    this.epoch = epoch;
    this.writer = writer;
    this.horizon = horizon;
  }

  public void start() {
    for (Sweep sweep : Sweep.values()) {
      epoch.after(IDLE_PAUSE, () -> collect(sweep, new ArrayList<>()));
    }
  }

  /** Reads on until a step is full, or the next entry is not due. */
  private void collect(Sweep sweep, List<Entry> due) {
    long after = due.isEmpty() ? sweep.cursor(horizon) : due.getLast().getSequence();
    if (due.size() >= STEP_ENTRIES) {
      remove(sweep, due, Duration.ZERO);
    } else if (after >= epoch.trimmer.limit(sweep, horizon)) {
      remove(sweep, due, IDLE_PAUSE);
    } else {
      read(
          after,
          page -> {
            List<Entry> more = epoch.trimmer.due(sweep, horizon, page);
            due.addAll(more);
            if (more.size() < page.size()) {
              long millis = epoch.trimmer.millisUntilDue(sweep, page.get(more.size()));
              remove(sweep, due, IDLE_PAUSE.plusMillis(Math.max(0, millis)));
            } else if (page.isEmpty()) {
              remove(sweep, due, IDLE_PAUSE);
            } else {
              collect(sweep, due);
            }
          });
    }
  }

  private void read(long after, Consumer<List<Entry>> next) {
    if (writer.hasFullBatch()) {
      epoch.after(YIELD_PAUSE, () -> read(after, next));
    } else {
      // A damaged row must not end the epoch. The scrub reports it, and the writer finds an outage.
      epoch.after(
          epoch.store.call(1, store -> store.read(after)), next, _ -> next.accept(List.of()));
    }
  }

  private void remove(Sweep sweep, List<Entry> due, Duration pause) {
    Runnable again = () -> epoch.after(pause, () -> collect(sweep, new ArrayList<>()));
    if (due.isEmpty()) {
      again.run();
      return;
    }
    List<Long> obsolete = due.stream().flatMap(entry -> sweep.obsolete(entry).stream()).toList();
    // Calls run in order, and a failure ends the epoch, so the other pass can build on this at
    // once.
    horizon = sweep.advance(horizon, due.getLast().getSequence());
    Horizon next = horizon;
    epoch.after(
        epoch.store.call(
            CatalogStore.trimOperations(obsolete.size()),
            store -> store.trim(epoch.number, next, obsolete)),
        _ -> again.run());
  }
}
