package dev.flotilla.edge.operation;

import dev.flotilla.sql.sandbox.StoredOperations;
import dev.flotilla.wire.hrana.SqlError;

/**
 * An error of SQL, as an end user may hear of it. SQLite's messages can quote other users' rows, so
 * only the code is kept, and the text that the operation itself gave to {@code require}.
 */
public final class OperationFailure extends RuntimeException {
  private final String code;
  private final String reason;

  OperationFailure(SqlError error) {
    super(null, null, false, false);
    boolean isUnmet =
        error.getCode().equals("SQLITE_ERROR")
            && error.getMessage().startsWith(StoredOperations.UNMET);
    String remedy =
        error.getMessage().equals(StoredOperations.MISPLACED)
            ? ": " + StoredOperations.MISPLACED
            : "";
    this.code = isUnmet ? "REQUIREMENT_FAILED" : error.getCode();
    this.reason =
        isUnmet
            ? error.getMessage().substring(StoredOperations.UNMET.length())
            : "the operation failed with " + code + ", and changed nothing" + remedy;
  }

  public String code() {
    return code;
  }

  @Override
  public String getMessage() {
    return reason;
  }
}
