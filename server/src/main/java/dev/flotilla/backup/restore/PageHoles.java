package dev.flotilla.backup.restore;

import dev.flotilla.fleet.Shards;
import dev.flotilla.pages.Volumes;
import dev.flotilla.runtime.Failure;
import dev.flotilla.wire.backup.IndexedPart;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The parts of a shard's snapshot that could not be read, and have only pages. Applying an entry
 * reads no page, so they spoil only the families whose keys are in their ranges.
 */
final class PageHoles {
  private final int shard;
  private final Map<IndexedPart, Failure> holes = new LinkedHashMap<>();

  PageHoles(int shard) {
    this.shard = shard;
  }

  /** False if the part has other keys than pages, without which the shard cannot be loaded. */
  boolean tryAdd(IndexedPart part, Failure cause) {
    boolean arePages =
        !Shards.isLedger(shard)
            && !part.getFirstKey().isEmpty()
            && Volumes.arePages(part.getFirstKey().toByteArray(), part.getLastKey().toByteArray());
    if (arePages) {
      holes.put(part, cause);
    }
    return arePages;
  }

  /** Why a family lacks pages, if it does. */
  Optional<Failure> in(long family) {
    return holes.entrySet().stream()
        .filter(it ->
            !Volumes.areOthersPages(
                it.getKey().getFirstKey().toByteArray(),
                it.getKey().getLastKey().toByteArray(),
                family))
        .map(Map.Entry::getValue)
        .findFirst();
  }

  List<Failure> causes() {
    return List.copyOf(holes.values());
  }
}
