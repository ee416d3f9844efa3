package dev.flotilla.sqlite;

import static dev.flotilla.sqlite.ffi.Memory.NULL;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Multiset;
import dev.flotilla.sqlite.error.ResultCode;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.ffi.Memory;
import dev.flotilla.sqlite.ffi.NativeFunction;
import dev.flotilla.sqlite.ffi.SqliteApi;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A compiled statement. As in SQLite, parameters are numbered from 1 and columns from 0. */
public final class Statement implements AutoCloseable {
  /** Where a step stopped. */
  public enum Step {
    ROW,
    DONE,
    /** A lock was refused before anything was changed. Stepping again tries again. */
    BUSY
  }

  /** The type of a value. */
  public enum Type {
    INTEGER,
    FLOAT,
    TEXT,
    BLOB,
    NULL
  }

  private static final Type[] TYPES = Type.values();

  /**
   * This counter has no name in SQLite, where it takes the steps of each loop that is not a full
   * scan.
   */
  private static final int STATUS_OTHER_STEP = 0;

  private static final int STATUS_FULLSCAN_STEP = 1;
  private static final int STATUS_SORT = 2;
  private static final int STATUS_REPREPARE = 5;
  private static final int STATUS_MEMUSED = 99;
  private static final int LONG_ARGUMENT_BYTES = 4 << 10;

  private final Connection connection;
  private final SqliteApi api;
  private long handle;
  private long selected;
  private boolean holdsBytes;

  /** Whether its registers may hold values of a run, which only compiling it again clears. */
  private boolean hasRun;

  /** The lengths of the long arguments, by their numbers. */
  private @Nullable Map<Integer, Integer> longArguments;

  Statement(Connection connection, long handle) {
    this.connection = connection;
    this.api = connection.api();
    this.handle = handle;
  }

  public String sql() {
    return Memory.getString(api.sql.callLeaf(handle, 0));
  }

  public boolean isReadOnly() {
    return (int) api.stmtReadonly.callLeaf(handle, 0) != 0;
  }

  public boolean isExplain() {
    return (int) api.stmtIsexplain.callLeaf(handle, 0) != 0;
  }

  public Connection connection() {
    return connection;
  }

  /** Shows the statement's program as the rows of {@code EXPLAIN}, and runs none of it. */
  public void forEachInstruction(Consumer<Instruction> action) {
    Instruction current = new Instruction(this);
    // Resetting a write zeroes changes(), even if it was only explained.
    connection.keepingLastChange(() -> {
      connection.enter();
      // A listing takes a blob that a run has left in its ninth register for a list of pointers.
      if (hasRun && !isExpired()) {
        connection.expireStatements();
      }
      try {
        // This may fail to compile, and yet turn the listing on with too few registers for it.
        connection.check(api.stmtExplain.call(handle, 1));
        while (nextStep() == Step.ROW) {
          action.accept(current);
        }
        hasRun = false;
      } finally {
        api.reset.call(handle);
        // This turns the listing off even if it fails.
        api.stmtExplain.call(handle, 0);
      }
    });
  }

  public int parameterCount() {
    return (int) api.bindParameterCount.callLeaf(handle, 0);
  }

  /** The name with its prefix, or null for a bare {@code ?}. */
  public @Nullable String parameterName(int parameter) {
    return Memory.getStringOrNull(api.bindParameterName.call(handle, parameter));
  }

  public void bindNull(int parameter) {
    connection.enter();
    connection.check(api.bindNull.call(handle, parameter));
  }

  public void bindLong(int parameter, long value) {
    connection.enter();
    connection.check(api.bindInt64.call(handle, parameter, value));
  }

  public void bindDouble(int parameter, double value) {
    connection.enter();
    connection.check(api.bindDouble.callWithDouble(handle, parameter, value));
  }

  public void bindText(int parameter, ByteBuffer utf8) {
    byte[] bytes = new byte[utf8.remaining()];
    utf8.duplicate().get(bytes);
    bindText(parameter, bytes, 0, bytes.length);
  }

  public void bindText(int parameter, byte[] utf8, int from, int until) {
    bindBytes(api.bindText, parameter, utf8, from, until);
  }

  public void bindBlob(int parameter, byte[] bytes, int from, int until) {
    bindBytes(api.bindBlob, parameter, bytes, from, until);
  }

  private void bindBytes(NativeFunction bind, int parameter, byte[] bytes, int from, int until) {
    MemorySegment scratch = connection.enter().scratch;
    int length = until - from;
    holdsBytes = true;
    if (length > LONG_ARGUMENT_BYTES) {
      longArguments = longArguments == null ? new HashMap<>() : longArguments;
      longArguments.put(parameter, length);
    }
    try (Arena arena = length <= scratch.byteSize() ? null : Arena.ofConfined()) {
      long address = (arena == null ? scratch : arena.allocate(length)).address();
      Memory.putBytes(address, bytes, from, until);
      connection.check(bind.call(handle, parameter, address, length, Memory.TRANSIENT, 0));
    }
  }

  int longestArgumentBytes() {
    return longArguments == null ? 0 : Collections.max(longArguments.values());
  }

  /** The sum of these arguments' lengths, leaving out the short ones. */
  long bytesOfArguments(Multiset<Integer> parameters) {
    return longArguments == null
        ? 0
        : longArguments.entrySet().stream()
            .mapToLong(it -> (long) parameters.count(it.getKey()) * it.getValue())
            .sum();
  }

  public Step step() {
    hasRun = true;
    return nextStep();
  }

