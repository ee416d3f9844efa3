package dev.flotilla.sqlite;

import java.util.List;
import java.util.function.Function;

/**
 * The indexes that hold what SQLite has computed: those on expressions or on virtual columns, and
 * partial ones. Another version may compute otherwise, as with a real number's text, and would then
 * miss rows that are there.
 */
public final class ComputedIndexes {
  private static final String LIST =
      """
      SELECT DISTINCT %s FROM main.sqlite_schema s, pragma_index_list(s.tbl_name, 'main') i
      WHERE s.type = 'index' AND i.name = s.name AND %s AND (i.partial OR EXISTS (
        SELECT 1 FROM pragma_index_xinfo(s.name, 'main') x
        LEFT JOIN pragma_table_xinfo(s.tbl_name, 'main') c ON c.cid = x.cid
        WHERE x.cid = -2 OR c.hidden = 2))
      """;

  private final Function<String, List<String>> sql;

  /** {@code sql} runs a statement, and gives its first column as text. */
  public ComputedIndexes(Function<String, List<String>> sql) {
    this.sql = sql;
  }

  public boolean exist() {
    return !tables().isEmpty();
  }

  /** Only those of tables that fail their check, because a rebuild rewrites every page. */
  public void rebuildStale() {
    for (String table : tables()) {
      if (!isSound(table)) {
        for (String index : sql.apply(LIST.formatted("quote(s.name)", "s.tbl_name = " + table))) {
          var _ = sql.apply("REINDEX main." + index);
        }
      }
    }
  }

  /** As literals, which SQLite also takes for names. */
  private List<String> tables() {
    return sql.apply(LIST.formatted("quote(s.tbl_name)", "1"));
  }

  private boolean isSound(String table) {
    try {
      return sql.apply("PRAGMA main.integrity_check(" + table + ")").equals(List.of("ok"));
    } catch (RuntimeException e) {
      // It also runs CHECK constraints. If the cause lies elsewhere, the rebuild meets it too.
      return false;
    }
  }
}
