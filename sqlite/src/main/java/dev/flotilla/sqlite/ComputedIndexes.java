package dev.flotilla.sqlite;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The indexes that hold what SQLite has computed: those on expressions or on generated columns, and
 * partial ones. Another version may compute otherwise, as with a real number's text, and would then
 * miss rows that are there. {@link FullTextIndexes} are a case of their own.
 */
public final class ComputedIndexes {
  private static final String LIST =
      """
      SELECT DISTINCT %s FROM main.sqlite_schema s, temp.pragma_index_list(s.tbl_name, 'main') i
      WHERE s.type = 'index' AND i.name = s.name AND %s AND (i.partial OR EXISTS (
        SELECT 1 FROM temp.pragma_index_xinfo(s.name, 'main') x
        LEFT JOIN temp.pragma_table_xinfo(s.tbl_name, 'main') c ON c.cid = x.cid
        WHERE x.cid = -2 OR c.hidden))
      """;

  private final Function<String, List<String>> sql;
  private final Consumer<String> unchecked;

  /**
   * @param sql runs a statement, and gives its first column as text
   * @param unchecked runs one as {@link Connection#executeUnchecked} does
   */
  public ComputedIndexes(Function<String, List<String>> sql, Consumer<String> unchecked) {
    this.sql = sql;
    this.unchecked = unchecked;
  }

  public boolean exist() {
    return !tables().isEmpty();
  }

  public void rebuildStale() {
    for (String table : tables()) {
      rebuildStale(table);
      if (!storeAnew(table)) {
        continue;
      }
      if (passes("integrity_check", table)) {
        rebuildStale(table);
      } else {
        // Any index may have suffered, since the UPDATE also rounds a large integer in a REAL
        // column.
        var _ = sql.apply("REINDEX main." + table);
      }
    }
  }

  /**
   * A rebuild rewrites every page, so it is for tables that fail their check. But that does not
   * notice the rows that a partial index should no longer have.
   */
  private void rebuildStale(String table) {
    String which = passes("integrity_check", table) ? " AND i.partial" : "";
    for (String index :
        sql.apply(LIST.formatted("quote(s.name)", "s.tbl_name = " + table + which))) {
      var _ = sql.apply("REINDEX main." + index);
    }
  }

  /**
   * Any UPDATE computes a row's stored columns again, but leaves their indexes alone unless it sets
   * what they depend on. So one is made now. It rewrites only the rows that change, if it can set a
   * column that is in no index. It is left out where it would convert values of the wrong type.
   */
  private boolean storeAnew(String table) {
    List<String> column =
        sql.apply(
            """
            SELECT quote(name) FROM temp.pragma_table_info(%1$s, 'main')
            WHERE EXISTS (SELECT 1 FROM temp.pragma_table_xinfo(%1$s, 'main') WHERE hidden = 3)
            ORDER BY pk > 0, name IN (
              SELECT x.name FROM temp.pragma_index_list(%1$s, 'main') i,
                temp.pragma_index_info(i.name, 'main') x WHERE x.name NOTNULL)
            LIMIT 1
            """
                .formatted(table));
    if (column.isEmpty() || mayBeCopied(table) || !passes("quick_check", table)) {
      return false;
    }
    String update =
        "UPDATE OR IGNORE main.%s SET %s = %1$s.%2$s".formatted(table, column.getFirst());
    try {
      var _ = sql.apply("EXPLAIN " + update);
    } catch (RuntimeException e) {
      // It needs a function of the app's, so nobody can update the table here.
      return false;
    }
    unchecked.accept(update);
    return true;
  }

  /** Whether a foreign key, trigger or virtual table may rest on a stored column's old values. */
  private boolean mayBeCopied(String table) {
    return !sql.apply(
            """
            SELECT '' FROM temp.pragma_table_xinfo(%1$s, 'main') c, main.sqlite_schema s
            WHERE c.hidden = 3 AND CASE
              WHEN s.type = 'trigger' THEN instr(lower(s.sql), lower(c.name))
              WHEN s.type != 'table' THEN 0
              WHEN s.rootpage = 0 THEN
                instr(lower(s.sql), lower(c.name)) OR instr(lower(s.sql), lower(%1$s))
              ELSE EXISTS (SELECT 1 FROM temp.pragma_foreign_key_list(s.name, 'main') f
                WHERE (s.name = %1$s AND lower(f."from") = lower(c.name))
                  OR (lower(f."table") = lower(%1$s) AND lower(f."to") = lower(c.name))) END
            LIMIT 1
            """
                .formatted(table))
        .isEmpty();
  }

  /** As literals, which SQLite also takes for names. */
  private List<String> tables() {
    return sql.apply(LIST.formatted("quote(s.tbl_name)", "1"));
  }

  private boolean passes(String check, String table) {
    try {
      return sql.apply("PRAGMA main." + check + "(" + table + ")").equals(List.of("ok"));
    } catch (RuntimeException e) {
      // It also runs CHECK constraints. If the cause lies elsewhere, what follows meets it too.
      return false;
    }
  }
}
