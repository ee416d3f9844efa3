package dev.flotilla.sqlite;

import org.jspecify.annotations.Nullable;

/** An error from SQLite. Its cause, if any, is what a {@link Supervisor} or a file threw. */
public final class SqliteException extends RuntimeException {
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

  @Override
  public String getMessage() {
    return reason;
  }
}
