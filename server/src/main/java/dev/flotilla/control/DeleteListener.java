package dev.flotilla.control;

import dev.flotilla.wire.catalog.Database;

/** Hears of each database that the sequencer deletes with no call of its own. */
public interface DeleteListener {
  /** {@code isWithAccount} is false if it has expired. */
  void onDeleted(String slug, Database database, boolean isWithAccount);
}
