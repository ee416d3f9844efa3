package dev.flotilla.sql.schema;

/** Why a database's indexes are due for an upgrade. */
public enum UpgradeNeed {
  NONE,
  /**
   * Release 0.2.0 wrote the database with this very SQLite, and may have missed indexes from an
   * older one.
   */
  SECOND_LOOK,
  /** Release 0.3.0 wrote it with this very SQLite, so only {@link PatternIndexes} are in doubt. */
  PATTERNS,
  /**
   * The database's regular expressions were computed by their first edition, and nothing else is in
   * doubt.
   */
  REGULAR_EXPRESSIONS,
  OLDER_SQLITE,
  /** All else is up to date, but it may have {@link DoubtfulWords}. This follows any other need. */
  WORDS;

  public boolean isOnlyForPatterns() {
    return this == PATTERNS || this == REGULAR_EXPRESSIONS;
  }
}
