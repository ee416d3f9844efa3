package dev.flotilla.sql.sandbox;

import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sqlite.FunctionArguments;
import dev.flotilla.sqlite.FunctionResult;
import dev.flotilla.sqlite.ScalarFunction;
import dev.flotilla.sqlite.SqlFunction;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.program.EarlyCalls;
import java.util.regex.Pattern;

/** What a host knows of stored operations. An edge runs them as ordinary statements. */
public final class StoredOperations {
  /** drizzle-kit's push leaves a table alone if its name starts like this. */
  public static final String TABLE = "libsql_operations";

  /** Starts the error of {@code require}, which is the only one whose text an end user gets. */
  public static final String UNMET = "requirement failed: ";

  /** The error in place of that one, if the row may be none that the statement gives. */
  public static final String MISPLACED =
      "require() cannot tell which rows its statement gives, since SQLite calls it before it sorts"
          + " or compares them; pick the row inside the condition, as in"
          + " SELECT require((SELECT … ORDER BY … LIMIT 1) = …, 'message')";

  /** {@code require(condition, message)} fails its statement unless the condition is true. */
  static final SqlFunction REQUIRE =
      ScalarFunction.directOnly("require", 2, StoredOperations::require);

  /** It spares other statements the look at their programs. */
  private static final Pattern LEAVES_ROWS_OUT = Pattern.compile("(?i)limit|except|intersect");

  private StoredOperations() {}

  /** Throws {@link #MISPLACED} if that is to replace a statement's error. It resets a query. */
  public static void checkPlace(SqliteException error, Statement failed) {
    if (String.valueOf(error.getMessage()).startsWith(UNMET)
        && failed.isReadOnly()
        && LEAVES_ROWS_OUT.matcher(failed.sql()).find()) {
      failed.reset();
      if (EarlyCalls.areIn(failed, "require")) {
        throw SqlFailure.Code.SQLITE_ERROR.because(MISPLACED);
      }
    }
  }

  private static void require(FunctionArguments arguments, FunctionResult result) {
    if (arguments.getDouble(0) == 0) {
      throw SqlFunction.error(
          UNMET + (arguments.type(1) == Statement.Type.NULL ? "" : arguments.getText(1)));
    }
    result.setLong(1);
  }
}
