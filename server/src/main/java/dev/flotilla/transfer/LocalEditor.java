package dev.flotilla.transfer;

import dev.flotilla.fleet.Limits;
import dev.flotilla.sql.alter.SchemaEditor;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.schema.Definition;
import dev.flotilla.sql.schema.UpkeepSql;
import dev.flotilla.sqlite.error.SqliteException;
import java.util.ArrayList;
import java.util.List;

/** Edits the schema of the database that a dump is making. */
record LocalEditor(LocalDatabase database, Limits limits) implements SchemaEditor {
  @Override
  public List<String> column(String sql) {
    List<String> column = new ArrayList<>();
    run(() -> column.addAll(database.column(sql)));
    return column;
  }

  @Override
  public void runUnchecked(String sql) {
    run(() -> database.connection().executeUnchecked(sql));
  }

  @Override
  public void check(String sql) {
    run(() -> database.prepare(sql).close());
  }

  @Override
  public List<Definition> definitions() {
    return Definition.allOf("main", this::column);
  }

  @Override
  public UpkeepSql upkeep() {
    return database.upkeep();
  }

  /** An error with a cause is one of the transfer's own, such as the end of its time. */
  private void run(Runnable work) {
    try {
      work.run();
    } catch (SqliteException e) {
      throw e.getCause() == null ? SqlFailure.of(e, limits) : e;
    }
  }
}
