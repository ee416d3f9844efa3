package dev.flotilla.sql.sandbox;

import dev.flotilla.sqlite.FunctionArguments;
import dev.flotilla.sqlite.FunctionResult;
import dev.flotilla.sqlite.ScalarFunction;
import dev.flotilla.sqlite.SqlFunction;
import dev.flotilla.sqlite.Statement;

/** What a host knows of stored operations. An edge runs them as ordinary statements. */
public final class StoredOperations {
  /** drizzle-kit's push leaves a table alone if its name starts like this. */
  public static final String TABLE = "libsql_operations";

  /** Starts the error of {@code require}, which is the only one whose text an end user gets. */
  public static final String UNMET = "requirement failed: ";

  /** {@code require(condition, message)} fails its statement unless the condition is true. */
  static final SqlFunction REQUIRE =
      ScalarFunction.directOnly("require", 2, StoredOperations::require);

  private StoredOperations() {}

  private static void require(FunctionArguments arguments, FunctionResult result) {
    if (arguments.getDouble(0) == 0) {
      throw SqlFunction.error(
          UNMET + (arguments.type(1) == Statement.Type.NULL ? "" : arguments.getText(1)));
    }
    result.setLong(1);
  }
}
