package dev.flotilla.sql.connection;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import dev.flotilla.sql.sandbox.Traits;
import dev.flotilla.sql.sandbox.WatchedColumn;
import dev.flotilla.sql.schema.Definition;
import dev.flotilla.sql.schema.Schema;
import dev.flotilla.sql.schema.StoredValueCopies;
import dev.flotilla.sql.schema.TableColumns;
import dev.flotilla.sql.text.SetClause;
import dev.flotilla.sqlite.RowUpdate;
import dev.flotilla.sqlite.Statement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Refuses a write that would part a stored column from what relies on it. An UPDATE computes all of
 * a row's stored columns again, but tells indexes, constraints and triggers only of those whose
 * inputs it sets. The others can still change, if an older SQLite computed them or an input was
 * written as JSON. So a connection's check compares the old and new values of each updated row.
 *
 * <p>SQLite's pre-update hook cannot stop a statement, so after a refusal the statement's whole
 * transaction has to be rolled back. The design is in journal/stored-columns.md.
 */
@SuppressWarnings("ReferenceEquality") // A bucket's connections all see one Schema.
final class StoredColumnCheck {
  private final Sandbox sandbox;
  private final Freshness freshness;
  private final Definitions definitions;
  private final KeptText kept;

  // By the table's name. They hold for this snapshot's schema and this generation.
  private final Map<String, List<WatchedColumn>> inMain = new HashMap<>();
  private final Map<String, List<WatchedColumn>> inTemp = new HashMap<>();
  private Schema schema = Schema.UNKNOWN;
  private long generation = -1;

  /** Whether this connection may have made a stored column itself. */
  private boolean hasDefinedStored;

  // Of the current statement.
  private final Set<WatchedColumn> safeInStatement = new HashSet<>();
  private boolean hasSeenSchema;
  private boolean isNeedless;

  StoredColumnCheck(Sandbox sandbox, Freshness freshness, Definitions definitions) {
    this.sandbox = sandbox;
    this.freshness = freshness;
    this.definitions = definitions;
    this.kept = definitions.newKept();
  }

  void beginStatement() {
    isNeedless = false;
    if (hasSeenSchema) {
      safeInStatement.clear();
      hasSeenSchema = false;
    }
  }

  /** Gets ready for a write's first step, and says whether the check must see its rows. */
  boolean beforeWriting(Prepared write) {
    hasDefinedStored |=
        write.kind() == Traits.Kind.DEFINE
            && Ascii.toUpperCase(write.statement().sql()).contains("STORED");
    if (!hasDefinedStored && !freshness.hasStrayed() && !freshness.schema().mayStoreColumns()) {
      return false;
    }
    // The pages of such a schema cannot be read once the statement turns out to update rows.
    boolean isUnreadable = freshness.schema().isUnknown();
    isNeedless = isUnreadable && !definitions.mayStoreColumns();
    if (isNeedless) {
      return false;
    }
    // A DROP is how the owner mends a schema that is too large to copy.
    definitions.refresh(
        /* needsMain= */ write.traits().mayUpdate()
            || (isUnreadable && write.kind() != Traits.Kind.DROP));
    return write.traits().mayUpdate();
  }

  void check(RowUpdate update, Statement statement) {
    List<WatchedColumn> columns = isNeedless ? List.of() : watchedColumns(update);
    for (int at = 0; at < columns.size(); at++) {
      WatchedColumn column = columns.get(at);
      if (column.driftsIn(update) && !isSafe(column, update, statement)) {
        throw column.refusal();
      }
    }
  }

  private boolean isSafe(WatchedColumn column, RowUpdate update, Statement statement) {
    if (update.isIndirect()) {
      return column.isSafeIndirectly();
    }
    // The first row decides for all, since a refusal ends the checks.
    return !safeInStatement.add(column) || column.isSafeUnder(SetClause.in(statement.sql()));
  }

  private List<WatchedColumn> watchedColumns(RowUpdate update) {
    if (!hasSeenSchema) {
      seeSchema();
    }
    boolean isInMain = update.isInMain();
    if (isInMain && !freshness.hasDefinedInMain() && !schema.mayStoreColumnsIn(update.table())) {
      return List.of();
    }
    Map<String, List<WatchedColumn>> known = isInMain ? inMain : inTemp;
    List<WatchedColumn> columns = known.get(update.table());
    if (columns == null) {
      columns = findWatchedColumns(update.table(), isInMain);
      known.put(update.table(), columns);
    }
    return columns;
  }

  /** Another stream may have changed the schema before this statement got the write lock. */
  private void seeSchema() {
    Schema current =
        sandbox.database().holdsSnapshot() ? sandbox.database().schemaOfSnapshot() : schema;
    if (current != schema || generation != freshness.generation()) {
      inMain.clear();
      inTemp.clear();
      kept.clear();
      schema = current;
      generation = freshness.generation();
    }
    hasSeenSchema = true;
  }

  private List<WatchedColumn> findWatchedColumns(String table, boolean isInMain) {
    sandbox.beforeLongWork();
    List<Definition> main = definitions.main();
    for (Definition definition : isInMain ? main : definitions.temporary()) {
      if (definition.isOrdinaryTable()
          && Ascii.equalsIgnoreCase(definition.name(), table)
          && Ascii.toUpperCase(definition.sql()).contains("STORED")) {
        TableColumns columns = new TableColumns(table, definition.sql());
        List<WatchedColumn> watched =
            columns.stored().isEmpty()
                ? List.of()
                : WatchedColumn.allOf(
                    columns,
                    new StoredValueCopies(Iterables.concat(main, definitions.temporary())));
        kept.add(watched.isEmpty() ? 0 : columns.heapBytes());
        return watched;
      }
    }
    return List.of();
  }
}
