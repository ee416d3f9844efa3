package dev.flotilla.compare;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.IntStream;

/**
 * One database of the workload: its name, its SQL and its rows.
 *
 * @param number its place in the order of popularity, which also decides where it lives
 * @param ownSchema whether its table, a column and so its statements are unlike any other's
 */
record Tenant(int number, boolean ownSchema, int rows) {
  static final int ROWS = 50;

  /** About 50 MB. */
  static final int LARGE_ROWS = 850_000;

  Tenant(int number, boolean ownSchema) {
    this(number, ownSchema, ROWS);
  }

  String name() {
    return (rows > ROWS ? "large" : ownSchema ? "own" : "db") + number;
  }

  String table() {
    return ownSchema ? "items_" + number : "items";
  }

  /** The first transaction. */
  List<String> setUp() {
    return List.of(
        "CREATE TABLE %s (id INTEGER PRIMARY KEY, count INTEGER, label VARCHAR(99)%s)"
            .formatted(table(), ownSchema ? ", note_" + number + " VARCHAR(99)" : ""),
        "INSERT INTO " + table() + " (id, count, label) " + allRows());
  }

  private String allRows() {
    if (rows > ROWS) {
      return ("WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < %s)"
              + " SELECT i, 0, 'item ' || i || '%s' FROM n")
          .formatted(rows - 1, labelEnd());
    }
    return IntStream.range(0, rows)
        .mapToObj(id -> "(" + id + ", 0, '" + label(id) + "')")
        .collect(joining(", ", "VALUES ", ""));
  }

  /** A statement that takes a row's id, and gives its count and label. */
  String statement(boolean write) {
    return write
        ? "UPDATE " + table() + " SET count = count + 1 WHERE id = ? RETURNING count, label"
        : "SELECT count, label FROM " + table() + " WHERE id = ?";
  }

  String label(int id) {
    return "item " + id + labelEnd();
  }

  private String labelEnd() {
    return " of the tenant whose name is " + name();
  }
}
