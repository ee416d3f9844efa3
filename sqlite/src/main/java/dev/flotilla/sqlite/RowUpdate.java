package dev.flotilla.sqlite;

import static dev.flotilla.sqlite.ffi.Memory.NULL;

import dev.flotilla.sqlite.error.ResultCode;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.ffi.Memory;
import dev.flotilla.sqlite.ffi.NativeFunction;
import dev.flotilla.sqlite.ffi.SqliteApi;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * The row that SQLite is about to update, as its pre-update hook shows it. A connection has one
 * such object, whose row can be read only during {@link Supervisor#beforeUpdate}.
 */
public final class RowUpdate {
  private static final Statement.Type[] TYPES = Statement.Type.values();

  private final Connection connection;
  private final SqliteApi api;
  private boolean inMain;
  private long tableAddress;

  /** A statement updates many rows of one table, so its name is decoded once. */
  private long decodedAddress;

  private String table = "";
  private @Nullable Throwable refusal;

  RowUpdate(Connection connection, SqliteApi api) {
    this.connection = connection;
    this.api = api;
  }

  void showToSupervisor(boolean isInMain, long tableName) {
    inMain = isInMain;
    tableAddress = tableName;
    if (refusal != null) {
      return;
    }
    try {
      connection.supervisor().beforeUpdate(this);
    } catch (RuntimeException | Error e) {
      refusal = e;
      api.commitHook.call(connection.handle(), Hooks.REFUSE_COMMIT, NULL);
      throw e;
    }
  }

  /** Call it before each statement. The transaction of a refused row must have been rolled back. */
  public void clear() {
    // SQLite may have given the name's memory to another table.
    decodedAddress = NULL;
    if (refusal != null) {
      refusal = null;
      api.commitHook.call(connection.handle(), NULL, NULL);
    }
  }

  /** Whether the statement has written a row that was refused, or that could not be judged. */
  public boolean wasRefused() {
    return refusal != null;
  }

  public void throwIfRefused() {
    if (refusal != null) {
      throw new SqliteException(ResultCode.INTERRUPT, "a row was refused", refusal);
    }
  }

  public boolean isInMain() {
    return inMain;
  }

  public String table() {
    if (decodedAddress != tableAddress) {
      table = Memory.getString(tableAddress);
      decodedAddress = tableAddress;
    }
    return table;
  }

  /** Whether the update is the work of a trigger or of a foreign key's action. */
  public boolean isIndirect() {
    return (int) api.preupdateDepth.callLeaf(connection.handle(), 0) > 0;
  }

  /** Whether a column gets another value or type. It must not be a virtual column. */
  public boolean changes(int column) {
    long before = value(api.preupdateOld, column);
    long after = value(api.preupdateNew, column);
    Statement.Type type = type(before);
    if (type != type(after)) {
      return true;
    }
    return switch (type) {
      case NULL -> false;
      case INTEGER -> api.valueInt64.callLeaf(before, 0) != api.valueInt64.callLeaf(after, 0);
      case FLOAT ->
          api.valueDouble.callForDouble(before, 0) != api.valueDouble.callForDouble(after, 0);
      case TEXT, BLOB -> haveOtherBytes(before, after);
    };
  }

  private long value(NativeFunction accessor, int column) {
    long result = CallingThread.current().scratch.address();
    connection.check(accessor.call(connection.handle(), column, result));
    return Memory.getLong(result);
  }

  private Statement.Type type(long value) {
    return TYPES[(int) api.valueType.callLeaf(value, 0) - 1];
  }

  private boolean haveOtherBytes(long before, long after) {
    int length = (int) api.valueBytes.call(before);
    if (length != (int) api.valueBytes.call(after)) {
      return true;
    }
    return length > 0 && bytes(before, length).mismatch(bytes(after, length)) >= 0;
  }

  private MemorySegment bytes(long value, int length) {
    long address = api.valueBlob.call(value);
    if (address == NULL) {
      throw connection.error(ResultCode.NOMEM);
    }
    return Memory.slice(address, length);
  }
}
