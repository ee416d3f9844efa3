package dev.flotilla.sql.alter;

import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.schema.Definition;
import dev.flotilla.sql.schema.UpkeepSql;
import java.util.List;

/**
 * What an {@link AlterColumn} asks of a stream or an import. Errors of SQL are {@link SqlFailure}s.
 */
public interface SchemaEditor {
  /** Runs a statement, and gives the first column of its rows, which must be text. */
  List<String> column(String sql);

  /** Runs a write that may edit the schema's table, and heeds no trigger and no foreign key. */
  void runUnchecked(String sql);

  /** The table's rows were replaced by unchecked writes, which listeners would not hear of. */
  default void onRewritten(String table) {}

  /** Fails if a statement does not compile. */
  void check(String sql);

  List<Definition> definitions();

  UpkeepSql upkeep();
}
