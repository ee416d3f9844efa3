package dev.flotilla.session;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.flotilla.sqlite.Quote;
import dev.flotilla.sqlite.StoredTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** What a table's generated columns rest on, and definitions under which they do not fail. */
public record GeneratedColumns(UpkeepSql sql, String table) {
  public String definition() {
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

  /** One that converts and computes alike, but lets a value of another type pass. */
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
                .flatMap(earlier -> inputs(TableText.of(definition, earlier)).stream())
                .anyMatch(input -> blanked.contains(names.indexOf(input))))) {
      return definition;
    }
    String loose = definition;
    for (int position : blanked) {
      loose = TableText.of(loose, position).blank().sql();
    }
    return loose;
  }

  List<Integer> stored() {
    return positions("hidden = 3");
  }

  /** The stored columns in which some row holds what this SQLite would not compute. */
  public List<Integer> stale() {
    return stored().stream().filter(this::isStale).toList();
  }

  boolean hasStale(List<Integer> positions) {
    return positions.stream().anyMatch(this::isStale);
  }

  /** Not if it needs a function of the app's, since nobody can then update the table here. */
  private boolean isStale(int position) {
    // A REAL column rounds a large integer, which a comparison does not.
    String query =
        """
        SELECT '' FROM %1$s WHERE %2$s COLLATE BINARY IS NOT +%3$s
          AND NOT (typeof(%2$s) = 'real' AND abs(%2$s) >= 1 << 53 AND %2$s IS CAST(%3$s AS REAL))
        LIMIT
        """
            .formatted(
                StoredTable.of(sql.query(), table).source(),
                Quote.name(names().get(position)),
                TableText.of(definition(), position).expression());
    List<String> rows = new ArrayList<>();
    return sql.succeeds(() -> sql.run(query + 0))
        && !(sql.succeeds(() -> rows.addAll(sql.apply(query + 1))) && rows.isEmpty());
  }

  /** The columns that a generated column's expression names. */
  List<String> inputs(TableText column) {
    List<String> words = names().stream().filter(column::mentions).toList();
    return words.stream()
        .filter(word -> column.mayTakeForValue(word) || !compilesWithout(word, words, column))
        .toList();
  }

  /**
   * The positions of the stored columns that these columns or this SQL may rest on, if only through
   * other generated ones. It errs on the side of too many.
   */
  List<Integer> storedBehind(List<String> columns, String text) {
    List<Integer> stored = stored();
    if (stored.isEmpty()) {
      return stored;
    }
    String definition = definition();
    List<String> names = names();
    Map<String, Integer> unreached = new HashMap<>();
    positions("hidden").forEach(at -> unreached.put(Ascii.toLowerCase(names.get(at)), at));
    Queue<String> texts = new ArrayDeque<>(Lists.transform(columns, Quote::name));
    texts.add(text);
    while (!texts.isEmpty()) {
      for (SqlTokens tokens = new SqlTokens(texts.remove()); !tokens.isAt(""); ) {
        Integer at = unreached.remove(Ascii.toLowerCase(SqlTokens.unquote(tokens.next())));
        if (at != null) {
          texts.add(TableText.of(definition, at).expression());
        }
      }
    }
    return stored.stream().filter(at -> !unreached.containsValue(at)).toList();
  }

  /** Only SQLite can tell a column from a function, a type or a keyword of its name. */
  private boolean compilesWithout(String word, List<String> words, TableText column) {
    String others =
        words.stream()
            .filter(other -> !other.equals(word))
            .map(other -> ", NULL AS " + Quote.name(other))
            .collect(joining());
    return sql.succeeds(() ->
        sql.run("SELECT %s FROM (SELECT NULL%s) LIMIT 0".formatted(column.expression(), others)));
  }

  List<String> names() {
    return ask("SELECT name FROM temp.pragma_table_xinfo(%s, 'main')");
  }

  /** Of the columns that meet a condition on {@code pragma_table_xinfo}. */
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
