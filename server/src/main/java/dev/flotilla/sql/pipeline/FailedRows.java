package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.wire.hrana.Value;
import java.util.Map;
import java.util.Optional;

/**
 * The rows of a {@link Push} that could not be written. A replica cannot take a change back, so it
 * gets past one by deleting the row, by writing all of it again, or by dropping its table.
 */
final class FailedRows {
  /** By table and key, oldest first. An empty key stands for the whole table. */
  private final Table<String, Map<String, Value>, SqlFailure> failures = HashBasedTable.create();

  /** False if no later change can make up for it. The step must have changed nothing. */
  boolean add(PushedChange change, SqlFailure failure) {
    if (change.lacksColumns()) {
      addTable(
          change.table(),
          SQLITE_CONSTRAINT.because(
              "the replica cannot send the rows of %s, which it has renamed"
                  .formatted(change.table())));
      return true;
    }
    Optional<Map<String, Value>> key = change.keyValues().filter(_ -> failure.isAboutValues());
    key.ifPresent(it -> failures.row(change.table()).putIfAbsent(it, failure));
    return key.isPresent();
  }

  /** Only a later drop of the table makes up for it. */
  void addTable(String table, SqlFailure failure) {
    failures.put(table, Map.of(), failure);
  }

  void onApplied(PushedChange change) {
    if (failures.isEmpty()) {
      return;
    }
    if (change.kind() == PushedChange.Kind.DROP_TABLE) {
      failures.row(change.table()).clear();
    } else if (change.kind() != PushedChange.Kind.UPDATE) {
      change.keyValues().ifPresent(key -> failures.remove(change.table(), key));
    }
  }

  void check() {
    if (!failures.isEmpty()) {
      throw failures.values().iterator().next();
    }
  }
}
