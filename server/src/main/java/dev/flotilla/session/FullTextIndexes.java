package dev.flotilla.session;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import dev.flotilla.sqlite.Quote;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;

/**
 * A full-text index holds a real number as SQLite spelled it, which once was with 15 digits. One
 * that keeps its own text is rebuilt. An app may give any other some rows only, or other words than
 * its table has, so there only what is exactly the table's text in the old spelling is replaced.
 */
public final class FullTextIndexes {
  /** FTS5 takes any start of an option's name. */
  private static final Pattern TEXT_IS_THE_APPS =
      Pattern.compile("(?i)c|co|con|cont|conte|conten|content|uncompress");

  private static final String TWIN = "flotilla: twin";
  private static final String WORDS = "main.\"flotilla: words\"";
  private static final String TWIN_WORDS = "main.\"flotilla: twin words\"";
  private static final String ROWS = "main.\"flotilla: rows\"";

  /**
   * One full-text table.
   *
   * @param module its definition from USING on
   * @param keepsContent false if its text is in a table of the user's, or nowhere, or takes a
   *     function of the user's to read
   * @param unindexed the quoted names of the FTS5 columns that give no words
   */
  public record Table(
      String name, String module, boolean isFts5, boolean keepsContent, List<String> unindexed) {}

  private final UpkeepSql sql;

  public FullTextIndexes(UpkeepSql sql) {
    this.sql = sql;
  }

  public List<Table> tables() {
    String virtual =
        " FROM main.sqlite_schema WHERE type = 'table' AND rootpage = 0 ORDER BY rowid";
    var definitions = sql.apply("SELECT sql" + virtual).iterator();
    return sql.apply("SELECT name" + virtual).stream()
        .flatMap(name -> read(name, definitions.next()).stream())
        .toList();
  }

  private static Optional<Table> read(String name, String definition) {
    SqlTokens tokens = new SqlTokens(definition);
    while (!tokens.isAt("") && !tokens.isAt("USING")) {
      tokens.next();
    }
    String module = definition.substring(tokens.start());
    tokens.next();
    String kind = Ascii.toLowerCase(SqlTokens.unquote(tokens.next()));
    boolean keepsContent = true;
    List<String> unindexed = new ArrayList<>();
    while (tokens.skip("(") || tokens.skip(",")) {
      String first = tokens.isAt(",") ? "" : tokens.next();
      keepsContent &= !(tokens.isAt("=") && TEXT_IS_THE_APPS.matcher(first).matches());
      if (tokens.isAt("UNINDEXED")) {
        unindexed.add(Quote.name(SqlTokens.unquote(first)));
      }
      tokens.skipItem();
    }
    return kind.matches("fts[345]")
        ? Optional.of(new Table(name, module, kind.equals("fts5"), keepsContent, unindexed))
        : Optional.empty();
  }

  /** Those that keep their own text. */
  public void rebuildStale() {
    for (Table table : tables()) {
      if (table.keepsContent() && hasLongReals(table) && !isSound(table)) {
        write(command(table, "", "'rebuild'"));
      }
    }
  }

  public boolean someAreTheApps() {
    return tables().stream().anyMatch(table -> !table.keepsContent());
  }

  /** The others. The app can rebuild them itself, so no database may be kept shut for this. */
  public void respellTheApps() {
    for (Table table : tables()) {
      if (!table.keepsContent()) {
        var _ = sql.takingCorruptionForData().succeedsOrIsUndone(() -> respell(table));
      }
    }
  }

  private void respell(Table table) {
    if (!hasLongReals(table)) {
      return;
    }
    if (table.isFts5()) {
      respellRows(table);
    } else if (!isSound(table) && wasSound(table)) {
      write(command(table, "", "'rebuild'"));
    }
  }

  private boolean isSound(Table table) {
    try {
      write(
          table.isFts5()
              ? command(table, ", rank", "'integrity-check', 1")
              : command(table, "", "'integrity-check'"));
      return true;
    } catch (RuntimeException e) {
      return false;
    }
  }

