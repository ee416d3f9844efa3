package dev.flotilla.catalog;

import com.google.protobuf.ByteString;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Sample;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a sample of the scrub gives reason to look at again. Finding it takes hundreds of reads, so
 * it is found in a snapshot, away from the loop.
 *
 * @param differing the sample's entries that are not stored as they are, or not under each subject
 * @param orphans of the next names, those whose entry is not stored
 * @param nextName where the next search for those begins
 */
record Discrepancies(List<Entry> differing, List<Entry> orphans, ByteString nextName) {
  static final ByteString FIRST_NAME = ByteString.copyFrom(CatalogKeys.NAMES);

  private static final int NAMES_PER_SAMPLE = 100;

  static Discrepancies find(View view, Space space, Sample sample, ByteString fromName) {
    List<Entry> differing =
        sample.getCurrentList().stream().filter(entry -> differs(view, space, entry)).toList();
    List<Entry> orphans = new ArrayList<>();
    try (View.Scan scan =
        view.stream(space, fromName.toByteArray(), Key.after(CatalogKeys.NAMES))) {
      for (int i = 0; i < NAMES_PER_SAMPLE; i++) {
        if (!scan.next()) {
          return new Discrepancies(differing, orphans, FIRST_NAME);
        }
        Entry entry = Records.parse(Entry.parser(), scan.value());
        if (view.get(space, CatalogKeys.entry(entry.getSequence())) == null) {
          orphans.add(entry);
        }
      }
      return new Discrepancies(differing, orphans, ByteString.copyFrom(Key.next(scan.key())));
    }
  }

  private static boolean differs(View view, Space space, Entry entry) {
    return Stream.concat(
            Stream.of(CatalogKeys.entry(entry.getSequence())), CatalogKeys.subjects(entry).stream())
        .anyMatch(key -> !entry.equals(Records.get(view, space, key, Entry.parser())));
  }
}
