package dev.flotilla.sql.schema;

import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Quote;
import dev.flotilla.sqlite.Statement;
import java.util.ArrayList;
import java.util.List;

/** The triggers and views that a pull adds to a replica. No database is to have them. */
public final class ReplicaGuards {
  /** Turso's client pushes no change of what has a name that begins so. */
  public static final String UNPUSHED = "__turso_internal_";

  private static final String PREFIX = UNPUSHED + "flotilla_";

  private final List<String> rows = new ArrayList<>();

  public static void removeFrom(Connection content) {
    removeGuards(content);
    changeIfAny("UPDATE sqlite_schema SET type = lower(type)", "type != lower(type)", content);
  }

  /**
   * The client fails at a virtual table, and reads the schema no further. It passes over a type in
   * capitals, which is all the same to SQLite. A later trigger may need that table.
   */
  public static void hideVirtualTables(Connection content) {
    String isVirtual = "lower(type) = 'table' AND rootpage = 0";
    changeIfAny(
        "UPDATE sqlite_schema SET type = upper(type)",
        "%1$s OR type = 'trigger' AND rowid > (SELECT min(rowid) FROM sqlite_schema WHERE %1$s)"
            .formatted(isVirtual),
        content);
  }

  private static void removeGuards(Connection content) {
    changeIfAny(
        "DELETE FROM sqlite_schema",
        "type IN ('trigger', 'view') AND name GLOB '%s*'".formatted(PREFIX),
        content);
  }

  private static void changeIfAny(String change, String condition, Connection content) {
    try (Statement any = content.prepare("SELECT 1 FROM sqlite_schema WHERE " + condition)) {
      if (any.step() != Statement.Step.ROW) {
        return;
      }
    }
    content.executeUnchecked(change + " WHERE " + condition);
  }

  public void addTrigger(String event, String table, String condition, String statements) {
    String name = nextName();
    add(
        "trigger",
        table,
        "CREATE TRIGGER %s %s ON %s WHEN %s BEGIN %s END"
            .formatted(name, event, Quote.name(table), condition, statements));
  }

  public void addView(String query) {
    add("view", nextName(), "CREATE VIEW %s AS %s".formatted(nextName(), query));
  }

  /** A CREATE for each would look through the whole schema. */
  public void writeTo(Connection content) {
    removeGuards(content);
    rows.forEach(it -> content.updateUnchecked("INSERT INTO sqlite_schema VALUES " + it));
  }

  private void add(String type, String table, String sql) {
    rows.add(
        "('%s', '%s', %s, 0, %s)".formatted(type, nextName(), Quote.text(table), Quote.text(sql)));
  }

  private String nextName() {
    return PREFIX + rows.size();
  }
}
