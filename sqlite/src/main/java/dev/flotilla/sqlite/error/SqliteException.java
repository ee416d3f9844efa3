package dev.flotilla.sqlite.error;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An error from SQLite. Its cause, if any, is what a {@code Supervisor} or a file threw. */
public final class SqliteException extends RuntimeException {
  /** Versions of SQLite differ in the words. */
  private static final Set<String> TRIGGERS_TOO_DEEP =
      Set.of("too many levels of trigger recursion", "triggers nested too deep");

  private final int code;
  private final String reason;
  private final boolean inTableFunction;

  public SqliteException(int code, String reason, @Nullable Throwable cause) {
    this(code, reason, cause, /* inTableFunction= */ false);
  }

  public SqliteException(
      int code, String reason, @Nullable Throwable cause, boolean inTableFunction) {
    super(reason, cause, false, false);
    this.code = code & 0xff;
    this.reason = reason;
    this.inTableFunction = inTableFunction;
  }

  /** The primary {@link ResultCode}. */
  public int code() {
    return code;
  }

  /**
   * Whether it is one of the failures at which SQLite may leave a statement of an open transaction
   * half done. It can undo a statement alone only if it foresaw, while compiling, that a constraint
   * or a scalar function might fail.
   */
  public boolean mayStopHalfway() {
    return inTableFunction
        || code == ResultCode.TOOBIG
        || (code == ResultCode.ERROR && TRIGGERS_TOO_DEEP.contains(reason));
  }

  @Override
  public String getMessage() {
    return reason;
  }
}
