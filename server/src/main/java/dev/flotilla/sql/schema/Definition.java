package dev.flotilla.sql.schema;

import static dev.flotilla.sql.text.TextTally.bytesOf;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * One row of {@code sqlite_schema}: a table, an index, a view or a trigger.
 *
 * @param rootPage 0 for what has no b-tree of its own
 * @param sql empty for the index of a constraint
 */
public record Definition(String type, String name, String table, int rootPage, String sql) {
  /**
   * Asks SQLite for all rows of {@code main} or {@code temp}. {@code query} runs a statement, and
   * gives its first column as text.
   */
  public static List<Definition> allOf(String database, Function<String, List<String>> query) {
    String select =
        "SELECT coalesce(%s, '') || '' FROM " + database + ".sqlite_schema ORDER BY rowid";
    List<String> types = query.apply(select.formatted("type"));
    List<String> names = query.apply(select.formatted("name"));
    List<String> tables = query.apply(select.formatted("tbl_name"));
    List<String> rootPages = query.apply(select.formatted("rootpage, 0"));
    List<String> texts = query.apply(select.formatted("sql"));
    return IntStream.range(0, types.size())
        .mapToObj(at ->
            new Definition(
                types.get(at),
                names.get(at),
                tables.get(at),
                Integer.parseInt(rootPages.get(at)),
                texts.get(at)))
        .toList();
  }

  public long heapBytes() {
    return bytesOf(type) + bytesOf(name) + bytesOf(table) + bytesOf(sql);
  }

  public boolean isOrdinaryTable() {
    return type.equals("table") && rootPage != 0;
  }

  public boolean isVirtualTable() {
    return type.equals("table") && rootPage == 0;
  }

  public boolean isIndex() {
    return type.equals("index");
  }
}
