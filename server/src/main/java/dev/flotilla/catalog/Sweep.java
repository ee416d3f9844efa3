package dev.flotilla.catalog;

import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Horizon;
import java.util.ArrayList;
import java.util.List;

/** The two passes that follow a log, each at its own distance, and remove what is obsolete. */
public enum Sweep {
  /** Removes what only a slow reader could still want. */
  TRIM,
  /** A day later, removes what was retained for its idempotency key. */
  EXPIRE;

  /** The last entry that this pass has dealt with. */
  public long cursor(Horizon horizon) {
    return this == TRIM ? horizon.getTrimmed() : horizon.getExpired();
  }

  public Horizon advance(Horizon horizon, long sequence) {
    Horizon.Builder next = horizon.toBuilder();
    return (this == TRIM ? next.setTrimmed(sequence) : next.setExpired(sequence)).build();
  }

  /** The sequence numbers of the entries that this pass removes on reaching {@code entry}. */
  public List<Long> obsolete(Entry entry) {
    List<Long> obsolete = new ArrayList<>(2);
    if (entry.getRetained() == (this == EXPIRE)) {
      obsolete.addAll(entry.getReplacesList());
      if (Changes.leavesNothing(entry)) {
        obsolete.add(entry.getSequence());
      }
    }
    return obsolete;
  }
}
