package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Suppliers;
import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sql.connection.PipelineTerms;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sqlite.Quote;
import dev.flotilla.wire.hrana.Value;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A replica numbers its rows by itself, so here the same number may be another client's row. It
 * sends a new row just as it does an upsert, so what counts is whether it had the row that is here.
 */
final class PushedRowids {
  private record Row(String table, long rowid) {}

  private final OwnStatements sql;
  private final Supplier<Optional<KnownRows>> known;
  private final Set<Row> written = new HashSet<>();

  /** The row that the step overwrites, if the replica may never have had it, and its values. */
  private @Nullable Row unseen;

  private List<String> unseenValues = List.of();
  private boolean hasRefusedOverwrite;

  PushedRowids(OwnStatements sql, PipelineTerms terms, Optional<PushMark> mark) {
    this.sql = sql;
    this.known =
        Suppliers.memoize(() ->
            terms.past().flatMap(past -> mark.map(it -> new KnownRows(past, it, sql, terms))));
  }

  void before(PushedChange change, PushedTable table) {
    unseen = null;
    checkNamesRow(change, table);
    Row row = change.newRowid().map(rowid -> new Row(change.table(), rowid)).orElse(null);
    if (row != null
        && table.hasRowidAsKey()
        && written.add(row)
        && !select("''", change, row).isEmpty()
        && known.get().filter(it -> it.has(row.table(), row.rowid())).isEmpty()) {
      unseen = row;
      unseenValues = valuesOf(change, row);
    }
  }

  /** Replicas may well begin with the same rows. */
  void after(PushedChange change) {
    if (unseen != null && !valuesOf(change, unseen).equals(unseenValues)) {
      hasRefusedOverwrite = true;
      throw SQLITE_CONSTRAINT.because(
          ("the replica's row %s of %s would overwrite one that it may never have seen; if it"
                  + " should, pull and push again, and else have the client's transform give it"
                  + " another key")
              .formatted(unseen.rowid(), unseen.table()));
    }
  }

  /** Whether the step is for a row that the replica may never have had. */
  boolean isAtUnseenRow() {
    return unseen != null;
  }

  boolean hasRefusedOverwrite() {
    return hasRefusedOverwrite;
  }

  private List<String> valuesOf(PushedChange change, Row row) {
    return select(
        change.columns().stream()
            .map(it -> "(quote(it.%s))".formatted(Quote.name(it)))
            .collect(joining(", ", "(SELECT group_concat(column1) FROM (VALUES ", "))")),
        change,
        row);
  }

  private List<String> select(String value, PushedChange change, Row row) {
    return sql.column(
        "SELECT %s FROM main.%s it WHERE %s = %s"
            .formatted(
                value, Quote.name(row.table()), Quote.name(change.key().getFirst()), row.rowid()));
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
