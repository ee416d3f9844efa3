package dev.flotilla.transfer;

import com.google.common.base.Ascii;
import dev.flotilla.sqlite.SqliteException;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The tables that SQLite keeps for itself and behind virtual ones, as a dump loads. Exporters list
 * them as if they were ordinary ones, so a dump may create one that exists, or fill one that does
 * not.
 */
final class InternalTables {
  private static final String NAME = "(?:main\\.)?\\W?(sqlite_sequence|sqlite_stat[1-4])\\W?";
  private static final Pattern MISSING = Pattern.compile("(?i)no such table: " + NAME);
  private static final Pattern NOT_THE_DUMPS =
      Pattern.compile(
          "(?i)(?:object name reserved for internal use:|table) "
              + NAME
              + "(?: already exists| may not be dropped)?");
  private static final Pattern EXISTS = Pattern.compile("table \\W?(.+?)\\W? already exists");

  private final LocalDatabase database;
  private final Set<String> made = new HashSet<>();

  /** The tables that the dump has made, and whose inner tables it has not written to. */
  private final Set<String> created = new HashSet<>();

  InternalTables(LocalDatabase database) {
    this.database = database;
    // Only some builds of SQLite have these tables of statistics, so their rows are let go.
    execute("PRAGMA writable_schema = ON");
    execute("CREATE TEMP TABLE sqlite_stat2 (tbl, idx, sampleno, sample)");
    execute("CREATE TEMP TABLE sqlite_stat3 (tbl, idx, neq, nlt, ndlt, sample)");
    execute("CREATE TEMP TABLE sqlite_stat4 (tbl, idx, neq, nlt, ndlt, sample)");
    execute("PRAGMA writable_schema = OFF");
  }

  /** Whether a statement failed for creating or dropping one of them, and can be passed over. */
  boolean isNeedless(SqliteException error) {
    Matcher exists = EXISTS.matcher(error.getMessage());
    return NOT_THE_DUMPS.matcher(error.getMessage()).matches()
        || (exists.matches() && isShadow(exists.group(1)));
  }

  /** Makes the one whose lack failed a statement. False if that was not the cause. */
  boolean supply(SqliteException error) {
    Matcher missing = MISSING.matcher(error.getMessage());
    if (!missing.matches() || !made.add(Ascii.toLowerCase(missing.group(1)))) {
      return false;
    }
    if (Ascii.equalsIgnoreCase(missing.group(1), "sqlite_sequence")) {
      execute("CREATE TABLE \"flotilla counter\" (id INTEGER PRIMARY KEY AUTOINCREMENT)");
      execute("DROP TABLE \"flotilla counter\"");
    } else {
      execute("ANALYZE sqlite_schema");
    }
    return true;
  }

  void onCreate(String table) {
    created.add(table);
  }

  /**
   * DB Browser fills a virtual table, and then the tables behind it too. Theirs is the exact copy,
   * so what the first step put there goes.
   */
  void beforeInsert(String table) {
    int split = table.lastIndexOf('_');
    String owner = table.substring(0, Math.max(0, split));
    if (!created.contains(owner) || !isShadow(table)) {
      return;
    }
    created.remove(owner);
    // A full-text table writes what it has held back.
    execute("SAVEPOINT flush");
    execute("RELEASE flush");
    for (String shadow :
        database.column("SELECT name FROM pragma_table_list WHERE type = 'shadow'")) {
      if (shadow.lastIndexOf('_') == split && shadow.startsWith(owner)) {
        execute("DELETE FROM " + SqlText.name(shadow));
      }
    }
  }

  private boolean isShadow(String table) {
    return database
        .column("SELECT type FROM pragma_table_list WHERE name = ?", table)
        .contains("shadow");
  }

  /** A dump that adds its counters to those that its rows made leaves two, and SQLite reads one. */
  void finish() {
    if (database.number("SELECT count(*) FROM sqlite_schema WHERE name = 'sqlite_sequence'") > 0) {
      execute(
          """
          DELETE FROM sqlite_sequence WHERE rowid NOT IN (
            SELECT id FROM (SELECT rowid AS id, max(seq + 0) FROM sqlite_sequence GROUP BY name))
          """);
    }
  }

  private void execute(String sql) {
    database.connection().execute(sql);
  }
}
