package dev.flotilla.sql.schema;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.flotilla.sql.text.JsonInputs;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sql.text.TableText;
import dev.flotilla.sqlite.FunctionLibrary;
import dev.flotilla.sqlite.function.TursoFunctions;
import dev.flotilla.sqlite.text.Quote;
import dev.flotilla.sqlite.text.StoredTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a table's generated columns rest on, and definitions under which they do not fail.
 *
 * @param known the table's definition, which spares a search of the whole schema
 */
public record GeneratedColumns(UpkeepSql sql, String table, @Nullable String known) {
  private static final FunctionLibrary ADDED = new FunctionLibrary(TursoFunctions.ALL);

  public GeneratedColumns(UpkeepSql sql, String table) {
    this(sql, table, null);
  }

  /** Of every table that has a stored column. */
  public static List<GeneratedColumns> withStored(UpkeepSql sql) {
    String query =
        """
        SELECT %s FROM main.sqlite_schema s
        WHERE CASE WHEN type = 'table' AND rootpage AND instr(lower(sql), 'stored') THEN
          EXISTS (SELECT 1 FROM temp.pragma_table_xinfo(s.name, 'main') WHERE hidden = 3) END
        ORDER BY rowid
        """;
    List<String> tables = sql.apply(query.formatted("name"));
    return tables.isEmpty()
        ? List.of()
        : Streams.zip(
                tables.stream(),
                sql.apply(query.formatted("sql")).stream(),
                (table, definition) -> new GeneratedColumns(sql, table, definition))
            .toList();
  }

  public String definition() {
    if (known != null) {
      return known;
    }
    return ask("SELECT sql FROM main.sqlite_schema WHERE type = 'table' AND name = %s").getFirst();
  }

  public void define(String definition) {
    sql.unchecked()
        .accept(
            "UPDATE main.sqlite_schema SET sql = %s WHERE type = 'table' AND name = %s"
                .formatted(Quote.text(definition), Quote.text(table)));
  }

  public boolean isStrict() {
    return !ask("SELECT '' FROM temp.pragma_table_list(%s) WHERE schema = 'main' AND strict")
        .isEmpty();
  }

  /** A definition that converts and computes alike, but lets a value of another type pass. */
  public String withoutStrict(String definition) {
    String lax = TableText.withoutStrict(definition);
    for (int position : positions("upper(type) = 'ANY'")) {
      lax = TableText.of(lax, position).withType("BLOB").sql();
    }
    return lax;
  }

  /**
   * One whose virtual columns give NULL, from the first that fails. It is {@code definition} if
   * anything that an INSERT stores may rest on them, which is never so for those of ADD COLUMN.
   */
  public String withoutFailing(String definition) {
    List<String> failing = sql.failingColumns(table);
    if (failing.isEmpty()) {
      return definition;
    }
    List<String> names = names();
    int first = names.indexOf(failing.getFirst());
    List<Integer> blanked = positions("hidden AND cid >= " + first);
    List<Integer> stored =
        positions(
            """
            hidden = 3 OR hidden AND cid IN (SELECT x.cid
              FROM temp.pragma_index_list(%1$s, 'main') i, temp.pragma_index_info(i.name, 'main') x
              WHERE i.origin != 'c')
            """);
    if (!stored.isEmpty()
        && (stored.getLast() >= first
            || positions("hidden AND cid < " + first).stream()
                .map(new TableColumns(table, definition)::inputsOf)
                .anyMatch(inputs -> blanked.stream().anyMatch(inputs::get)))) {
      return definition;
    }
    String loose = definition;
    for (int position : blanked) {
      loose = TableText.of(loose, position).blank().sql();
    }
    return loose;
  }

  public List<Integer> stored() {
    return positions("hidden = 3");
  }

  /** Whether some row holds in one of these stored columns what this SQLite would not compute. */
  public boolean hasStale(List<Integer> positions) {
    return positions.stream().anyMatch(this::isStale);
  }

  /**
   * Whether some stale value may not be old at all, but embed JSON that its row was written with.
   * Computing it again would turn that into a string.
   */
  boolean mayHoldWrittenJson() {
    if (!JsonInputs.mayEmbed(SqlTokens.words(definition()))) {
      return false;
    }
    List<String> names = names();
    List<String> ordinary = Lists.transform(positions("NOT hidden"), names::get);
    for (int position : stored()) {
      Set<String> words = wordsBehind(names.get(position));
      String hasJson =
          ordinary.stream()
              .filter(name -> words.contains(Ascii.toLowerCase(name)))
              .map(Quote::name)
              .map(", typeof(%1$s) = 'text' AND json_valid(%1$s)"::formatted)
              .collect(joining("", "1 IN (0", ")"));
      if (JsonInputs.mayEmbed(words) && isStaleWhere(position, hasJson)) {
        return true;
      }
    }
    return false;
  }

