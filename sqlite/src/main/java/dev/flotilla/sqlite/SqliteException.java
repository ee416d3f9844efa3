package dev.flotilla.sqlite;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An error from SQLite. Its cause, if any, is what a {@link Supervisor} or a file threw. */
public final class SqliteException extends RuntimeException {
  /** Versions of SQLite differ in the words. */
  private static final Set<String> TRIGGERS_TOO_DEEP =
      Set.of("too many levels of trigger recursion", "triggers nested too deep");

  private final int code;
  private final String reason;

  SqliteException(int code, String reason, @Nullable Throwable cause) {
    super(reason, cause, false, false);
    this.code = code & 0xff;
    this.reason = reason;
  }

  /** The primary {@link ResultCode}. */
  public int code() {
    return code;
  }

  /**
   * Whether it is one of the limits at which SQLite may leave a statement of an open transaction
   * half done. It can undo a statement alone only if it foresaw, while compiling, that a constraint
   * or a function might fail.
   */
  public boolean mayStopHalfway() {
    return code == ResultCode.TOOBIG
        || (code == ResultCode.ERROR && TRIGGERS_TOO_DEEP.contains(reason));
  }

  @Override
  public String getMessage() {
    return reason;
  }
}
