package dev.flotilla.catalog;

import dev.flotilla.catalog.CatalogKeys.Subject;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.catalog.Entry;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The published deletes of databases that are the last entries about their names. A delete matters
 * to the map only until its shard has committed it. So it takes its name out of the store at once,
 * and waits here, which spares a write and, at its trimming, a read.
 *
 * <p>Deletes before {@link #first} are stored under their names instead, until they are trimmed.
 * Those are from below level 6, or have had to wait for too long.
 */
final class RecentDeletes {
  /** This bounds the memory, and what a start reads again. */
  private static final int MAX_WAITING_SEQUENCES = 128_000;

  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  private record Delete(long sequence, byte[] encoded) {}

  private final Space space;

  /** The oldest comes first. */
  private final SequencedMap<Subject, Delete> byName = new LinkedHashMap<>();

  private long first = Long.MAX_VALUE;

  RecentDeletes(Space space) {
    this.space = space;
  }

  long first() {
    return first;
  }

  /** Forgets all, and takes the deletes from {@code sequence} on. */
  void beginAt(long sequence) {
    first = sequence;
    byName.clear();
  }

  boolean takes(Entry entry) {
    return entry.hasDatabaseDeleted() && entry.getSequence() >= first;
  }

  /** This method is given every published entry, in order. */
  void onPublished(Tail.Item item) {
    if (takes(item.entry()) || Changes.isLiveDatabase(item.entry())) {
      Subject name = item.subjects().getFirst();
      byName.remove(name);
      if (takes(item.entry())) {
        byName.put(name, new Delete(item.sequence(), item.encoded()));
      }
    }
  }

  @Nullable Entry of(byte[] name) {
    Delete delete = byName.get(new Subject(name));
    return delete == null ? null : Records.parse(Entry.parser(), delete.encoded());
  }

  Stream<Entry> within(byte[] from, byte[] until) {
    return byName.entrySet().stream()
        .filter(it -> it.getKey().isWithin(from, until))
        .map(it -> Records.parse(Entry.parser(), it.getValue().encoded()));
  }

  /** Forgets those up to {@code needless}, and stores those that are far behind the log's end. */
  void settle(long needless, long published, Batch batch) {
    if (published - needless > MAX_WAITING_SEQUENCES) {
      first = Math.max(first, published - MAX_WAITING_SEQUENCES);
    }
    while (!byName.isEmpty()) {
      Map.Entry<Subject, Delete> oldest = byName.firstEntry();
      long sequence = oldest.getValue().sequence();
      if (sequence > needless) {
        if (sequence >= first) {
          return;
        }
        batch.put(space, oldest.getKey().key(), oldest.getValue().encoded());
      }
      byName.pollFirstEntry();
    }
  }
}
