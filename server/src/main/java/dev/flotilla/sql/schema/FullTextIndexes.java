package dev.flotilla.sql.schema;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sql.text.TextTally;
import dev.flotilla.sqlite.text.Quote;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A full-text index holds a real number as SQLite spelled it, which once was with 15 digits. One
 * that keeps its own text is rebuilt. An app may give any other some rows only, or other words than
 * its table has, so there only what is exactly the table's text in the old spelling is replaced.
 * The same goes for text that the first edition's regular expressions computed.
 */
public final class FullTextIndexes {
  /** FTS5 takes any start of an option's name. */
  private static final Pattern TEXT_IS_THE_APPS =
      Pattern.compile("(?i)c|co|con|cont|conte|conten|content|uncompress");

  /** With these, FTS4 does not tell a search all words of a row. */
  private static final Pattern HIDES_ROWS = Pattern.compile("(?i)matchinfo|languageid");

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
   * @param canCompareRows whether a row's words can be compared with those of its text
   * @param unindexed the quoted names of the FTS5 columns that give no words
   */
  public record Table(
      String name,
      String module,
      boolean isFts5,
      boolean keepsContent,
      boolean canCompareRows,
      List<String> unindexed) {}

  private final UpkeepSql sql;

  /** Does work during which SQL gives the old text. */
  private final Consumer<Runnable> asBefore;

  private boolean onlyPatterns;

  public FullTextIndexes(UpkeepSql sql) {
    this(sql, sql.withShortReals());
  }

  private FullTextIndexes(UpkeepSql sql, Consumer<Runnable> asBefore) {
    this.sql = sql;
    this.asBefore = asBefore;
  }

  /** Whether to see only the tables whose text a regular expression computes. */
  public void setOnlyPatterns(boolean only) {
    onlyPatterns = only;
  }

  private boolean restsOnPattern(Table table) {
    return !table.keepsContent()
        && PatternIndexes.readsRegularExpression(
            table.module(), Definition.allOf("main", sql.query()));
  }

  public List<Table> tables() {
    String virtual =
        " FROM main.sqlite_schema WHERE type = 'table' AND rootpage = 0 ORDER BY rowid";
    var definitions = sql.apply("SELECT sql" + virtual).iterator();
    TextTally tally = new TextTally();
    return sql.apply("SELECT name" + virtual).stream()
        .flatMap(name -> read(name, definitions.next(), tally).stream())
        .filter(table -> !onlyPatterns || restsOnPattern(table))
        .toList();
  }

  public List<String> names() {
    return tables().stream().map(Table::name).toList();
  }

  private static Optional<Table> read(String name, String definition, TextTally tally) {
    SqlTokens tokens = new SqlTokens(definition);
    while (!tokens.isAt("") && !tokens.isAt("USING")) {
      tokens.next();
    }
    String module = definition.substring(tokens.start());
    tokens.next();
    String kind = Ascii.toLowerCase(SqlTokens.unquote(tokens.next()));
    boolean keepsContent = true;
    boolean canCompareRows = true;
    List<String> unindexed = new ArrayList<>();
    while (tokens.skip("(") || tokens.skip(",")) {
      String first = tokens.isAt(",") ? "" : tokens.next();
      keepsContent &= !(tokens.isAt("=") && TEXT_IS_THE_APPS.matcher(first).matches());
      canCompareRows &= !(tokens.isAt("=") && HIDES_ROWS.matcher(first).matches());
      if (tokens.isAt("UNINDEXED")) {
        unindexed.add(tally.add(Quote.name(SqlTokens.unquote(first))));
      }
      tokens.skipItem();
    }
    return kind.matches("fts[345]")
        ? Optional.of(
            new Table(name, module, kind.equals("fts5"), keepsContent, canCompareRows, unindexed))
        : Optional.empty();
  }

  /** This method rebuilds only the tables that keep their own text. */
  public void rebuildStale() {
    tables().stream().filter(Table::keepsContent).forEach(this::bringUpToDate);
  }

  public boolean someAreTheApps() {
    return tables().stream().anyMatch(table -> !table.keepsContent());
  }

