package dev.flotilla.sqlite;

import static dev.flotilla.sqlite.ffi.Memory.NULL;
import static dev.flotilla.sqlite.ffi.Memory.WORD_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.flotilla.sqlite.error.ResultCode;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.ffi.Memory;
import dev.flotilla.sqlite.ffi.SqliteApi;
import java.lang.foreign.MemorySegment;
import java.util.Objects;

/** The arguments of one call of a {@link SqlFunction}, from 0. They end with that call. */
public final class FunctionArguments {
  private static final Statement.Type[] TYPES = Statement.Type.values();

  /** So little heap is not worth counting. */
  private static final int UNCOUNTED_BYTES = 256 << 10;

  private final Connection connection;
  private final SqliteApi api;
  private final int count;
  private final long values;
  private long heldBytes;
  private long chargedBytes;

  FunctionArguments(Connection connection, int count, long values) {
    this.connection = connection;
    this.api = connection.api();
    this.count = count;
    this.values = values;
  }

  public int count() {
    return count;
  }

  public Edition edition() {
    return connection.edition();
  }

  public Statement.Type type(int position) {
    return TYPES[(int) api.valueType.callLeaf(value(position), 0) - 1];
  }

  public boolean hasNull() {
    for (int position = 0; position < count; position++) {
      if (type(position) == Statement.Type.NULL) {
        return true;
      }
    }
    return false;
  }

  public long getLong(int position) {
    return api.valueInt64.call(value(position));
  }

  public double getDouble(int position) {
    return api.valueDouble.callForDouble(value(position), 0);
  }

  public String getText(int position) {
    return new String(view(position).toArray(JAVA_BYTE), UTF_8);
  }

  /** SQLite's own bytes of a blob, or of any other value as UTF-8. Nothing is copied. */
  public MemorySegment view(int position) {
    long value = value(position);
    long address =
        (type(position) == Statement.Type.BLOB ? api.valueBlob : api.valueText).call(value);
    if (address == NULL && (int) api.errcode.call(connection.handle()) == ResultCode.NOMEM) {
      throw connection.error(ResultCode.NOMEM);
    }
    return Memory.slice(address, address == NULL ? 0 : (int) api.valueBytes.callLeaf(value, 0));
  }

  /** Gives an argument to a parameter of another statement. */
  public void bind(int position, Statement statement, int parameter) {
    connection.check(api.bindValue.call(statement.handle(), parameter, value(position)));
  }

  /**
   * Nothing interrupts a function, so it must say this before it works through a value. It throws
   * if the request is out of time, or may not do that much on this thread.
   */
  public void beforeWork(long bytes) {
    connection.functionWork().before(bytes);
  }

  /**
   * The function is about to take this much more heap, which counts as the connection's memory
   * until the call ends. It throws if that is over a limit.
   */
  public void beforeHolding(long bytes) {
    heldBytes += bytes;
    long due = heldBytes - chargedBytes;
    if (due > UNCOUNTED_BYTES) {
      try {
        connection.supervisor().checkAllocation(due);
      } catch (RuntimeException refusal) {
        throw new SqliteException(ResultCode.NOMEM, "out of memory", refusal);
      }
      connection.supervisor().allocated(due);
      chargedBytes = heldBytes;
    }
  }

  void release() {
    if (chargedBytes > 0) {
      connection.supervisor().allocated(-chargedBytes);
    }
  }

  /** The function may now work for long, with no call of {@link #beforeWork}. */
  public void beforeLongWork() {
    connection.supervisor().beforeLongWork();
  }

  /** Throws if no value may be this large, so that the function need not make it first. */
  public void checkResultSize(long bytes) {
    if (bytes > connection.valueLimit()) {
      throw new SqliteException(ResultCode.TOOBIG, "string or blob too big", null);
    }
  }

  private long value(int position) {
    return Memory.getLong(values + (long) Objects.checkIndex(position, count) * WORD_BYTES);
  }
}
