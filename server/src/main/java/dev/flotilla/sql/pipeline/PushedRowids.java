package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;

import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sql.pipeline.PushedChange.Rowid;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sqlite.Quote;
import dev.flotilla.wire.hrana.Value;
import java.util.HashSet;
import java.util.Set;

/**
 * A replica numbers its rows by itself, so here the same number may be another client's row. It
 * sends a new row just as it does an upsert, which only a note of ours tells apart.
 */
final class PushedRowids {

  private final OwnStatements sql;
  private final Set<Rowid> written = new HashSet<>();
  private boolean hasRefusedOverwrite;

  PushedRowids(OwnStatements sql) {
    this.sql = sql;
  }

  void check(PushedChange change, PushedTable table) {
    checkNamesRow(change, table);
    Rowid row = change.newRowid().orElse(null);
    if (row != null && table.hasRowidAsKey() && written.add(row) && exists(change, row.id())) {
      hasRefusedOverwrite = true;
      throw SQLITE_CONSTRAINT.because(
          "the replica's row %s of %s would overwrite one that it may never have seen; pull and push again, or have the client's transform give it another key or send an UPDATE"
              .formatted(row.id(), change.table()));
    }
  }

  /** The replica had the row that this change is about. */
  void allowOverwrite(PushedChange change) {
    change.rowid().ifPresent(written::add);
  }

  boolean hasRefusedOverwrite() {
    return hasRefusedOverwrite;
  }

  private boolean exists(PushedChange change, long id) {
    String query =
        "SELECT '' FROM main.%s WHERE %s = %s"
            .formatted(Quote.name(change.table()), Quote.name(change.key().getFirst()), id);
    return !sql.column(query).isEmpty();
  }

  private static void checkNamesRow(PushedChange change, PushedTable table) {
    if (table.key().isEmpty() && change.findsByRowid()) {
      throw unnamedRow(table.name() + " has no primary key");
    }
    if (table.hasIntegerKey() && table.keyIndex().isPresent() && change.key().equals(table.key())) {
      throw unnamedRow("the client sends its own rowid in place of the key of " + table.name());
    }
    if (change.kind() != PushedChange.Kind.INSERT
        && change.keyValues().values().stream().anyMatch(Value::hasNull)) {
      throw unnamedRow("a primary key of " + table.name() + " has a NULL");
    }
  }

  private static SqlFailure unnamedRow(String cause) {
    return SQLITE_CONSTRAINT.because(
        cause + ", so the replica cannot say which row it has changed");
  }
}
