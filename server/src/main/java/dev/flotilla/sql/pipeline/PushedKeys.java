package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;

import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sqlite.text.Quote;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the changes of a {@link Push} that have the replica's rowid in place of a row's primary
 * key. Here that number may be another row's.
 */
final class PushedKeys {
  /**
   * The primary key of a table, with names in lower case. It is empty if that is the rowid.
   *
   * @param integers those of its columns whose type is INTEGER
   */
  private record Key(List<String> columns, List<String> integers) {}

  private final OwnStatements sql;
  private final Map<String, Key> keys = new HashMap<>();

  PushedKeys(OwnStatements sql) {
    this.sql = sql;
  }

  /** Call it before each step, so that it sees the changes of the schema. */
  Optional<SqlFailure> refusalOf(PushedChange change) {
    if (!change.changesRow()) {
      keys.clear();
    }
    if (change.key().size() != 1 || change.table().equals(Push.RECEIPTS)) {
      return Optional.empty();
    }
    Key key = keys.computeIfAbsent(change.table(), this::read);
    if (change.key().equals(key.columns())) {
      return refusalIf(!key.integers().isEmpty(), change, "whose INTEGER key is not its rowid");
    }
    boolean byRowid = change.key().contains("rowid") && !key.columns().isEmpty();
    return refusalIf(byRowid, change, "which it has renamed");
  }

  private static Optional<SqlFailure> refusalIf(boolean is, PushedChange change, String cause) {
    return is
        ? Optional.of(
            SQLITE_CONSTRAINT.because(
                "the replica cannot name the rows of %s, %s".formatted(change.table(), cause)))
        : Optional.empty();
  }

  private Key read(String table) {
    String query =
        """
        SELECT lower(name) FROM temp.pragma_table_info(%1$s, 'main') WHERE pk
        AND EXISTS (SELECT 1 FROM temp.pragma_index_list(%1$s, 'main') WHERE origin = 'pk')
        """
            .formatted(Quote.text(table));
    List<String> columns = sql.column(query);
    return new Key(
        columns, columns.isEmpty() ? columns : sql.column(query + "AND type = 'INTEGER'"));
  }
}
