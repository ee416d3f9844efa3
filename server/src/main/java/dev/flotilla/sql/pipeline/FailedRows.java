package dev.flotilla.sql.pipeline;

import dev.flotilla.sql.pipeline.PushedChange.Kind;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.wire.hrana.Value;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The rows of a {@link Push} that could not be written. A replica cannot take a change back, so it
 * gets past one by deleting the row, or by writing all of it again.
 */
final class FailedRows {
  private record Row(String table, Map<String, Value> key) {}

  private final Map<Row, SqlFailure> failures = new LinkedHashMap<>();

  /** False if no later change can make up for it. The step must have changed nothing. */
  boolean add(PushedChange change, SqlFailure failure) {
    if (change.key().isEmpty() || !failure.isAboutValues()) {
      return false;
    }
    failures.putIfAbsent(new Row(change.table(), change.keyValues()), failure);
    return true;
  }

  void onApplied(PushedChange change) {
    if (!failures.isEmpty() && (change.kind() == Kind.DELETE || change.kind() == Kind.INSERT)) {
      failures.remove(new Row(change.table(), change.keyValues()));
    }
  }

  void check() {
    if (!failures.isEmpty()) {
      throw failures.values().iterator().next();
    }
  }
}
