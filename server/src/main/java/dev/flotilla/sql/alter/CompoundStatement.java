package dev.flotilla.sql.alter;

import dev.flotilla.sql.connection.PipelineTerms;
import dev.flotilla.sql.connection.Runner;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.sandbox.Needs;

/** A statement of the tenant's that takes several of SQLite's, under a savepoint. */
public interface CompoundStatement {
  String SAVEPOINT = "\"flotilla: statement\"";

  /** False if the write lock is busy, and nothing was done. */
  boolean runParts(Runner runner, OwnStatements sql);

  /** Makes the change whole or not at all. False if the write lock is busy: run it again later. */
  default boolean run(Runner runner, PipelineTerms terms) {
    if (terms.tableRules() != null) {
      throw Needs.refuse("a token for tables cannot make this change of the schema");
    }
    terms.beforeLongWork();
    OwnStatements sql = new OwnStatements(runner, terms);
    boolean outermost = !runner.transaction().isOpen();
    sql.run("SAVEPOINT " + SAVEPOINT);
    try {
      boolean locked = runParts(runner, sql);
      sql.run("RELEASE " + SAVEPOINT);
      return locked;
    } catch (SqlFailure failure) {
      if (outermost) {
        runner.transaction().rollBack();
      } else {
        undo(runner, sql, failure);
      }
      throw failure;
    }
  }

  private static void undo(Runner runner, OwnStatements sql, SqlFailure cause) {
    try {
      sql.run("ROLLBACK TO " + SAVEPOINT);
      sql.run("RELEASE " + SAVEPOINT);
    } catch (SqlFailure _) {
      runner.transaction().lose(cause);
    }
  }
}
