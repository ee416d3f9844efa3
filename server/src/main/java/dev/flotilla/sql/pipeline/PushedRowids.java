package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Suppliers;
import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sql.connection.PipelineTerms;
import dev.flotilla.sqlite.Quote;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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

  private enum Key {
    NONE,
    ROWID,
    OTHER
  }

  private final OwnStatements sql;
  private final Supplier<Optional<KnownRows>> known;
  private final Map<String, Key> keys = new HashMap<>();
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

  void before(PushedChange change) {
    unseen = null;
    if (!change.changesRow()) {
      keys.clear();
    } else if (change.key().equals(List.of("rowid")) && keyOf(change.table()) == Key.NONE) {
      throw SQLITE_CONSTRAINT.because(
          "%s has no primary key, so the replica cannot say which row it has changed"
              .formatted(change.table()));
    }
    Row row = change.newRowid().map(rowid -> new Row(change.table(), rowid)).orElse(null);
    if (row != null
        && keyOf(row.table()) == Key.ROWID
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

  private Key keyOf(String table) {
    return keys.computeIfAbsent(
        table,
        _ -> {
          if (!has("table_info", table, "pk")) {
            return Key.NONE;
          }
          return has("index_list", table, "origin = 'pk'") ? Key.OTHER : Key.ROWID;
        });
  }

  private boolean has(String pragma, String table, String condition) {
    return !sql.column(
            "SELECT name FROM temp.pragma_%s(%s, 'main') WHERE %s"
                .formatted(pragma, Quote.text(table), condition))
        .isEmpty();
  }
}
