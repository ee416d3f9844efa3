package dev.flotilla.sql.pipeline;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sqlite.Quote;
import dev.flotilla.wire.hrana.Row;
import dev.flotilla.wire.hrana.Stmt;
import dev.flotilla.wire.hrana.Value;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The client's upsert sets every column, whichever the app has set. So a column that keeps its
 * value is left out if it would fire an {@code UPDATE OF} trigger.
 */
final class NarrowedUpsert {
  private NarrowedUpsert() {}

  /** Empty if the change may run as it is. */
  static Optional<Stmt> of(PushedChange change, Stmt sent, PushedTable table, OwnStatements sql) {
    List<String> columns = change.columns();
    if (change.kind() != PushedChange.Kind.INSERT
        || table.watchedColumns().isEmpty()
        || change.arguments().size() != columns.size()
        || !table.columns().containsAll(columns)
        || !Ascii.equalsIgnoreCase(sent.getSql(), upsert(change, columns))) {
      return Optional.empty();
    }
    Map<String, Value> key = change.keyValues();
    List<String> watched = columns.stream().filter(table.watchedColumns()::contains).toList();
    String query =
        "SELECT %s1 FROM main.%s WHERE %s"
            .formatted(
                list("%s, ", watched, ""),
                Quote.name(table.name()),
                list("%s = ?", key.keySet(), " AND "));
    return sql.rows(query, List.copyOf(key.values())).stream()
        .findAny()
        .map(row -> sent.toBuilder().setSql(upsert(change, toSet(change, watched, row))).build());
  }

  private static List<String> toSet(PushedChange change, List<String> watched, Row row) {
    return IntStream.range(0, change.columns().size())
        .filter(at -> {
          int place = watched.indexOf(change.columns().get(at));
          return place < 0 || !row.getValues(place).equals(change.arguments().get(at));
        })
        .mapToObj(change.columns()::get)
        .toList();
  }

  /** As the client spells it. */
  private static String upsert(PushedChange change, List<String> set) {
    return "INSERT INTO %s(%s) VALUES (%s) ON CONFLICT(%s) DO %s"
        .formatted(
            Quote.name(change.table()),
            list("%s", change.columns(), ", "),
            list("?", change.columns(), ","),
            list("%s", change.key(), ","),
            set.isEmpty() ? "NOTHING" : "UPDATE SET " + list("%s = excluded.%s", set, ","));
  }

  private static String list(String form, Collection<String> columns, String between) {
    return columns.stream().map(it -> form.replace("%s", Quote.name(it))).collect(joining(between));
  }
}
