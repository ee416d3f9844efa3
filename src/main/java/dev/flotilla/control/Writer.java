package dev.flotilla.control;

import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Entry;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;

/** Writes the sequencer's new entries to the central store, in batches. */
final class Writer {
  /**
   * Each batch costs an fsync at the store and at every site, so small ones keep this far apart.
   */
  private static final Duration PAUSE = Duration.ofMillis(2);

  /** An idle sequencer looks at the store this often, to find trouble before a create does. */
  private static final Duration PROBE_PERIOD = Duration.ofSeconds(1);

  /** It bounds the tail of every routing replica. */
  private static final int MAX_UNPUBLISHED_ENTRIES = 4_000;

  private final Term term;
  private final CatalogLog log;
  private final LongConsumer onStored;
  private long stored;
  private long maybeStored;
  private long startedNanos;
  private boolean busy;

  Writer(Term term, LongConsumer onStored) {
    this.term = term;
    this.log = term.log;
    this.onStored = onStored;
    this.stored = log.last().getSequence();
    this.maybeStored = stored;
    this.startedNanos = term.nanoTime() - PAUSE.toNanos();
    term.every(PROBE_PERIOD, this::probe);
  }

  /** No later entry can ever be found in the store, once the term is over. */
  long maybeStored() {
    return maybeStored;
  }

  boolean hasFullBatch() {
    return log.last().getSequence() - maybeStored >= CatalogStore.MAX_ROWS;
  }

  /** Call it when the log has grown, or more of it has been published. */
  void wake() {
    if (busy || stored == log.last().getSequence() || mustWaitForSites()) {
      return;
    }
    busy = true;
    long leftNanos = hasFullBatch() ? 0 : startedNanos + PAUSE.toNanos() - term.nanoTime();
    term.after(Duration.ofNanos(Math.max(0, leftNanos)), this::write);
  }

  /** The opening never waits, because nothing is published before it is. */
  private boolean mustWaitForSites() {
    return log.published().getEpoch() == term.epoch
        && stored - log.published().getSequence() >= MAX_UNPUBLISHED_ENTRIES;
  }

  private void write() {
    long after = stored;
    List<Entry> batch =
        CatalogStore.oneOperation(log.entries(after, Long.MAX_VALUE, CatalogStore.MAX_ROWS));
    maybeStored = batch.getLast().getSequence();
    startedNanos = term.nanoTime();
    term.after(
        term.store.call(1, store -> store.append(term.epoch, after, batch)),
        _ -> onWritten(),
        this::onFailure);
  }

  private void onWritten() {
    stored = maybeStored;
    busy = false;
    onStored.accept(stored);
    wake();
  }

  private void onFailure(Failure failure) {
    if (!failure.mayHaveApplied()) {
      maybeStored = stored;
    }
    term.end(failure);
  }

  private void probe() {
    if (busy || term.nanoTime() - startedNanos < PROBE_PERIOD.toNanos()) {
      return;
    }
    long expected = stored;
    term.after(
        term.store.call(1, CatalogStore::head),
        head -> {
          if (head.epoch() != term.epoch || head.last().getSequence() != expected) {
            term.end(Code.NOT_LEADER.because("the central store is not as this sequencer left it"));
          }
        });
  }
}
