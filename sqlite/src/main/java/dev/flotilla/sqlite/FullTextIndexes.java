package dev.flotilla.sqlite;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.regex.Pattern;

/**
 * A full-text index holds a real number as SQLite spelled it, which once was with 15 digits. Only
 * one that keeps its own text is rebuilt: an app may give any other some rows only, or other words
 * than its table has.
 */
public final class FullTextIndexes {
  private static final Pattern MODULE = Pattern.compile("(?i)\\busing\\W+fts([345])\\b");

  /** FTS5 takes any start of an option's name. */
  private static final Pattern TEXT_IS_THE_APPS =
      Pattern.compile("(?i)\\b(c|co|con|cont|conte|conten|content|uncompress)\\s*=");

  /**
   * One full-text table.
   *
   * @param keepsContent false if its text is in a table of the user's, or nowhere, or takes a
   *     function of the user's to read
   */
  public record Table(String name, boolean isFts5, boolean keepsContent) {}

  private final UpkeepSql sql;

  public FullTextIndexes(UpkeepSql sql) {
    this.sql = sql;
  }

  public List<Table> tables() {
    String virtual =
        " FROM main.sqlite_schema WHERE type = 'table' AND rootpage = 0 ORDER BY rowid";
    var definitions = sql.apply("SELECT sql" + virtual).iterator();
    return sql.apply("SELECT name" + virtual).stream()
        .<Table>mapMulti((name, found) -> {
          String definition = definitions.next();
          var module = MODULE.matcher(definition);
          if (module.find()) {
            boolean keepsContent = !TEXT_IS_THE_APPS.matcher(definition).find();
            found.accept(new Table(name, module.group(1).equals("5"), keepsContent));
          }
        })
        .toList();
  }

  public void rebuildStale() {
    for (Table table : tables()) {
      if (isStale(table)) {
        sql.unchecked().accept(command(table, "", "'rebuild'"));
      }
    }
  }

  private boolean isStale(Table table) {
    if (!table.keepsContent() || !hasLongReals(table)) {
      return false;
    }
    try {
      sql.unchecked()
          .accept(
              table.isFts5()
                  ? command(table, ", rank", "'integrity-check', 1")
                  : command(table, "", "'integrity-check'"));
      return false;
    } catch (RuntimeException e) {
      return true;
    }
  }

  /** A table that cannot be read, as for want of its tokenizer, is left alone. */
  private boolean hasLongReals(Table table) {
    try {
      return findsLongReal(table);
    } catch (RuntimeException e) {
      if (!sql.isAboutData().test(e)) {
        throw e;
      }
      return false;
    }
  }

  private boolean findsLongReal(Table table) {
    String anyIs =
        sql
            .apply(
                "SELECT name FROM temp.pragma_table_info(%s, 'main')"
                    .formatted(Quote.text(table.name())))
            .stream()
            .map(Quote::name)
            .map(
                "typeof(%1$s) = 'real' AND printf('%%!.15g', %1$s) != CAST(%1$s AS TEXT)"
                    ::formatted)
            .collect(joining(", "));
    return !sql.apply(
            "SELECT '' FROM main.%s WHERE 1 IN (%s) LIMIT 1"
                .formatted(Quote.name(table.name()), anyIs))
        .isEmpty();
  }

  private static String command(Table table, String moreColumns, String values) {
    return "INSERT INTO main.%1$s (%1$s%2$s) VALUES (%3$s)"
        .formatted(Quote.name(table.name()), moreColumns, values);
  }
}
