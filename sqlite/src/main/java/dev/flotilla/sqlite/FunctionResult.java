package dev.flotilla.sqlite;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.ffi.Memory;
import dev.flotilla.sqlite.ffi.NativeFunction;
import dev.flotilla.sqlite.ffi.SqliteApi;
import java.lang.foreign.Arena;

/** Where one call of a {@link SqlFunction} puts its value. */
public final class FunctionResult {
  private final SqliteApi api;
  private final long context;

  FunctionResult(SqliteApi api, long context) {
    this.api = api;
    this.context = context;
  }

  public void setLong(long value) {
    api.resultInt64.call(context, value);
  }

  /** SQLite turns NaN into NULL. */
  public void setDouble(double value) {
    api.resultDouble.callWithDouble(context, 0, value);
  }

  public void setText(String text) {
    setBytes(api.resultText, text.getBytes(UTF_8));
  }

  public void setBlob(byte[] bytes) {
    setBytes(api.resultBlob, bytes);
  }

  /** Copies a value of the current row of another statement. */
  public void setFrom(Statement statement, int column) {
    api.resultValue.call(context, api.columnValue.call(statement.handle(), column));
  }

  void setError(SqliteException error) {
    setBytes(api.resultError, error.getMessage().getBytes(UTF_8));
    api.resultErrorCode.call(context, error.code());
  }

  private void setBytes(NativeFunction setter, byte[] bytes) {
    try (Arena arena = Arena.ofConfined()) {
      long address = arena.allocateFrom(JAVA_BYTE, bytes).address();
      setter.call(context, address, bytes.length, Memory.TRANSIENT);
    }
  }
}
