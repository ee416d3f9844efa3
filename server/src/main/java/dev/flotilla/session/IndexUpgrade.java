package dev.flotilla.session;

import dev.flotilla.sqlite.ComputedIndexes;

/**
 * Brings the {@link ComputedIndexes} of a database that an older SQLite has written up to date, in
 * one transaction before any of the tenant's statements. Its commit leaves this SQLite's version in
 * page 1, so it is done once.
 */
final class IndexUpgrade {
  private final Runner runner;
  private final Terms terms;

  IndexUpgrade(Runner runner, Terms terms) {
    this.runner = runner;
    this.terms = terms;
  }

  /** False if the write lock is busy, and it has to be run again. */
  boolean run() {
    OwnStatements sql = new OwnStatements(runner, terms);
    terms.setUpkeep(true);
    try {
      ComputedIndexes indexes = new ComputedIndexes(sql::column);
      if (!indexes.exist()) {
        runner.schema().onNoIndexToUpgrade();
        return true;
      }
      terms.beforeLongWork();
      if (!sql.tryRun("BEGIN IMMEDIATE")) {
        return false;
      }
      indexes.rebuildStale();
      // So that there is something to commit.
      sql.tryRaiseSchemaVersion();
      sql.run("COMMIT");
      return true;
    } catch (SqlFailure failure) {
      runner.rollBack();
      throw failure.during("rebuilding the indexes on expressions for a newer SQLite");
    } finally {
      terms.setUpkeep(false);
    }
  }
}
