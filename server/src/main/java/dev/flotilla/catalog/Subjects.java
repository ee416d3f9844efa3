package dev.flotilla.catalog;

import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Entry;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The last entry about each subject: the published ones on disk, with a tail laid over them. */
record Subjects(Store store, Space space, Tail tail) {
  @Nullable Entry latest(byte[] subject) {
    Entry unpublished = tail.latest(subject, null);
    return unpublished != null ? unpublished : stored(subject);
  }

  @Nullable Entry stored(byte[] subject) {
    return Records.get(store, space, subject, Entry.parser());
  }

  /** The first wanted entries whose subjects have {@code prefix}. */
  List<Entry> range(byte[] prefix, Predicate<Entry> wanted, int limit) {
    return range(prefix, Key.after(prefix), wanted, limit);
  }

  List<Entry> range(byte[] from, byte[] until, Predicate<Entry> wanted, int limit) {
    try (View.Scan scan = store.scan(space, from, until)) {
      return merge(scan, tail.subjects(from, until), wanted, limit);
    }
  }

  static List<Entry> merge(
      View.Scan published, Map<byte[], Entry> unpublished, Predicate<Entry> wanted, int limit) {
    TreeMap<byte[], Entry> found = new TreeMap<>(Arrays::compareUnsigned);
    while (found.size() < limit && published.next()) {
      Entry entry = Records.parse(Entry.parser(), published.value());
      if (wanted.test(entry) && !unpublished.containsKey(published.key())) {
        found.put(published.key(), entry);
      }
    }
    found.putAll(unpublished);
    return found.values().stream().filter(wanted).limit(limit).toList();
  }
}