  /**
   * The functions behind its stale stored columns that SQLite itself lacks. An app may have had its
   * own under those names, whose values nothing here can compute again.
   */
  public Set<String> addedFunctionsBehindStale() {
    TableColumns columns = columns();
    Set<String> found = new TreeSet<>();
    for (int position : stored()) {
      List<String> added =
          columns
              .expressionsBehind(Set.of(Ascii.toLowerCase(columns.name(position))))
              .flatMap(expression -> callsIn(expression).stream())
              .filter(name -> !ADDED.mentionedIn(name).isEmpty())
              .toList();
      if (!added.isEmpty() && isStale(position)) {
        found.addAll(added);
      }
    }
    return found;
  }

  private static List<String> callsIn(String expression) {
    List<String> calls = new ArrayList<>();
    for (SqlTokens tokens = new SqlTokens(expression); !tokens.isAt(""); ) {
      String word = tokens.nextName();
      if (tokens.isAt("(") || word.equals("regexp")) {
        calls.add(word);
      }
    }
    return calls;
  }

  private boolean isStale(int position) {
    return isStaleWhere(position, "1");
  }

  /** Not if it needs a function of the app's, since nobody can then update the table here. */
  private boolean isStaleWhere(int position, String condition) {
    String definition = definition();
    List<String> names = names();
    String column = Quote.name(names.get(position));
    String expression = TableText.of(definition, position).expression();
    String query =
        "SELECT '' FROM %s WHERE %s AND %s"
            .formatted(
                StoredTable.of(sql.query(), table).source(),
                condition,
                differs(column, expression));
    if (!compiles(query) || findsNothing(query)) {
      return false;
    }
    String keepingJson =
        new JsonInputs(definition, names, positions("hidden")).spelledOutIn(expression);
    return keepingJson.equals(expression)
        || !findsNothing(query + " AND " + differs(column, keepingJson));
  }

  /** A REAL column rounds a large integer, which a comparison does not. */
  private static String differs(String column, String expression) {
    return """
    %1$s COLLATE BINARY IS NOT +%2$s
    AND NOT (typeof(%1$s) = 'real' AND abs(%1$s) >= 1 << 53 AND %1$s IS CAST(%2$s AS REAL))
    """
        .formatted(column, expression);
  }

  private boolean compiles(String query) {
    return sql.succeeds(() -> sql.run(query + " LIMIT 0"));
  }

  private boolean findsNothing(String query) {
    List<String> rows = new ArrayList<>();
    return sql.succeeds(() -> rows.addAll(sql.apply(query + " LIMIT 1"))) && rows.isEmpty();
  }

  public TableColumns columns() {
    return new TableColumns(table, definition());
  }

  /** The {@link SqlTokens#words} of a column, and of the generated columns that it leads to. */
  private Set<String> wordsBehind(String column) {
    String definition = definition();
    List<String> names = names();
    Map<String, Integer> generated = new HashMap<>();
    positions("hidden").forEach(at -> generated.put(Ascii.toLowerCase(names.get(at)), at));
    Queue<String> texts = new ArrayDeque<>(List.of(Quote.name(column)));
    Set<String> words = new HashSet<>();
    while (!texts.isEmpty()) {
      for (String word : SqlTokens.words(texts.remove())) {
        Integer at = generated.get(word);
        if (words.add(word) && at != null) {
          texts.add(TableText.of(definition, at).expression());
        }
      }
    }
    return words;
  }

  public List<String> names() {
    return ask("SELECT name FROM temp.pragma_table_xinfo(%s, 'main')");
  }

  /** The positions of the columns that meet a condition on {@code pragma_table_xinfo}. */
  public List<Integer> positions(String condition) {
    return ask(
            "SELECT cid || '' FROM temp.pragma_table_xinfo(%1$s, 'main') WHERE "
                + condition
                + " ORDER BY cid")
        .stream()
        .map(Integer::valueOf)
        .toList();
  }

  private List<String> ask(String query) {
    return sql.apply(query.formatted(Quote.text(table)));
  }
}
