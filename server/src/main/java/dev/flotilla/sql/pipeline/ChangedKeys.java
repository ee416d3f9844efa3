package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;
import static java.util.stream.Collectors.joining;

import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sqlite.Quote;
import dev.flotilla.wire.hrana.Value;
import java.util.List;
import java.util.Map;

/**
 * A {@link Push} looks for a row whose key has changed under its new key. It finds none, or the one
 * that an {@code UPDATE OR REPLACE} has pushed out. An app that saves a whole row sets its key too.
 */
final class ChangedKeys {
  private final OwnStatements sql;

  ChangedKeys(OwnStatements sql) {
    this.sql = sql;
  }

  void before(PushedChange change, PushedTable table) {
    boolean savesRow =
        table.columns().size() > 1 && change.columns().size() == table.columns().size();
    // The client cannot send an update of a rowid, so that one is as the app has written it.
    if (change.setsOnlyKey()
        && !table.hasRowidAsKey()
        && !savesRow
        && isSpelledSo(change.keyValues(), table)) {
      refuse(change);
    }
  }

  void onMissed(PushedChange update) {
    if (update.setsKey()) {
      refuse(update);
    }
  }

  private boolean isSpelledSo(Map<String, Value> key, PushedTable table) {
    List<String> names = key.keySet().stream().map(Quote::name).toList();
    List<Value> values = List.copyOf(key.values());
    String query =
        "SELECT %s FROM main.%s WHERE %s"
            .formatted(
                String.join(", ", names),
                Quote.name(table.name()),
                names.stream().map(it -> it + " = ?").collect(joining(" AND ")));
    return sql.rows(query, values).stream().anyMatch(it -> it.getValuesList().equals(values));
  }

  private static void refuse(PushedChange change) {
    throw SQLITE_CONSTRAINT.because(
        "a row of %s has got a new primary key, and the replica does not send its old one"
            .formatted(change.table()));
  }
}
