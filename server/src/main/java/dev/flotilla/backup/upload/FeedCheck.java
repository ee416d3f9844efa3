package dev.flotilla.backup.upload;

import dev.flotilla.backup.archive.Archive;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.catalog.Entry;
import java.util.List;
import java.util.Optional;

/**
 * Compares the catalog's entries in a shard's log with the catalog's archive. A shard that was idle
 * in a history that the fleet has lost continues its own archive, so only these show the loss.
 */
final class FeedCheck {
  private final Archive catalog;

  /** A fleet that is set back begins an epoch, so the first entry of each is enough. */
  private volatile long checkedEpoch;

  FeedCheck(Archive catalog) {
    this.catalog = catalog;
  }

  /** Whether the archive has given the number of one of them to another shard's entry. */
  boolean contradicts(List<Entry> entries) {
    for (Entry entry : entries) {
      if (entry.getEpoch() > checkedEpoch) {
        if (stored(entry.getSequence())
            .filter(it -> it.getShard() != entry.getShard())
            .isPresent()) {
          return true;
        }
        checkedEpoch = entry.getEpoch();
      }
    }
    return false;
  }

  /** A damaged object says nothing about the shard, and must not stop its backup. */
  private Optional<Entry> stored(long sequence) {
    try {
      return catalog.snapshots().reversed().stream()
          .filter(snapshot -> snapshot.index() < sequence)
          .limit(1)
          .flatMap(catalog::segmentsAfter)
          .filter(it -> it.previous().getIndex() < sequence && sequence <= it.end().index())
          .limit(1)
          .flatMap(segment -> catalog.entries(segment).stream())
          .map(bytes -> Records.parse(Entry.parser(), bytes))
          .filter(entry -> entry.getSequence() == sequence)
          .findFirst();
    } catch (Failure failure) {
      if (failure.code() != Code.CONFLICT) {
        throw failure;
      }
      return Optional.empty();
    }
  }
}