  /** The others. The app can rebuild them itself, so no database may be kept shut for this. */
  public void respellTheApps() {
    tables().stream().filter(table -> !table.keepsContent()).forEach(this::bringUpToDate);
  }

  /** Adds those to the {@link IndexLists}, so that none is searched until it is up to date. */
  public void listTheApps() {
    IndexLists.read(sql)
        .adding(tables().stream().filter(table -> !table.keepsContent()).map(Table::name).toList())
        .write(sql);
  }

  /** The table, in lower case, that a statement gives {@code 'rebuild'} or {@code 'delete-all'}. */
  public static Optional<String> rebuiltBy(String statement) {
    SqlTokens tokens = SqlTokens.ofStatement(statement);
    if (!tokens.skip("INSERT", "INTO")) {
      return Optional.empty();
    }
    String first = tokens.nextName();
    String table = first.equals("main") && tokens.skip(".") ? tokens.nextName() : first;
    return tokens.skip("(")
            && tokens.nextName().equals(table)
            && tokens.skip(")", "VALUES", "(")
            && (tokens.skip("'rebuild'") || tokens.skip("'delete-all'"))
            && tokens.skip(")")
        ? Optional.of(table)
        : Optional.empty();
  }

  public void bringUpToDate(Table table) {
    if (!table.keepsContent()) {
      if (restsOnPattern(table)) {
        attempt(() -> new FullTextIndexes(sql, sql.withFirstEdition()).reindexChangedText(table));
      }
      if (!onlyPatterns) {
        attempt(() -> respell(table));
      }
    } else if (hasLongReals(table, /* inText= */ false) && !isSound(table)) {
      write(command(table, "", "'rebuild'"));
    }
  }

  private void attempt(Runnable work) {
    var _ = sql.takingCorruptionForData().succeedsOrIsUndone(work);
  }

  private void reindexChangedText(Table table) {
    if (isSound(table)) {
      return;
    }
    if (wasSound(table)) {
      write(command(table, "", "'rebuild'"));
    } else {
      respellRows(table, "FROM main." + Quote.name(table.name()));
    }
  }

  private void respell(Table table) {
    boolean inText = getsRealsAsText(table);
    if (!hasLongReals(table, inText) || (!table.isFts5() && isSound(table))) {
      return;
    }
    if (!table.isFts5() && wasSound(table)) {
      write(command(table, "", "'rebuild'"));
    } else {
      respellRows(table, withLongReals(table, inText));
    }
  }

  /** Whether it disagrees with its text, and that has a real which was once spelled otherwise. */
  boolean mayHoldOldReals(Table table) {
    return hasLongReals(table, getsRealsAsText(table)) && !isSound(table);
  }

  /** Whether its text depends on how reals are spelled, as that of a view or virtual column may. */
  private boolean getsRealsAsText(Table table) {
    String lengths =
        indexedColumns(table)
            .map("sum(iif(typeof(%1$s) = 'text', length(%1$s), 0))"::formatted)
            .collect(joining(", "));
    String query =
        "SELECT json_array(%s) FROM main.%s".formatted(lengths, Quote.name(table.name()));
    List<String> before = new ArrayList<>();
    return sql.succeeds(() -> asBefore.accept(() -> before.addAll(sql.apply(query))))
        && !sql.apply(query).equals(before);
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
    asBefore.accept(() -> isSound.set(isSound(table)));
    return isSound.get();
  }

  /** Indexes anew each row whose words are those that a twin gets from the old spelling. */
  private void respellRows(Table table, String changed) {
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
    write("INSERT INTO %s SELECT rowid %s".formatted(ROWS, changed));
    sql.run("CREATE VIRTUAL TABLE main." + twin + " " + table.module());
    String fillTwin = "INSERT INTO main.%s (%s) SELECT %s".formatted(twin, columns, chosen);
    if (table.isFts5()) {
      keepFts5RowsLikeTheTwins(name, twin, fillTwin);
      writeOld(
          "INSERT INTO main.%1$s (%1$s, %2$s) SELECT 'delete', %3$s"
              .formatted(name, columns, chosen));
    } else {
      keepFts4RowsLikeTheTwins(name, twin, fillTwin);
      writeOld("DELETE" + source);
    }
    write("INSERT INTO main.%s (%s) SELECT %s".formatted(name, columns, chosen));
    drop(ROWS);
  }

