package dev.flotilla.sql.pipeline;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multisets;
import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sqlite.Quote;
import dev.flotilla.wire.hrana.Row;
import dev.flotilla.wire.hrana.Value;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the copy that a rebuild has made of a table. It goes by the first rows, so it matters
 * neither how nor on which stream they were copied.
 */
final class TableCopies {
  private static final int ROWS = 16;
  private static final int COLUMNS = 32;

  /** The share of its columns' names and of one row's values that a copy has kept. */
  private static final double LIKENESS = 0.75;

  private record Sample(List<String> names, List<List<Value>> rows) {
    boolean isLike(Sample other) {
      int width = names.size();
      int otherWidth = other.names.size();
      // Unrelated tables often share names such as id and name, and the value of an id.
      double needed =
          Math.max(
              2 * Math.min(LIKENESS * width, otherWidth) - shared(names, other.names),
              otherWidth > width ? Math.min(2, width) : 1);
      return rows.stream().anyMatch(row -> other.has(row, needed))
          || eachRowIsIn(other, LIKENESS * Math.max(width, otherWidth));
    }

    /** Any child has one value of its parent's row. */
    boolean isWholeIn(Sample child) {
      return shared(names, child.names) >= LIKENESS * names.size()
          && eachRowIsIn(child, Math.max(2, names.size()));
    }

    private boolean eachRowIsIn(Sample other, double values) {
      return rows.stream().allMatch(row -> other.has(row, values));
    }

    private boolean has(List<Value> row, double values) {
      return rows.stream().anyMatch(it -> shared(row, it) >= values);
    }

    private static <T> long shared(List<T> some, List<T> others) {
      return Multisets.intersection(HashMultiset.create(some), HashMultiset.create(others)).size();
    }
  }

  private TableCopies() {}

  /** A copy is among the {@code children} if the table has a key to itself, or is gaining one. */
  static Optional<String> of(String table, Set<String> children, OwnStatements sql) {
    String name = Quote.text(table);
    boolean refersToItself =
        !sql.column(
                "SELECT '' FROM temp.pragma_foreign_key_list(%s, 'main') WHERE [table] = %<s COLLATE NOCASE"
                    .formatted(name))
            .isEmpty();
    String younger =
        """
        SELECT name FROM main.sqlite_schema
        WHERE type = 'table' AND rootpage > 0 AND name NOT GLOB 'sqlite_*'
          AND rowid > (SELECT rowid FROM main.sqlite_schema WHERE type = 'table' AND name = %s)
        ORDER BY rowid DESC
        """
            .formatted(name);
    Sample own = sample(table, sql);
    return own.rows.isEmpty()
        ? Optional.empty()
        : sql.column(younger).stream()
            .filter(it ->
                (refersToItself || !children.contains(it))
                    ? own.isLike(sample(it, sql))
                    : own.isWholeIn(sample(it, sql)))
            .findFirst();
  }

  private static Sample sample(String table, OwnStatements sql) {
    List<String> names =
        sql.column(
            "SELECT lower(name) FROM temp.pragma_table_info(%s, 'main') LIMIT %s"
                .formatted(Quote.text(table), COLUMNS));
    String query =
        "SELECT %s FROM main.%s NOT INDEXED LIMIT %s"
            .formatted(
                names.stream()
                    .map(it -> "substr(CAST(%s AS BLOB), 1, 64)".formatted(Quote.name(it)))
                    .collect(joining(", ")),
                Quote.name(table),
                ROWS);
    try {
      return new Sample(
          names, sql.rows(query, List.of()).stream().map(Row::getValuesList).toList());
    } catch (SqlFailure failure) {
      if (!failure.isAboutData()) {
        throw failure;
      }
      // A table that cannot be read is neither a copy nor the source of one.
      return new Sample(names, List.of());
    }
  }
}
