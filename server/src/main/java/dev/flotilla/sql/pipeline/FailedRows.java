package dev.flotilla.sql.pipeline;

import com.google.common.base.Ascii;
import dev.flotilla.sql.pipeline.PushedChange.Kind;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.wire.hrana.Value;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The rows of a {@link Push} that could not be written. A replica cannot take a change back, so it
 * gets past one by deleting the row, or by writing all of it again.
 */
final class FailedRows {
  private record Row(String table, Map<String, Value> key) {}

  private final Map<Row, SqlFailure> failures = new LinkedHashMap<>();

  /** The tables from which a delete's triggers or cascades may have taken rows. */
  private final Set<String> thinned = new HashSet<>();

  /** False if no later change can make up for it. The step must have changed nothing. */
  boolean add(PushedChange change, SqlFailure failure) {
    if (change.key().isEmpty() || !failure.isAboutValues()) {
      return false;
    }
    failures.putIfAbsent(new Row(change.table(), change.keyValues()), failure);
    return true;
  }

  void onCascade(Set<String> tables) {
    tables.forEach(it -> thinned.add(Ascii.toLowerCase(it)));
  }

  /** The update has found no row, though the replica still had it. */
  void onMissed(PushedChange update) {
    if (thinned.contains(update.table())) {
      var _ =
          add(
              update,
              SqlFailure.Code.SQLITE_CONSTRAINT.because(
                  ("the replica updates a row of %s that an earlier delete may have taken with it;"
                       + " pull if another client has deleted it, and else write all of it again")
                      .formatted(update.table())));
    }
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