  private Step nextStep() {
    CallingThread thread = connection.enter();
    int code = (int) api.step.call(handle);
    thread.settleMemory();
    if ((code == ResultCode.ROW || code == ResultCode.DONE) && connection.hasFailedCallback()) {
      // SQLite carried on regardless, as an integrity check does past a page that it cannot read.
      SqliteException failure = connection.error(ResultCode.INTERRUPT);
      if (code == ResultCode.ROW) {
        abort();
      }
      throw failure;
    }
    return switch (code) {
      case ResultCode.ROW -> Step.ROW;
      case ResultCode.DONE -> Step.DONE;
      case ResultCode.BUSY -> Step.BUSY;
      default -> throw connection.error(code);
    };
  }

  /**
   * Stops a statement that has just given a row, and rolls its transaction back if it writes. A
   * mere {@link #reset} would keep the changes of an {@code INSERT … RETURNING}.
   */
  public void abort() {
    connection.enter();
    api.interrupt.call(connection.handle());
    api.step.call(handle);
  }

  public int columnCount() {
    return (int) api.columnCount.callLeaf(handle, 0);
  }

  public String columnName(int column) {
    connection.enter();
    return Memory.getString(api.columnName.call(handle, column));
  }

  public @Nullable String columnDeclaredType(int column) {
    connection.enter();
    return Memory.getStringOrNull(api.columnDecltype.call(handle, column));
  }

  /** The type of a value of the current row. Read it only with the accessor for that type. */
  public Type type(int column) {
    return TYPES[(int) api.columnType.callLeaf(handle, column) - 1];
  }

  public long getLong(int column) {
    return api.columnInt64.callLeaf(handle, column);
  }

  public double getDouble(int column) {
    return api.columnDouble.callForDouble(handle, column);
  }

  /** The text as UTF-8, which need not be valid. */
  public byte[] getText(int column) {
    return getBytes(api.columnText, column);
  }

  /** About the heap that a text of this length takes, with a copy that is made to work on it. */
  private static long heapBytesOfText(long length) {
    return 4 * length + 100;
  }

  /** Runs a query, and gives its rows as text. They must fit in the connection's memory. */
  public List<List<String>> textRows() {
    List<List<String>> rows = new ArrayList<>();
    long heapBytes = 0;
    while (step() == Step.ROW) {
      List<String> row = new ArrayList<>();
      for (int column = 0; column < columnCount(); column++) {
        byte[] text = getText(column);
        heapBytes += heapBytesOfText(text.length);
        connection.supervisor().checkAllocation(heapBytes);
        row.add(new String(text, UTF_8));
      }
      rows.add(row);
    }
    return rows;
  }

  public byte[] getBlob(int column) {
    return getBytes(api.columnBlob, column);
  }

  private byte[] getBytes(NativeFunction accessor, int column) {
    int length = select(accessor, column);
    return Memory.getBytes(selected, length);
  }

  /** Gives the length of a text, which {@link #copySelected} can then copy. */
  public int selectText(int column) {
    return select(api.columnText, column);
  }

  public int selectBlob(int column) {
    return select(api.columnBlob, column);
  }

  public void copySelected(byte[] into, int at, int length) {
    Memory.getBytes(selected, into, at, length);
  }

  private int select(NativeFunction accessor, int column) {
    selected = accessor.call(handle, column);
    if (selected == NULL && (int) api.errcode.call(connection.handle()) == ResultCode.NOMEM) {
      throw connection.error(ResultCode.NOMEM);
    }
    return (int) api.columnBytes.callLeaf(handle, column);
  }

  /**
   * About how many rows its loops have visited since this was last asked. SQLite counts their
   * steps, and so misses the first row of each. A sorted row is visited again, and is counted once.
   */
  public long takeRowsVisited() {
    long scanned = takeCount(STATUS_FULLSCAN_STEP);
    long steps = scanned + takeCount(STATUS_OTHER_STEP);
    long sorts = takeCount(STATUS_SORT);
    long own = steps == 0 ? 0 : 1 + Math.max(scanned, steps / (1 + sorts));
    return own + connection.functionWork().takeRowsVisited();
  }

  private long takeCount(int counter) {
    return Integer.toUnsignedLong((int) api.stmtStatus.callLeaf(handle, counter, 1));
  }

  /** How often SQLite has compiled the statement again, which may change its columns. */
  public int recompilations() {
    return (int) api.stmtStatus.callLeaf(handle, STATUS_REPREPARE, 0);
  }

  /** Whether its next run begins with compiling it again. */
  public boolean isExpired() {
    return (int) api.expired.callLeaf(handle, 0) != 0;
  }

  /** Takes a statement that waits for a lock back to its start, with the same arguments. */
  public void rewind() {
    connection.enter();
    connection.keepingLastChange(() -> api.reset.call(handle));
  }

  public int memoryBytes() {
    connection.enter();
    return (int) api.stmtStatus.call(handle, STATUS_MEMUSED, 0);
  }

  /** Makes the statement ready to run again, and frees its arguments. Bind all of them anew. */
  public void reset() {
    CallingThread thread = connection.enter();
    api.reset.call(handle);
    if (holdsBytes) {
      holdsBytes = false;
      longArguments = null;
      api.clearBindings.call(handle);
    }
    thread.settleMemory();
  }

  long handle() {
    return handle;
  }

  @Override
  public void close() {
    CallingThread thread = connection.enter();
    api.finalizeStatement.call(handle);
    thread.settleMemory();
    handle = NULL;
  }
}
