package dev.flotilla.transfer;

import com.google.common.base.Ascii;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.text.Quote;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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

  /** For each virtual table, the tables that its CREATE made, until the dump writes to one. */
  private final Map<String, List<String>> untouched = new HashMap<>();

  /** The tables that held a virtual table's rows, were emptied, and have been given none since. */
  private final Set<String> emptied = new HashSet<>();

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

  /**
   * Python's {@code iterdump()} declares a virtual table through {@code writable_schema}, and lists
   * its rows before the tables behind it, which have them too. True for an INSERT of such a row.
   */
  boolean isCopiedLater(SqliteException error, String statement) {
    String table = error.getMessage().replaceFirst("^no such table: ", "");
    return table.length() < error.getMessage().length()
        && !targetOf(statement).isEmpty()
        && database
            .column(
                "SELECT rootpage FROM sqlite_schema WHERE type = 'table' AND (name = ?1 OR"
                    + " instr(name, ?1 || '_') = 1)",
                table)
            .equals(List.of("0"));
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

  /** Runs a CREATE TABLE, and notes what else it makes. */
  void create(String table, Runnable statement) {
    String last = database.column("SELECT ifnull(max(rowid), 0) FROM sqlite_schema").getFirst();
    statement.run();
    List<String> tables =
        database.column("SELECT name FROM sqlite_schema WHERE type = 'table' AND rowid > " + last);
    if (tables.contains(table)) {
      untouched.put(table, tables.stream().filter(name -> name.startsWith(table + "_")).toList());
    }
  }

  /**
   * DB Browser fills a virtual table, and then the tables behind it too. Theirs is the exact copy,
   * so what the first step put there goes.
   *
   * @param inserted the first table that SQLite named for an insert. An R-tree that connects
   *     compiles some of its own, so only the statement's text can tell.
   */
  void beforeInsert(String inserted, Statement statement) {
    if (!untouched.getOrDefault(ownerOf(inserted), List.of()).contains(inserted)
        && !emptied.contains(inserted)) {
      return;
    }
    String target = targetOf(statement.sql());
    List<String> shadows = untouched.getOrDefault(ownerOf(inserted), List.of());
    if (shadows.stream().anyMatch(name -> Ascii.equalsIgnoreCase(name, target))
        && isShadow(inserted)) {
      untouched.remove(ownerOf(inserted));
      // A full-text table writes what it has held back.
      execute("SAVEPOINT flush");
      execute("RELEASE flush");
      shadows.stream().filter(this::isShadow).forEach(this::empty);
    }
    emptied.removeIf(name -> Ascii.equalsIgnoreCase(name, target));
  }

  private void empty(String shadow) {
    execute("DELETE FROM main." + Quote.name(shadow));
    if (database.connection().changes() > 0
        && (shadow.endsWith("_content") || shadow.endsWith("_rowid"))) {
      emptied.add(shadow);
    }
  }

  private static String ownerOf(String table) {
    return table.substring(0, Math.max(0, table.lastIndexOf('_')));
  }

  /** The table of an INSERT, or empty for any other statement. */
  static String targetOf(String sql) {
    SqlTokens tokens = new SqlTokens(sql.substring(DumpText.gapBefore(sql)));
    if (!tokens.skip("INSERT") && !tokens.skip("REPLACE")) {
      return "";
    }
    while (!tokens.skip("INTO") && !tokens.isAt("")) {
      tokens.next();
    }
    String name = tokens.next();
    return SqlTokens.unquote(tokens.skip(".") ? tokens.next() : name);
  }

  private boolean isShadow(String table) {
    return database
        .column("SELECT type FROM temp.pragma_table_list WHERE name = ?", table)
        .contains("shadow");
  }

  void finish() {
    if (!emptied.isEmpty()) {
      throw Code.BAD_REQUEST.because(
          "the dump fills the virtual table %s, and then only some of the tables behind it; leave those out"
              .formatted(ownerOf(emptied.iterator().next())));
    }
    // A dump that adds its counters to those that its rows made leaves two, and SQLite reads one.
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
