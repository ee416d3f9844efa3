package dev.flotilla.sql.sandbox;

import dev.flotilla.change.TableChanges;
import dev.flotilla.sqlite.action.Action;
import dev.flotilla.sqlite.action.RowCounts;
import dev.flotilla.sqlite.action.RowsByTable;
import dev.flotilla.wire.change.TableChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The tables of the main database that a statement may write, with those of its triggers and
 * cascades. The authorizer names them all. SQLite's hook for rows tells which of them were written,
 * but it sees neither a virtual table nor a statement's own {@code DELETE} that empties a table at
 * once.
 */
public final class WrittenTables {
  /**
   * A view of ours. Making and dropping it raises the schema's version, and leaves nothing else.
   */
  public static final String SCHEMA_MARK = "flotilla: the schema has changed";

  /** Whether each may get an insert or an update, and so a {@code REPLACE}. */
  private final Map<String, Boolean> mayReplace = new LinkedHashMap<>(0);

  private @Nullable TableChanges possible;
  private boolean hasWrite;

  /** The table that the statement itself names, if that is in the main database. */
  private @Nullable String own;

  private Action ownAction = Action.OTHER;
  private boolean vacuums;

  WrittenTables() {}

  void add(Action action, String table, String schema) {
    boolean isFirst = !hasWrite;
    hasWrite = true;
    if (!schema.equals("main") || table.startsWith("sqlite_") || table.equals(SCHEMA_MARK)) {
      return;
    }
    if (isFirst) {
      own = table;
      ownAction = action;
    }
    mayReplace.merge(table, action != Action.DELETE, Boolean::logicalOr);
    possible = null;
  }

  /** A VACUUM may give any table's rows other rowids. */
  void onVacuum() {
    vacuums = true;
  }

  public Set<String> names() {
    return Collections.unmodifiableSet(mayReplace.keySet());
  }

  /** All that the statement can change. It is computed once, so a run pays nothing for it. */
  public TableChanges possible() {
    if (possible == null) {
      possible = TableChanges.named(mayReplace.keySet());
    }
    return vacuums ? TableChanges.UNKNOWN : possible;
  }

  /**
   * What a run has changed whose rows the hook has counted.
   *
   * @param ownRows SQLite's count without triggers and cascades
   * @param allRows its count with them
   * @param inDoubt whether a table may have changed though both counts agree with the hook's
   */
  public TableChanges actual(RowsByTable hooked, long ownRows, long allRows, boolean inDoubt) {
    List<TableChange> changes = new ArrayList<>();
    long unexplained = allRows;
    for (Map.Entry<String, Boolean> table : mayReplace.entrySet()) {
      TableChange change = count(table.getKey(), hooked.of(table.getKey()), ownRows);
      changes.add(change);
      // SQLite's counts leave out the rows that a REPLACE removes.
      unexplained -=
          change.getInserted() + change.getUpdated() + (table.getValue() ? 0 : change.getDeleted());
    }
    if (!inDoubt && unexplained == 0) {
      changes.removeIf(change -> !TableChanges.hasCounts(change));
    }
    return TableChanges.of(changes);
  }

  private TableChange count(String table, RowCounts hooked, long ownRows) {
    long unhooked = hooked.isEmpty() && table.equals(own) ? ownRows : 0;
    return TableChange.newBuilder()
        .setTable(table)
        .setInserted(hooked.inserted() + (ownAction == Action.INSERT ? unhooked : 0))
        .setUpdated(hooked.updated() + (ownAction == Action.UPDATE ? unhooked : 0))
        .setDeleted(hooked.deleted() + (ownAction == Action.DELETE ? unhooked : 0))
        .build();
  }
}
