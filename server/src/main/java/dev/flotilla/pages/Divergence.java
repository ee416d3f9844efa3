package dev.flotilla.pages;

import static dev.flotilla.storage.Space.STATE;

import com.google.common.collect.Sets;
import dev.flotilla.storage.View;
import dev.flotilla.wire.pages.Volume;
import java.util.BitSet;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongFunction;

/**
 * Finds the pages in which two contents of one family may differ, without reading a page. They are
 * those that either line wrote after it left the last layer that both have, and those that this
 * layer wrote between the two versions of it. Make it on the loop, and ask it off the loop.
 */
public final class Divergence {
  /** The last version that a content sees of each of its layers, its own first. */
  public record Line(SequencedMap<Long, Long> versions) {}

  private final View store;
  private final PageKeys keys;

  /** The layers that only one line has. They are branches, if the lines have a layer in common. */
  private final Set<Long> branches;

  private final boolean related;
  private final long earlierVersion;
  private final long laterVersion;

  /** The history of the last layer in common, unless its database has been deleted. */
  private final Optional<History> history;

  Divergence(
      View store, PageKeys keys, Line one, Line other, LongFunction<Optional<Volume>> liveVolumes) {
    this.store = store;
    this.keys = keys;
    this.branches = Sets.symmetricDifference(one.versions().keySet(), other.versions().keySet());
    Optional<Long> common =
        one.versions().keySet().stream().filter(other.versions()::containsKey).findFirst();
    long oneVersion = common.map(one.versions()::get).orElse(0L);
    long otherVersion = common.map(other.versions()::get).orElse(0L);
    this.related = common.isPresent();
    this.earlierVersion = Math.min(oneVersion, otherVersion);
    this.laterVersion = Math.max(oneVersion, otherVersion);
    this.history =
        common.flatMap(layer ->
            liveVolumes.apply(layer).map(volume -> new History(store, keys, layer, volume)));
  }

  /** Empty if any page may differ, as far as is known. */
  public Optional<BitSet> pages() {
    if (!related) {
      return Optional.empty();
    }
    Optional<BitSet> pages =
        earlierVersion == laterVersion
            ? Optional.of(new BitSet())
            : history.flatMap(it -> it.pagesWritten(earlierVersion, laterVersion));
    pages.ifPresent(found -> branches.forEach(layer -> addWritten(layer, found)));
    return pages;
  }

  private void addWritten(long branch, BitSet pages) {
    try (View.Scan scan = store.scanPrefix(STATE, keys.written(branch))) {
      while (scan.next()) {
        pages.set(PageKeys.pageOf(scan.key()));
      }
    }
  }
}
