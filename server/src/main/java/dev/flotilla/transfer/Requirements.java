package dev.flotilla.transfer;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sql.schema.FullTextIndexes;
import dev.flotilla.sql.schema.GeneratedColumns;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sql.text.TextTally;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.text.Quote;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Refuses a schema that needs a function, a collation, a module or a tokenizer that we lack. SQLite
 * looks those up only when a statement needs them. So this compiles each kind of statement on each
 * table and view, on a connection that has what a tenant's has.
 */
final class Requirements {
  private static final Pattern LACKING =
      Pattern.compile(
          "no such (function|collation sequence|module|tokenizer)|unknown (function|tokenizer)"
              + "|wrong number of arguments to function");
  private static final Pattern NO_TABLE = Pattern.compile("no such table: (?:main\\.)?(.*)");

  private final LocalDatabase database;
  private final TextTally tally = new TextTally();

  /** The names, in lower case, that views and triggers may use as table-valued functions. */
  private final Set<String> tableFunctions = new HashSet<>();

  private Requirements(LocalDatabase database) {
    this.database = database;
  }

  static void check(LocalDatabase database) {
    // A foreign key whose parent is missing would hide every other error.
    database.connection().execute("PRAGMA foreign_keys = OFF");
    new Requirements(database).checkAll();
    database.connection().execute("PRAGMA foreign_keys = ON");
  }

  /** An app's own function is lacking too if ours of that name computes other values. */
  static void checkStoredValues(LocalDatabase database) {
    for (GeneratedColumns generated : GeneratedColumns.withStored(database.upkeep())) {
      Set<String> functions = generated.addedFunctionsBehindStale();
      if (!functions.isEmpty()) {
        throw Code.BAD_REQUEST.because(
            ("a stored column of %s holds other values than Flotilla's %s() gives. To keep them,"
                 + " make it an ordinary column first; to have them computed again, import a dump")
                .formatted(generated.table(), String.join("() or ", functions)));
      }
    }
  }

  private void checkAll() {
    database
        .column("SELECT sql FROM sqlite_schema WHERE type IN ('view', 'trigger')")
        .forEach(this::noteTableFunctions);
    for (List<String> object :
        database.rows(
            """
            SELECT iif(type = 'table' AND rootpage = 0, 'virtual table', type), name
            FROM sqlite_schema WHERE type IN ('table', 'view')
            """)) {
      checkStatements("the %s %s".formatted(object.get(0), object.get(1)), object.get(1));
    }
    new FullTextIndexes(database.upkeep()).tables().forEach(this::checkFullText);
  }

  private void noteTableFunctions(String definition) {
    for (SqlTokens tokens = new SqlTokens(definition); !tokens.isAt(""); ) {
      if (tokens.skip("FROM") || tokens.skip("JOIN") || tokens.skip(",") || tokens.skip("IN")) {
        String name = tokens.next();
        if (tokens.isAt("(") && tableFunctions.add(Ascii.toLowerCase(SqlTokens.unquote(name)))) {
          tally.add(name);
        }
      } else {
        tokens.next();
      }
    }
  }

  private void checkStatements(String subject, String name) {
    String table = "main." + Quote.name(name);
    attempt(subject + " cannot be used", () -> compile("SELECT * FROM " + table));
    attempt(
        "an INSERT into " + subject + " would fail",
        () -> compile("INSERT INTO " + table + " DEFAULT VALUES"));
    attempt(
        "an UPDATE of " + subject + " would fail",
        () -> compile("UPDATE " + table + " SET " + settingEveryColumn(name)));
    attempt("a DELETE from " + subject + " would fail", () -> compile("DELETE FROM " + table));
  }

  private String settingEveryColumn(String table) {
    return database.column("SELECT name FROM temp.pragma_table_info(?, 'main')", table).stream()
        .map(column -> Quote.name(column) + " = NULL")
        .collect(joining(", "));
  }

  /** These tables look up their tokenizer, ranking and compression only as a statement runs. */
  private void checkFullText(FullTextIndexes.Table table) {
    String failure = "the virtual table " + table.name() + " cannot be used";
    if (table.isFts5()) {
      String search =
          "SELECT 1 FROM main.%s('flotilla') ORDER BY rank LIMIT 1"
              .formatted(Quote.name(table.name()));
      attempt(failure, () -> database.column(search));
    }
    for (SqlTokens tokens = new SqlTokens(table.module()); !tokens.isAt(""); tokens.next()) {
      if (tokens.skip("compress", "=") || tokens.skip("uncompress", "=")) {
        String function = Quote.name(SqlTokens.unquote(tokens.next()));
        attempt(failure, () -> compile("SELECT " + function + "('')"));
      }
    }
  }

  private void compile(String sql) {
    database.prepare(sql).close();
  }

  /** Any other error, as in a view of a table that was dropped, is the same where the file was. */
  private void attempt(String failure, Runnable use) {
    try {
      use.run();
    } catch (SqliteException e) {
      if (e.getCause() != null && !LocalDatabase.isAboutData(e)) {
        throw e;
      }
      if (isLacking(e.getMessage())) {
        throw LocalDatabase.explain(failure, e);
      }
    }
  }

  private boolean isLacking(String error) {
    Matcher noTable = NO_TABLE.matcher(error);
    return noTable.matches()
        ? tableFunctions.contains(Ascii.toLowerCase(noTable.group(1)))
        : LACKING.matcher(error).lookingAt();
  }
}
