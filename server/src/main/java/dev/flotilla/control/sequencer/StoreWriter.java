package dev.flotilla.control.sequencer;

import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.control.store.CatalogStore;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Entry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Writes the sequencer's new entries to the central store, in batches. */
public final class StoreWriter {
  /**
   * Each batch costs a message and an fsync at every replica that publishing waits for, so small
   * ones keep this far apart for each of those.
   */
  private static final Duration PAUSE_PER_REPLICA = Duration.ofMillis(1);

  /**
   * A batch costs the fleet far more than an entry. So while calls overlap, batches keep this far
   * apart. A caller who is alone would gain nothing by waiting.
   */
  private static final Duration CROWDED_PAUSE = Duration.ofMillis(6);

  /** Nobody's first query waits for a delete, so those wait longer for a create to go with. */
  private static final Duration DELETES_PAUSE = Duration.ofMillis(18);

  /** How long calls are expected to overlap, after two have. */
  private static final Duration CROWD_MEMORY = Duration.ofMillis(250);

  /** Statements that follow each other without waiting for the loop, which may be busy. */
  private static final int MAX_STATEMENTS = 4;

  /** An idle sequencer looks at the store this often, to find trouble before a create does. */
  private static final Duration PROBE_PERIOD = Duration.ofSeconds(1);

  /** This limit bounds the tail of every routing replica. */
  private static final int MAX_UNPUBLISHED_ENTRIES = 4_000;

  private final Epoch epoch;
  private final CatalogLog log;
  private final LongConsumer onStored;
  private long stored;
  private long maybeStored;
  private long startedNanos;
  private long crowdedUntilNanos;

  /** The last entry that is no delete. */
  private long lastUrgent;

  private Loop.@Nullable Timer timer;
  private long dueNanos;
  private boolean writing;

  StoreWriter(Epoch epoch, LongConsumer onStored) {
    this.epoch = epoch;
    this.log = epoch.log;
    this.onStored = onStored;
    this.stored = log.last().getSequence();
    this.maybeStored = stored;
    this.crowdedUntilNanos = epoch.nanoTime();
    this.startedNanos = epoch.nanoTime() - pauseNanos();
    epoch.every(PROBE_PERIOD, this::probe);
  }

  /** No later entry can ever be found in the store, once the epoch is over. */
  long maybeStored() {
    return maybeStored;
  }

  boolean hasFullBatch() {
    return log.last().getSequence() - maybeStored >= CatalogStore.MAX_ROWS;
  }

  void onAppended(Entry entry) {
    if (!entry.hasDatabaseDeleted()) {
      lastUrgent = entry.getSequence();
    }
    if (entry.getSequence() > log.published().getSequence() + 1) {
      crowdedUntilNanos = epoch.nanoTime() + CROWD_MEMORY.toNanos();
    }
    wake();
  }

  /** Call it when more of the log has been published. */
  void wake() {
    if (writing || stored == log.last().getSequence() || mustWaitForSites()) {
      return;
    }
    long now = epoch.nanoTime();
    long waitNanos = hasFullBatch() ? 0 : Math.max(0, startedNanos + pauseNanos() - now);
    if (timer == null || dueNanos - (now + waitNanos) > 0) {
      if (timer != null) {
        timer.cancel();
      }
      dueNanos = now + waitNanos;
      timer = epoch.after(Duration.ofNanos(waitNanos), this::write);
    }
  }

  /** The opening never waits, because nothing is published before it is. */
  private boolean mustWaitForSites() {
    return log.published().getEpoch() == epoch.number
        && stored - log.published().getSequence() >= MAX_UNPUBLISHED_ENTRIES;
  }

  private long pauseNanos() {
    long least =
        PAUSE_PER_REPLICA.toNanos() * log.map().fleet().quorums().all().getLast().getWrite();
    if (epoch.nanoTime() - crowdedUntilNanos >= 0) {
      return least;
    }
    return Math.max(least, (lastUrgent > stored ? CROWDED_PAUSE : DELETES_PAUSE).toNanos());
  }

  private void write() {
    timer = null;
    writing = true;
    long after = stored;
    List<Entry> entries =
        log.entries(after, Long.MAX_VALUE, MAX_STATEMENTS * CatalogStore.MAX_ROWS);
    List<List<Entry>> batches = new ArrayList<>();
    do {
      batches.add(CatalogStore.oneOperation(entries));
      entries = entries.subList(batches.getLast().size(), entries.size());
    } while (entries.size() >= CatalogStore.MAX_ROWS);
    maybeStored = batches.getLast().getLast().getSequence();
    startedNanos = epoch.nanoTime();
    epoch.after(
        epoch.store.call(batches.size(), store -> append(store, after, batches)),
        _ -> onWritten(),
        failure -> onFailure(failure, batches.size() == 1));
  }

  private CompletableFuture<Void> append(
      CatalogStore store, long after, List<List<Entry>> batches) {
    List<Entry> first = batches.getFirst();
    List<List<Entry>> rest = batches.subList(1, batches.size());
    CompletableFuture<Void> written = store.append(epoch.number, after, first);
    return rest.isEmpty()
        ? written
        : written.thenCompose(_ -> append(store, first.getLast().getSequence(), rest));
  }

  private void onWritten() {
    stored = maybeStored;
    writing = false;
    onStored.accept(stored);
    wake();
  }

  private void onFailure(Failure failure, boolean onlyStatement) {
    if (onlyStatement && !failure.mayHaveApplied()) {
      maybeStored = stored;
    }
    epoch.end(failure);
  }

  private void probe() {
    if (writing || timer != null || epoch.nanoTime() - startedNanos < PROBE_PERIOD.toNanos()) {
      return;
    }
    long expected = stored;
    epoch.after(
        epoch.store.call(1, CatalogStore::head),
        head -> {
          if (head.epoch() != epoch.number || head.last().getSequence() != expected) {
            epoch.end(
                Code.NOT_LEADER.because("the central store is not as this sequencer left it"));
          }
        });
  }
}
