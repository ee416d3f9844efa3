package dev.flotilla.catalog;

import com.google.common.primitives.Bytes;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Group;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Published entries that a replica has had from the shards, ahead of its log. They have gaps, so
 * they can show that something exists, and never that it does not. Each is kept under {@code H} and
 * its subject, until the log has passed them all.
 */
public final class Hints {
  private static final byte[] TAG = {'H'};

  private final Store store;
  private final Space space;
  private final CatalogLog log;

  /** The sequence number of the latest, or 0. */
  private long last;

  public Hints(Store store, Space space, CatalogLog log) {
    this.store = store;
    this.space = space;
    this.log = log;
    try (View.Scan earlier = store.scanPrefix(space, TAG)) {
      if (earlier.next()) {
        clear();
      }
    }
  }

  public void add(List<Entry> entries) {
    Batch batch = new Batch();
    for (Entry entry : entries) {
      last = Math.max(last, entry.getSequence());
      for (byte[] subject : CatalogKeys.subjects(entry)) {
        if (entry.equals(later(entry, subject))) {
          batch.put(space, Bytes.concat(TAG, subject), entry.toByteArray());
        }
      }
    }
    if (!batch.isEmpty()) {
      store.write(batch);
    }
  }

  public void dropIfPassed() {
    if (last != 0 && !isAhead()) {
      clear();
    }
  }

  /** The entry about a name, if it is later than {@code logged}. Otherwise {@code logged}. */
  public @Nullable Entry database(@Nullable Entry logged, long account, String name) {
    return later(logged, CatalogKeys.database(account, name));
  }

  /** The entry about an account, if it is later than {@code logged}. Otherwise {@code logged}. */
  public @Nullable Entry account(@Nullable Entry logged, long id) {
    return later(logged, CatalogKeys.account(id));
  }

  /** The account's groups that have been made or changed since the log's published end. */
  public List<Group> groups(long account) {
    if (!isAhead()) {
      return List.of();
    }
    return new Subjects(store, space, new Tail())
            .range(
                Bytes.concat(TAG, CatalogKeys.group(account, "")), this::isNews, Integer.MAX_VALUE)
            .stream()
            .map(Changes::group)
            .toList();
  }

  private @Nullable Entry later(@Nullable Entry known, byte[] subject) {
    Entry hint =
        isAhead() ? Records.get(store, space, Bytes.concat(TAG, subject), Entry.parser()) : null;
    return hint != null
            && isNews(hint)
            && (known == null || hint.getSequence() > known.getSequence())
        ? hint
        : known;
  }

  private boolean isNews(Entry hint) {
    return hint.getSequence() > log.published().getSequence();
  }

  private boolean isAhead() {
    return last > log.published().getSequence();
  }

  private void clear() {
    last = 0;
    store.write(new Batch().deleteRange(space, TAG, Key.after(TAG)));
  }
}
