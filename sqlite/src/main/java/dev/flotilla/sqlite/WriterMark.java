package dev.flotilla.sqlite;

/**
 * The field of a database's header in which SQLite leaves its version. We add 500 to it, to say
 * that what was computed in the database is up to date for that version. Release 0.2.0 missed some
 * of that, and left the plain version. No SQLite reads the field.
 */
public record WriterMark(int value) {
  private static final int CHECKED = 500;
  private static final int SQLITE_OF_RELEASE_0_2 = 3_054_001;

  public static WriterMark of(Sqlite library) {
    return new WriterMark(library.versionNumber() + CHECKED);
  }

  /** As SQLite writes it: 3,040,001 for 3.40.1. */
  public int version() {
    return value % 1000 >= CHECKED ? value - CHECKED : value;
  }

  /** Whether a fleet may have been the last to write the file. */
  public boolean mayBeAFleets() {
    return value != version() || value == SQLITE_OF_RELEASE_0_2;
  }
}
