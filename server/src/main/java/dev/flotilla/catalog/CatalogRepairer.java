package dev.flotilla.catalog;

import com.google.protobuf.ByteString;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Futures;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Sample;
import io.micrometer.core.instrument.Counter;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A routing replica's side of the scrub. It compares samples of the central store with its own disk
 * and mends the routes that differ. A sample is small, and that limits the rate of repairs.
 */
public final class CatalogRepairer {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogRepairer.class);
  private static final int MAX_SUSPECTS = 1_000;

  private final NodeContext context;
  private final Store store;
  private final Space space;
  private final CatalogLog log;
  private final Counter mended;

  /** Names whose entry is not in this log. The sample that covers the entry will decide. */
  private final TreeMap<Long, Entry> suspects = new TreeMap<>();

  private ByteString nextName = Discrepancies.FIRST_NAME;

  public CatalogRepairer(NodeContext context, Space space, CatalogLog log) {
    this.context = context;
    this.store = context.store();
    this.space = space;
    this.log = log;
    this.mended = context.metrics().counter("flotilla.routing.mended");
  }

  /** Starts on a sample. */
  public void compare(Sample sample) {
    if (!canJudge(sample)) {
      return;
    }
    Store.Snapshot snapshot = store.snapshot();
    ByteString fromName = nextName;
    Supplier<Discrepancies> search =
        () -> {
          try (snapshot) {
            return Discrepancies.find(snapshot, space, sample, fromName);
          }
        };
    Futures.on(context.loop(), context.offload(search), found -> mend(sample, found));
  }

  /**
   * There is no verdict once the map might have forgotten a delete from after the sample's time.
   */
  private boolean canJudge(Sample sample) {
    return log.isWhole()
        && log.published().getSequence() >= sample.getThrough()
        && log.forgottenDeletes() <= sample.getAsOf();
  }

  /** The log has gone on since the snapshot, so each discrepancy is judged again. */
  private void mend(Sample sample, Discrepancies found) {
    if (!canJudge(sample)) {
      return;
    }
    nextName = found.nextName();
    found.orphans().stream()
        .limit(MAX_SUSPECTS - suspects.size())
        .filter(entry -> log.entry(entry.getSequence()) == null)
        .forEach(entry -> suspects.put(entry.getSequence(), entry));
    found.differing().forEach(entry -> restore(entry, sample.getAsOf()));
    removeSuspects(sample);
  }

  private void removeSuspects(Sample sample) {
    Map<Long, Entry> covered = suspects.subMap(sample.getAfter(), false, sample.getThrough(), true);
    covered.values().stream()
        .filter(suspect -> !sample.getPresentList().contains(suspect.getSequence()))
        .forEach(this::remove);
    covered.clear();
  }

  private void restore(Entry entry, long asOf) {
    Batch batch = new Batch();
    if (!entry.equals(log.entry(entry.getSequence()))) {
      batch.put(space, CatalogKeys.entry(entry.getSequence()), entry.toByteArray());
    }
    for (byte[] subject : CatalogKeys.subjects(entry)) {
      Entry stored = log.map().published(subject);
      if (stored != null && stored.getSequence() > asOf) {
        break; // A later entry has decided the other subjects too.
      }
      if (!entry.equals(stored)) {
        batch.put(space, subject, entry.toByteArray());
      }
    }
    if (!batch.isEmpty()) {
      store.write(batch);
      report("Restored entry {} from the central store", entry);
    }
  }

  private void remove(Entry suspect) {
    Batch batch = new Batch();
    for (byte[] subject : CatalogKeys.subjects(suspect)) {
      if (suspect.equals(log.map().published(subject))) {
        batch.delete(space, subject);
      }
    }
    if (!batch.isEmpty()) {
      store.write(batch);
      report("Removed the route of entry {}, which the central store no longer holds", suspect);
    }
  }

  private void report(String message, Entry entry) {
    log.map().publishedAccounts().forget(entry);
    mended.increment();
    LOG.warn(message, entry.getSequence());
  }
}
