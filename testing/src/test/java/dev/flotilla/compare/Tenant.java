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

  /** How many rows one {@link Query#SURVEY} covers. */
  static final int SURVEYED_ROWS = 10_000;

  /** Each takes a row's id, and gives a number and a text. */
  enum Query {
    /** Gives the row's count and label. */
    READ,

    /** Adds one to the count, and then does the same. */
    WRITE,

    /** Of the rows from that one on, gives how many have their label, and a list of the counts. */
    SURVEY
  }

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

  String statement(Query query) {
    return switch (query) {
      case READ -> "SELECT count, label FROM " + table() + " WHERE id = ?";
      case WRITE ->
          "UPDATE " + table() + " SET count = count + 1 WHERE id = ? RETURNING count, label";
      case SURVEY ->
          ("SELECT count(*) FILTER (WHERE label = 'item ' || id || '%s'),"
                  + " string_agg(CAST(count AS TEXT), ',' ORDER BY id)"
                  + " FROM (SELECT * FROM %s WHERE id >= ? ORDER BY id LIMIT %s) AS part")
              .formatted(labelEnd(), table(), SURVEYED_ROWS);
    };
  }

  String label(int id) {
    return "item " + id + labelEnd();
  }

  private String labelEnd() {
    return " of the tenant whose name is " + name();
  }
}
