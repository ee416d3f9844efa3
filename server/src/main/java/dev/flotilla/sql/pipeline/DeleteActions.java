package dev.flotilla.sql.pipeline;

import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sqlite.Quote;
import java.util.Optional;
import java.util.stream.Stream;

/** The foreign keys that change their rows when a parent is deleted. */
final class DeleteActions {
  private DeleteActions() {}

  /** A table with such a key to {@code parent}. */
  static Optional<String> childOf(String parent, OwnStatements sql) {
    return children(parent, "TRUE", sql).findFirst();
  }

  /** The same, if the key refers to a column that is not in the parent's primary key. */
  static Optional<String> childByOtherKey(String parent, OwnStatements sql) {
    return children(
            parent,
            "f.[to] COLLATE NOCASE IN (SELECT name FROM temp.pragma_table_info(f.[table], 'main')"
                + " WHERE NOT pk)",
            sql)
        .findFirst();
  }

  private static Stream<String> children(String parent, String condition, OwnStatements sql) {
    String children =
        """
        SELECT s.name FROM main.sqlite_schema s, temp.pragma_foreign_key_list(s.name, 'main') f
        WHERE s.type = 'table' AND f."table" = %s COLLATE NOCASE
          AND f.on_delete NOT IN ('NO ACTION', 'RESTRICT') AND %s
        """
            .formatted(Quote.text(parent), condition);
    return sql.column(children).stream();
  }
}
