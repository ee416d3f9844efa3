package dev.flotilla.transfer;

import dev.flotilla.session.TableText;
import java.util.List;

/** Definitions of a table under which an INSERT does not fail over its generated columns. */
record GeneratedColumns(LocalDatabase database, String table) {
  boolean isStrict() {
    return database.number(
            "SELECT strict FROM temp.pragma_table_list(?) WHERE schema = 'main'", table)
        > 0;
  }

  /** One that converts and computes alike, but lets a value of another type pass. */
  String withoutStrict(String sql) {
    String lax = TableText.withoutStrict(sql);
    for (int position : positions("upper(type) = 'ANY'")) {
      lax = TableText.of(lax, position).withType("BLOB").sql();
    }
    return lax;
  }

  /**
   * One whose virtual columns give NULL, from the first that fails. It is {@code sql} if anything
   * that an INSERT stores may rest on them, which is never so for those of ADD COLUMN.
   */
  String withoutFailing(String sql) {
    List<String> failing = database.upkeep().failingColumns(table);
    if (failing.isEmpty()) {
      return sql;
    }
    List<String> names = database.column("SELECT name FROM temp.pragma_table_xinfo(?)", table);
    int first = names.indexOf(failing.getFirst());
    List<Integer> blanked = positions("hidden AND cid >= " + first);
    List<Integer> stored =
        positions(
            """
            hidden = 3 OR hidden AND cid IN (SELECT x.cid FROM temp.pragma_index_list(?1) i,
              temp.pragma_index_info(i.name) x WHERE i.origin != 'c')
            """);
    if (!stored.isEmpty()
        && (stored.getLast() >= first
            || positions("hidden AND cid < " + first).stream()
                .map(position -> TableText.of(sql, position))
                .anyMatch(
                    earlier -> blanked.stream().map(names::get).anyMatch(earlier::mentions)))) {
      return sql;
    }
    String loose = sql;
    for (int position : blanked) {
      loose = TableText.of(loose, position).blank().sql();
    }
    return loose;
  }

  /** Of the columns that meet a condition on {@code pragma_table_xinfo}. */
  List<Integer> positions(String condition) {
    return database
        .column(
            "SELECT cid FROM temp.pragma_table_xinfo(?1) WHERE " + condition + " ORDER BY cid",
            table)
        .stream()
        .map(Integer::valueOf)
        .toList();
  }
}
