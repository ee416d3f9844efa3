package dev.flotilla.sqlite;

/**
 * What the {@link SqlFunction}s compute. Indexes store their results, so a correction that changes
 * a result makes a new edition, which a database's {@code WriterVersion} records.
 */
public enum Edition {
  /**
   * The edition of release 0.4.0, whose regular expressions confuse some cases and miss newer
   * letters.
   */
  FIRST,
  SECOND;

  public static final Edition NEWEST = SECOND;

  private static final int SECOND_LEVEL = 5;

  /** The newest that every node of a fleet at this level has. */
  public static Edition atLevel(int level) {
    return level < SECOND_LEVEL ? FIRST : SECOND;
  }
}
