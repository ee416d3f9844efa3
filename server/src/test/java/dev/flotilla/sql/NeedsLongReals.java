package dev.flotilla.sql;

import dev.flotilla.sqlite.Sqlite;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import org.junit.jupiter.api.condition.EnabledIf;

/** Marks a test of a real's new spelling. Arm's SQLite still spells reals as 3.40 did. */
@Retention(RetentionPolicy.RUNTIME)
@EnabledIf("dev.flotilla.sql.NeedsLongReals$Library#hasLongReals")
public @interface NeedsLongReals {
  /** The condition. */
  final class Library {
    private Library() {}

    static boolean hasLongReals() {
      return Sqlite.load().versionNumber() >= Sqlite.FIRST_WITH_LONG_REALS;
    }
  }
}
