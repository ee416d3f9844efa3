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
record Tenant(int number, boolean ownSchema) {
  static final int ROWS = 50;

  String name() {
    return (ownSchema ? "own" : "db") + number;
  }

  String table() {
    return ownSchema ? "items_" + number : "items";
  }

  /** The first transaction. */
  List<String> setUp() {
    String rows =
        IntStream.range(0, ROWS)
            .mapToObj(id -> "(" + id + ", 0, '" + label(id) + "')")
            .collect(joining(", "));
    return List.of(
        "CREATE TABLE %s (id INTEGER PRIMARY KEY, count INTEGER, label VARCHAR(99)%s)"
            .formatted(table(), ownSchema ? ", note_" + number + " VARCHAR(99)" : ""),
        "INSERT INTO " + table() + " (id, count, label) VALUES " + rows);
  }

  /** A statement that takes a row's id, and gives its count and label. */
  String statement(boolean write) {
    return write
        ? "UPDATE " + table() + " SET count = count + 1 WHERE id = ? RETURNING count, label"
        : "SELECT count, label FROM " + table() + " WHERE id = ?";
  }

  String label(int id) {
    return "item " + id + " of the tenant whose name is " + name();
  }
}
