package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sql.pipeline.PushedChange.Kind;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sqlite.text.Quote;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the values of a {@link Push} that come under another column's name. The client notes a
 * change by position, and names the positions only as it pushes, after any column has been dropped.
 */
final class ShiftedColumns {
  private final OwnStatements sql;

  /** By table, the columns that the push's changes have named so far. */
  private final SetMultimap<String, String> named = HashMultimap.create();

  ShiftedColumns(OwnStatements sql) {
    this.sql = sql;
  }

  /** Call it before each step. It refuses the step that drops such a column. */
  Optional<SqlFailure> refusalOf(PushedChange change) {
    Set<String> columns = named.get(change.table());
    if (change.changesRow()) {
      columns.addAll(change.columns());
      change.key().stream().filter(it -> !it.equals("rowid")).forEach(columns::add);
    } else if (change.kind() == Kind.DROP_TABLE) {
      columns.clear();
    } else if (change.kind() == Kind.DROP_COLUMN
        && !columns.isEmpty()
        && !columnsBefore(change).containsAll(columns)) {
      return Optional.of(
          SQLITE_CONSTRAINT.because(
              "the replica cannot send the rows of %s that it changed before it dropped the column %s"
                  .formatted(change.table(), change.columns().getFirst())));
    }
    return Optional.empty();
  }

  /** None are known to have kept their places if the column has been dropped here already. */
  private List<String> columnsBefore(PushedChange drop) {
    return sql.column(
        """
        SELECT lower(name) FROM temp.pragma_table_xinfo(%1$s, 'main') WHERE cid <
          (SELECT cid FROM temp.pragma_table_xinfo(%1$s, 'main') WHERE lower(name) = %2$s)
        """
            .formatted(Quote.text(drop.table()), Quote.text(drop.columns().getFirst())));
  }
}