  private boolean wasSound(Table table) {
    AtomicBoolean isSound = new AtomicBoolean();
    sql.withShortReals().accept(() -> isSound.set(isSound(table)));
    return isSound.get();
  }

  /** Indexes anew each row whose words are those that a twin gets from the old spelling. */
  private void respellRows(Table table) {
    String name = Quote.name(table.name());
    String twin = Quote.name(TWIN);
    String columns = "rowid, " + String.join(", ", columns(table));
    String source = " FROM main.%s WHERE rowid IN %s".formatted(name, ROWS);
    // Given a real, a 'delete' spells it without asking the connection for its number of digits.
    String asText =
        columns(table).stream()
            .map(", iif(typeof(%1$s) = 'real', CAST(%1$s AS TEXT), %1$s)"::formatted)
            .collect(joining());
    String chosen = "rowid" + asText + source;
    sql.run("CREATE TABLE " + ROWS + " (doc INTEGER PRIMARY KEY)");
    sql.run("CREATE VIRTUAL TABLE main." + twin + " " + table.module());
    String vocabulary = "CREATE VIRTUAL TABLE %s USING fts5vocab(%s, instance)";
    sql.run(vocabulary.formatted(WORDS, name));
    sql.run(vocabulary.formatted(TWIN_WORDS, twin));
    write("INSERT INTO %s SELECT rowid %s".formatted(ROWS, withLongReals(table)));
    writeOld("INSERT INTO main.%s (%s) SELECT %s".formatted(twin, columns, chosen));
    write(
        """
        DELETE FROM %1$s WHERE doc NOT IN (SELECT +doc FROM %3$s)
          OR doc IN (SELECT doc FROM (SELECT * FROM %3$s EXCEPT SELECT * FROM %2$s WHERE doc IN %1$s))
          OR doc IN (SELECT doc FROM (SELECT * FROM %2$s WHERE doc IN %1$s EXCEPT SELECT * FROM %3$s))
        """
            .formatted(ROWS, WORDS, TWIN_WORDS));
    writeOld(
        "INSERT INTO main.%1$s (%1$s, %2$s) SELECT 'delete', %3$s"
            .formatted(name, columns, chosen));
    write("INSERT INTO main.%s (%s) SELECT %s".formatted(name, columns, chosen));
    for (String scratch : List.of(TWIN_WORDS, WORDS, "main." + twin, ROWS)) {
      sql.run("DROP TABLE " + scratch);
    }
  }

  private void writeOld(String statement) {
    sql.withShortReals().accept(() -> write(statement));
  }

  /** At a savepoint, a full-text table stores what it holds in memory. */
  private void write(String statement) {
    sql.unchecked().accept(statement);
    sql.run("SAVEPOINT stored");
    sql.run("RELEASE stored");
  }

  /** A table that cannot be read, as for want of its tokenizer, is left alone. */
  private boolean hasLongReals(Table table) {
    try {
      return !sql.apply("SELECT '' " + withLongReals(table) + " LIMIT 1").isEmpty();
    } catch (RuntimeException e) {
      if (!sql.isAboutData().test(e)) {
        throw e;
      }
      return false;
    }
  }

  /** A query from FROM on, for the rows with a real that 15 digits spell differently. */
  private String withLongReals(Table table) {
    String anyIs =
        columns(table).stream()
            .filter(column -> !table.unindexed().contains(column))
            .map(
                "typeof(%1$s) = 'real' AND printf('%%!.15g', %1$s) != CAST(%1$s AS TEXT)"
                    ::formatted)
            .collect(joining(", "));
    return "FROM main.%s WHERE 1 IN (%s)".formatted(Quote.name(table.name()), anyIs);
  }

  private List<String> columns(Table table) {
    return sql
        .apply(
            "SELECT name FROM temp.pragma_table_info(%s, 'main')"
                .formatted(Quote.text(table.name())))
        .stream()
        .map(Quote::name)
        .toList();
  }

  private static String command(Table table, String moreColumns, String values) {
    return "INSERT INTO main.%1$s (%1$s%2$s) VALUES (%3$s)"
        .formatted(Quote.name(table.name()), moreColumns, values);
  }
}