  private void keepFts5RowsLikeTheTwins(String name, String twin, String fillTwin) {
    String vocabulary = "CREATE VIRTUAL TABLE %s USING fts5vocab(%s, instance)";
    sql.run(vocabulary.formatted(WORDS, name));
    sql.run(vocabulary.formatted(TWIN_WORDS, twin));
    writeOld(fillTwin);
    write(
        """
        DELETE FROM %1$s WHERE doc NOT IN (SELECT +doc FROM %3$s)
          OR doc IN (SELECT doc FROM (SELECT * FROM %3$s EXCEPT SELECT * FROM %2$s WHERE doc IN %1$s))
          OR doc IN (SELECT doc FROM (SELECT * FROM %2$s WHERE doc IN %1$s EXCEPT SELECT * FROM %3$s))
        """
            .formatted(ROWS, WORDS, TWIN_WORDS));
    drop(WORDS, TWIN_WORDS, "main." + twin);
  }

  /**
   * FTS4 does not list a row's words. But a search for each of the twin's gives, for each row and
   * column, how often it has that word, and how many words it has in all.
   *
   * <p>Nothing here may load the schema again, and the twin must be dropped and not just undone.
   * Otherwise SQLite keeps it in the transaction, and fails at the next savepoint.
   */
  private void keepFts4RowsLikeTheTwins(String name, String twin, String fillTwin) {
    sql.run("CREATE VIRTUAL TABLE %s USING fts4aux(%s)".formatted(TWIN_WORDS, twin));
    String hits =
        """
        SELECT w.term, t.docid, matchinfo(t.%2$s, 'yl') FROM %1$s w CROSS JOIN main.%2$s t
        WHERE w.col = '*' AND t.%2$s MATCH '"' || replace(w.term, '"', ' ') || '"'
        """;
    String dropOthers =
        """
        WITH twins (term, doc, counts) AS MATERIALIZED (%2$s)
        DELETE FROM %1$s WHERE doc NOT IN (SELECT doc FROM twins)
          OR doc IN (SELECT doc FROM (SELECT * FROM twins EXCEPT %3$s))
        """
            .formatted(ROWS, hits.formatted(TWIN_WORDS, twin), hits.formatted(TWIN_WORDS, name));
    boolean isCompared =
        sql.succeeds(() -> {
          asBefore.accept(() -> sql.run(fillTwin));
          // At a savepoint, a full-text table stores what it holds in memory.
          sql.run("SAVEPOINT stored");
          sql.run("RELEASE stored");
          sql.run(dropOthers);
        });
    drop(TWIN_WORDS, "main." + twin);
    if (!isCompared) {
      write("DELETE FROM " + ROWS);
    }
  }

  private void drop(String... tables) {
    Stream.of(tables).forEach(table -> sql.run("DROP TABLE " + table));
  }

  private void writeOld(String statement) {
    asBefore.accept(() -> write(statement));
  }

  private void write(String statement) {
    sql.unchecked().accept(statement);
  }

  /** A table that cannot be read, as for want of its tokenizer, is left alone. */
  private boolean hasLongReals(Table table, boolean inText) {
    List<String> rows = new ArrayList<>();
    return sql.succeeds(
            () -> rows.addAll(sql.apply("SELECT '' " + withLongReals(table, inText) + " LIMIT 1")))
        && !rows.isEmpty();
  }

  /**
   * A query from FROM on, for the rows with a real that 15 digits spell differently, or {@code
   * inText} with what may be one.
   */
  private String withLongReals(Table table, boolean inText) {
    String test =
        "typeof(%1$s) = 'real' AND printf('%%!.15g', %1$s) != CAST(%1$s AS TEXT)"
            + (inText ? " OR replace(%1$s, '.', '') GLOB '*" + "[0-9]".repeat(16) + "*'" : "");
    String anyIs = indexedColumns(table).map(test::formatted).collect(joining(", "));
    return "FROM main.%s WHERE 1 IN (%s)".formatted(Quote.name(table.name()), anyIs);
  }

  private Stream<String> indexedColumns(Table table) {
    return columns(table).stream().filter(column -> !table.unindexed().contains(column));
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
