package dev.flotilla.sqlite.metadata;

import dev.flotilla.sqlite.Edition;
import dev.flotilla.sqlite.Sqlite;

/**
 * The field of a database's header in which SQLite leaves its version. We add 700 to it, to say
 * that what was computed in the database is up to date for that version, or 600 if that was by the
 * first {@link Edition}. It is 800 if the full-text indexes that no upgrade can mend have also been
 * listed. Release 0.3.0, in which no pattern matched a blob, added 500. Release 0.2.0 missed some
 * of what was computed, and left the plain version. No SQLite reads the field.
 */
public record WriterVersion(int value) {
  /** From this level on, the field can say {@link #areWordsChecked}. */
  public static final int CHECKED_WORDS_LEVEL = 6;

  private static final int CHECKED_WITH_WORDS = 800;
  private static final int CHECKED = 700;
  private static final int CHECKED_BY_FIRST_EDITION = 600;
  private static final int CHECKED_BY_RELEASE_0_3 = 500;
  private static final int SQLITE_OF_RELEASE_0_2 = 3_054_001;

  public static WriterVersion of(Sqlite library) {
    return of(library, Edition.NEWEST);
  }

  public static WriterVersion of(Sqlite library, Edition edition) {
    return new WriterVersion(
        library.versionNumber() + (edition == Edition.FIRST ? CHECKED_BY_FIRST_EDITION : CHECKED));
  }

  public Edition edition() {
    return added() < CHECKED ? Edition.FIRST : Edition.SECOND;
  }

  /** Whether each full-text index that may hold an earlier release's words has been listed. */
  public boolean areWordsChecked() {
    return added() == CHECKED_WITH_WORDS;
  }

  /** Only a value of the second edition can say so, and any other stays as it is. */
  public WriterVersion withWordsChecked(boolean areChecked) {
    return edition() == Edition.FIRST
        ? this
        : new WriterVersion(version() + (areChecked ? CHECKED_WITH_WORDS : CHECKED));
  }

  /** As SQLite writes it: 3,040,001 for 3.40.1. */
  public int version() {
    return value - added();
  }

  private int added() {
    int hundreds = value % 1000 - value % 100;
    return hundreds >= CHECKED_BY_RELEASE_0_3 ? hundreds : 0;
  }

  /** Whether all is up to date for its version, except what a LIKE or a GLOB has computed. */
  public boolean isOfRelease03() {
    return added() == CHECKED_BY_RELEASE_0_3;
  }

  /** Whether a fleet may have been the last to write the file. */
  public boolean mayBeAFleets() {
    return added() > 0 || value == SQLITE_OF_RELEASE_0_2;
  }
}
