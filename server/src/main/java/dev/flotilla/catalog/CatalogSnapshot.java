package dev.flotilla.catalog;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.feed.Horizon;
import java.util.ArrayList;
import java.util.List;

/** A log's published entries as they were at one moment, for one thread at a time to read. */
public final class CatalogSnapshot implements AutoCloseable {
  private final Store.Snapshot snapshot;
  private final Space space;
  private final long published;
  private final ShardIndex index;
  private final Horizon horizon;
  private long given;

  CatalogSnapshot(
      Store.Snapshot snapshot, Space space, long published, Horizon horizon, ShardIndex index) {
    this.horizon = horizon;
    this.index = index;
    this.snapshot = snapshot;
    this.space = space;
    this.published = published;
  }

  /** About {@code maxBytes} of the encoded entries that it has not given yet. */
  public List<ByteString> next(int maxBytes) {
    List<ByteString> entries = new ArrayList<>();
    try (View.Scan scan =
        snapshot.scan(space, CatalogKeys.entry(given + 1), CatalogKeys.entry(published + 1))) {
      for (long bytes = 0; bytes < maxBytes && scan.next(); bytes += entries.getLast().size()) {
        entries.add(unsafeWrap(scan.value()));
        given = CatalogKeys.sequenceOf(scan.key());
      }
    }
    return entries;
  }

  /** All entries of one shard. */
  public List<Entry> entriesOf(int shard) {
    List<Entry> entries = new ArrayList<>();
    index.forEach(
        snapshot,
        shard,
        0,
        published,
        sequence -> {
          Entry entry = Records.get(snapshot, space, CatalogKeys.entry(sequence), Entry.parser());
          if (ShardIndex.isThere(entry, sequence, horizon)) {
            entries.add(requireNonNull(entry));
          }
          return true;
        });
    return entries;
  }

  /** Of the routes that a shard's entries brought to it, the databases that are moving away. */
  public List<Database> leaving(List<Entry> entries) {
    List<Database> leaving = new ArrayList<>();
    for (Entry entry : entries) {
      Route joined = Changes.joining(entry);
      if (joined != null) {
        Database database = Changes.database(entry);
        byte[] key = CatalogKeys.database(database.getAccount(), database.getName());
        Entry latest = Records.get(snapshot, space, key, Entry.parser());
        if (latest != null && latest.getMoveStarted().getRoute().equals(joined)) {
          leaving.add(latest.getMoveStarted());
        }
      }
    }
    return leaving;
  }

  @Override
  public void close() {
    snapshot.close();
  }
}
