package dev.flotilla.sql.sandbox;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_AUTH;

import com.google.common.collect.Sets;
import dev.flotilla.protocol.TableAction;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sqlite.program.Footprint;
import dev.flotilla.wire.shard.TableRules;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * The rights that a token for tables must have to run one statement. They depend on the statement
 * and its schema, and not on the token, so they stay with a cached statement.
 */
public final class Needs {
  private final TableNames names;
  private final Map<String, Set<TableAction>> onTable = new LinkedHashMap<>();
  private final Set<TableAction> onAll = EnumSet.noneOf(TableAction.class);

  /** The tables whose rows it may replace. */
  private final Set<String> replaced = new LinkedHashSet<>();

  Needs(TableNames names) {
    this.names = names;
  }

  void add(String table, TableAction... actions) {
    if (names.roleOf(table) == TableNames.Role.INTERNAL) {
      throw refuse("a token for tables cannot use " + table);
    }
    // An operation runs with every right to rows, so whoever could store one would have them all.
    if (table.equals(StoredOperations.TABLE)
        && !Set.of(actions).equals(Set.of(TableAction.DATA_READ))) {
      throw refuse("a token for tables can only read " + table);
    }
    onTable.computeIfAbsent(table, _ -> EnumSet.noneOf(TableAction.class)).addAll(Set.of(actions));
  }

  void addOnAll(TableAction... actions) {
    onAll.addAll(Set.of(actions));
  }

  void addReplacing(String table) {
    replaced.add(table);
  }

  /** Whether it reads a table whose rows it neither updates nor deletes. */
  boolean readsBesideChanges() {
    Set<TableAction> changes = EnumSet.of(TableAction.DATA_UPDATE, TableAction.DATA_DELETE);
    return onTable.values().stream()
        .anyMatch(
            it -> it.contains(TableAction.DATA_READ) && Sets.intersection(it, changes).isEmpty());
  }

  /** Throws {@code SQLITE_AUTH} unless the rules grant them all. */
  public void check(TableRules rules) {
    onTable.forEach((table, actions) -> actions.forEach(it -> require(rules, table, it)));
    for (TableAction action : onAll) {
      if ((rules.getOnAll() & action.bit) == 0) {
        throw refuse(
            "the token lacks %s on all tables, which others may run this on".formatted(action));
      }
    }
    for (String table : replaced) {
      if (!grants(rules, table, TableAction.DATA_UPDATE)
          && !grants(rules, table, TableAction.DATA_DELETE)) {
        throw refuse("the token lacks data_update or data_delete, to replace rows of " + table);
      }
    }
  }

  /** Like {@link #check}, for a query that one of the statement's functions is about to run. */
  public void checkInnerQuery(TableRules rules, Footprint query) {
    Needs inner = new Needs(names);
    query.readRootPages().forEach(page -> inner.add(names.ownerOf(page), TableAction.DATA_READ));
    inner.check(rules);
  }

  private static void require(TableRules rules, String table, TableAction action) {
    if (!grants(rules, table, action)) {
      throw refuse("the token lacks %s on %s".formatted(action, table));
    }
  }

  private static boolean grants(TableRules rules, String table, TableAction action) {
    return ((rules.getOnAll() | rules.getOnTableOrDefault(table, 0)) & action.bit) != 0;
  }

  public static SqlFailure refuse(String reason) {
    return SQLITE_AUTH.because("not authorized: " + reason);
  }
}
