package dev.flotilla.sql.sandbox;

import dev.flotilla.sql.schema.Schema;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Statement;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a connection's plans may depend on arguments. If they may, SQLite compiles a
 * statement with a join, a sort or a limit again each time that it runs, which costs more than most
 * queries do. So they may only where an argument could bring an index into use: with statistics, a
 * partial index, or a pattern. The figures are in journal/stable-plans.md.
 */
@SuppressWarnings("ReferenceEquality") // A bucket's connections all see one instance.
public final class Planning {
  private final Connection connection;
  private boolean stable;

  /** The last schema in which the connection met a pattern that an index might serve. */
  private @Nullable Schema withPatterns;

  public Planning(Connection connection) {
    this.connection = connection;
  }

  public void beforeCompiling(Schema schema) {
    setStable(schema.isPlain() && !schema.mayHavePartialIndex() && schema != withPatterns);
  }

  public void afterCompiling(Statement statement, Traits traits, Schema schema) {
    if (traits.makesLikeExact()
        || (traits.mayIndexPattern(schema) && statement.parameterCount() > 0)) {
      withPatterns = schema;
      setStable(false);
    }
  }

  private void setStable(boolean wanted) {
    if (stable != wanted) {
      stable = wanted;
      connection.setStablePlans(wanted);
    }
  }
}
