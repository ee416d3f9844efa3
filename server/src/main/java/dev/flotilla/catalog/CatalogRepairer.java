package dev.flotilla.catalog;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Loop;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Sample;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A routing replica's side of the scrub. It compares samples of the central store with its own disk
 * and mends the routes that differ. A sample is small, and that limits the rate of repairs.
 */
public final class CatalogRepairer {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogRepairer.class);
  private static final int NAMES_PER_SAMPLE = 100;
  private static final int MAX_SUSPECTS = 1_000;

  /** The entries and names of one turn. Each takes a few reads of the store, while queries wait. */
  private static final int STEP = 5;

  private final Loop loop;
  private final Store store;
  private final Space space;
  private final CatalogLog log;
  private final Counter mended;

  /** Names whose entry is not in this log. The sample that covers the entry will decide. */
  private final TreeMap<Long, Entry> suspects = new TreeMap<>();

  private byte[] nextName = CatalogKeys.NAMES;

  public CatalogRepairer(NodeContext context, Space space, CatalogLog log) {
    this.loop = context.loop();
    this.store = context.store();
    this.space = space;
    this.log = log;
    this.mended = context.metrics().counter("flotilla.routing.mended");
  }

  /** Starts on a sample. It takes a few turns of the loop. */
  public void compare(Sample sample) {
    compare(sample, 0);
  }

  /**
   * There is no verdict once this log has been trimmed past the sample's time, since it might then
   * have forgotten a later delete.
   */
  private void compare(Sample sample, int done) {
    if (!log.isWhole()
        || log.published().getSequence() < sample.getThrough()
        || log.horizon().getTrimmed() > sample.getAsOf()) {
      return;
    }
    if (done >= Math.max(NAMES_PER_SAMPLE, sample.getCurrentCount())) {
      removeSuspects(sample);
      return;
    }
    findSuspects();
    Batch batch = new Batch();
    sample.getCurrentList().stream()
        .skip(done)
        .limit(STEP)
        .forEach(entry -> restore(entry, sample.getAsOf(), batch));
    if (!batch.isEmpty()) {
      store.write(batch);
    }
    loop.schedule(Duration.ZERO, () -> compare(sample, done + STEP));
  }

  private void removeSuspects(Sample sample) {
    Map<Long, Entry> covered = suspects.subMap(sample.getAfter(), false, sample.getThrough(), true);
    covered.values().stream()
        .filter(suspect -> !sample.getPresentList().contains(suspect.getSequence()))
        .forEach(this::remove);
    covered.clear();
  }

  private void restore(Entry entry, long asOf, Batch batch) {
    int changesBefore = batch.changes().size();
    if (!entry.equals(log.entry(entry.getSequence()))) {
      batch.put(space, CatalogKeys.entry(entry.getSequence()), entry.toByteArray());
    }
    for (byte[] subject : CatalogKeys.subjects(entry)) {
      Entry stored = log.map().stored(subject);
      if (stored == null || (stored.getSequence() <= asOf && !stored.equals(entry))) {
        batch.put(space, subject, entry.toByteArray());
      }
    }
    if (batch.changes().size() > changesBefore) {
      report("Restored entry {} from the central store", entry);
    }
  }

  private void remove(Entry suspect) {
    Batch batch = new Batch();
    for (byte[] subject : CatalogKeys.subjects(suspect)) {
      if (suspect.equals(log.map().stored(subject))) {
        batch.delete(space, subject);
      }
    }
    if (!batch.isEmpty()) {
      store.write(batch);
      report("Removed the route of entry {}, which the central store no longer holds", suspect);
    }
  }

  private void findSuspects() {
    try (View.Scan scan = store.scan(space, nextName, Key.after(CatalogKeys.NAMES))) {
      for (int i = 0; i < STEP; i++) {
        if (!scan.next()) {
          nextName = CatalogKeys.NAMES;
          return;
        }
        nextName = Key.next(scan.key());
        Entry entry = Records.parse(Entry.parser(), scan.value());
        if (suspects.size() < MAX_SUSPECTS && log.entry(entry.getSequence()) == null) {
          suspects.put(entry.getSequence(), entry);
        }
      }
    }
  }

  private void report(String message, Entry entry) {
    mended.increment();
    LOG.warn(message, entry.getSequence());
  }
}
