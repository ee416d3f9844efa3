package dev.flotilla.sqlite.text;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * How to read all that an ordinary table of the main database holds. The pragma functions are named
 * with {@code temp.}, here and elsewhere, as a table in the main database may have their names.
 *
 * @param columns the names of those that are not generated
 * @param hiddenRowid a name for its rowid, or empty if it has none or a column stands for it
 * @param source what to select from, so that the rows come from the table and from no index
 */
public record StoredTable(List<String> columns, String hiddenRowid, String source) {
  /** {@code sql} runs a statement, and gives its first column as text. */
  public static StoredTable of(Function<String, List<String>> sql, String table) {
    Function<String, List<String>> ask =
        query -> sql.apply(query.formatted("(" + Quote.text(table) + ", 'main')"));
    List<String> key = ask.apply("SELECT name FROM temp.pragma_index_list%s WHERE origin = 'pk'");
    // A WITHOUT ROWID table is its own index, and a primary key with no index is the rowid.
    boolean hasRowid = ask.apply("SELECT name FROM temp.pragma_index_info%s").isEmpty();
    boolean hasKey = !ask.apply("SELECT name FROM temp.pragma_table_info%s WHERE pk").isEmpty();
    List<String> taken = ask.apply("SELECT lower(name) FROM temp.pragma_table_xinfo%s");
    String rowid =
        Stream.of("rowid", "_rowid_", "oid")
            .filter(name -> hasRowid && !(hasKey && key.isEmpty()) && !taken.contains(name))
            .findFirst()
            .orElse("");
    // SQLite ignores NOT INDEXED where there is no rowid.
    String access = hasRowid ? " NOT INDEXED" : " INDEXED BY " + Quote.name(key.getFirst());
    return new StoredTable(
        ask.apply("SELECT name FROM temp.pragma_table_info%s"),
        rowid,
        "main." + Quote.name(table) + access);
  }
}
