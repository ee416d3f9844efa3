package dev.flotilla.session;

import org.jspecify.annotations.Nullable;

/**
 * A CREATE INDEX in a database with stored columns. One may hold what an older SQLite computed, and
 * then needs {@link WriteStops} from the moment that an index rests on it.
 *
 * @param start has the runner start the tenant's statement again
 */
record CreateIndex(String index, Runnable start) implements CompoundStatement {
  /** Takes the place of the statement that the runner has just started, if that is one. */
  static @Nullable CreateIndex inPlaceOfStarted(Runner runner, Runnable start) {
    String index = runner.newIndexBesideStoredColumns();
    if (index == null) {
      return null;
    }
    runner.dropStatement();
    return new CreateIndex(index, start);
  }

  @Override
  public boolean runParts(Runner runner, OwnStatements sql) {
    start.run();
    if (!runner.advance()) {
      runner.dropStatement();
      return false;
    }
    WriteStops.protectIndex(sql.upkeep(), index);
    return true;
  }
}
