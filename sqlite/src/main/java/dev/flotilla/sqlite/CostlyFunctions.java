package dev.flotilla.sqlite;

import static dev.flotilla.sqlite.error.ResultCode.OK;
import static dev.flotilla.sqlite.ffi.Memory.NULL;
import static dev.flotilla.sqlite.ffi.Memory.WORD_BYTES;

import dev.flotilla.sqlite.error.ResultCode;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.ffi.Memory;
import dev.flotilla.sqlite.ffi.SqliteApi;
import dev.flotilla.sqlite.text.Quote;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandles;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Stands in front of the SQL functions whose time can be the product of their first two arguments'
 * lengths. Nothing can interrupt a function, and one call of {@code trim} could run for days.
 *
 * <p>A call that is small enough is passed on to the real function, which only a second, empty
 * connection can still reach. That one is opened when needed, and its memory is its owner's.
 */
final class CostlyFunctions {
  /** {@code maxProduct} lets the worst call run for about {@link #MAX_NANOS}. */
  private record Function(String name, int arguments, long maxProduct, int sinceVersion) {}

  private static final List<Function> FUNCTIONS =
      List.of(
          new Function("instr", 2, 1L << 40, 0),
          new Function("replace", 3, 1L << 40, 0),
          new Function("trim", 2, 1L << 32, 0),
          new Function("ltrim", 2, 1L << 32, 0),
          new Function("rtrim", 2, 1L << 32, 0),
          new Function("unhex", 2, 1L << 32, 3_041_000),
          new Function("json_patch", 2, 1L << 37, 0),
          new Function("jsonb_patch", 2, 1L << 37, 3_045_000));

  private static final long[] NAMES =
      FUNCTIONS.stream().map(Function::name).mapToLong(Memory::constant).toArray();
  private static final long BODY = new Upcalls(MethodHandles.lookup()).pointer("call");
  private static final long IN_MEMORY = Memory.constant(":memory:");
  private static final long FAILED = Memory.constant("the function failed");
  private static final int DETERMINISTIC = 0x800;
  private static final int RESULT_SUBTYPE = 0x1000000;
  private static final int BLOB = 4;

  /** In the order of SQLite's codes for them, which start at 1. */
  private static final List<String> ENCODINGS = List.of("UTF-8", "UTF-16le", "UTF-16be");

  /** A call on shorter arguments is not worth a check of the time. */
  static final long SMALL_PRODUCT = 1 << 14;

  private static final double MAX_NANOS = 10e9;

  private final Connection owner;
  private final SqliteApi api;
  private final @Nullable Helper[] helpers = new Helper[ENCODINGS.size()];

  CostlyFunctions(Connection owner, SqliteApi api) {
    this.owner = owner;
    this.api = api;
  }

  void define() {
    int version = (int) api.libversionNumber.call(0);
    for (int index = 0; index < FUNCTIONS.size(); index++) {
      Function function = FUNCTIONS.get(index);
      if (version >= function.sinceVersion()) {
        int flags = DETERMINISTIC | (function.name().startsWith("json") ? RESULT_SUBTYPE : 0);
        owner.defineFunction(NAMES[index], function.arguments(), flags, index, BODY);
      }
    }
  }

  static void call(long result, int count, long arguments) {
    Connection connection = CallingThread.caller();
    try {
      connection.costlyFunctions().evaluate(result, arguments);
    } catch (RuntimeException | Error e) {
      // Left alone, the failure would pass for a NULL.
      connection.callbackFailed(e);
      connection.api().resultError.call(result, FAILED, -1);
    }
  }

  private void evaluate(long result, long arguments) {
    int index = (int) api.userData.callLeaf(result, 0);
    Function function = FUNCTIONS.get(index);
    checkCost(function, bytes(arguments, 0) * bytes(arguments, 1));
    int encoding = encodingOfBlobs(function, arguments);
    Helper helper = helpers[encoding];
    if (helper == null) {
      helper = new Helper(ENCODINGS.get(encoding));
      helpers[encoding] = helper;
    }
    helper.evaluate(index, result, arguments);
  }

  /** SQLite reads a blob as text in the encoding of its connection's database. */
  private int encodingOfBlobs(Function function, long arguments) {
    for (int position = 0; position < function.arguments(); position++) {
      long value = argument(arguments, position);
      if ((int) api.valueType.callLeaf(value, 0) == BLOB) {
        return Math.max(0, (int) api.valueEncoding.callLeaf(value, 0) - 1);
      }
    }
    return 0;
  }

  private void checkCost(Function function, long product) {
    if (product > function.maxProduct()) {
      throw new SqliteException(
          ResultCode.ERROR,
          "%s() would take too long: the limit on the product of its first two arguments' lengths is %s"
              .formatted(function.name(), function.maxProduct()),
          null);
    }
    if (product > SMALL_PRODUCT) {
      owner.supervisor().beforeLongWork();
      owner.supervisor().beforeUncheckedWork((long) (MAX_NANOS * product / function.maxProduct()));
    }
  }

  private static long argument(long arguments, long position) {
    return Memory.getLong(arguments + position * WORD_BYTES);
  }

  private long bytes(long arguments, int position) {
    return (int) api.valueBytes.call(argument(arguments, position));
  }

  void close() {
    for (Helper helper : helpers) {
      if (helper != null) {
        helper.close();
      }
    }
    Arrays.fill(helpers, null);
  }

  /** An empty connection, which has the real functions. */
  private final class Helper {
    private final long[] statements = new long[FUNCTIONS.size()];
    private long handle;

    Helper(String encoding) {
      try (Arena arena = Arena.ofConfined()) {
        long out = arena.allocate(WORD_BYTES, WORD_BYTES).address();
        int code = (int) api.open.call(IN_MEMORY, out, Connection.OPEN_FLAGS, NULL);
        handle = Memory.getLong(out);
        if (code != OK) {
          throw new SqliteException(code, "out of memory", null);
        }
        // Compiling it is what applies it.
        api.finalizeStatement.call(prepare("PRAGMA encoding = " + Quote.text(encoding)));
      } catch (RuntimeException e) {
        close();
        throw e;
      }
    }

    void evaluate(int index, long result, long arguments) {
      Function function = FUNCTIONS.get(index);
      if (statements[index] == NULL) {
        String parameters = String.join(",", Collections.nCopies(function.arguments(), "?"));
        statements[index] = prepare("SELECT " + function.name() + "(" + parameters + ")");
      }
      long statement = statements[index];
      api.limit.call(handle, Connection.Limit.VALUE_BYTES.code, owner.valueLimit());
      try {
        for (int position = 0; position < function.arguments(); position++) {
          expect(OK, api.bindValue.call(statement, position + 1, argument(arguments, position)));
        }
        expect(ResultCode.ROW, api.step.call(statement));
        api.resultValue.call(result, api.columnValue.call(statement, 0));
      } finally {
        api.reset.call(statement);
        api.clearBindings.call(statement);
      }
    }

    private long prepare(String sql) {
      try (Arena arena = Arena.ofConfined()) {
        long out = arena.allocate(WORD_BYTES, WORD_BYTES).address();
        expect(OK, api.prepare.call(handle, arena.allocateFrom(sql).address(), -1, 0, out, NULL));
        return Memory.getLong(out);
      }
    }

    private void expect(int expected, long code) {
      if ((int) code != expected) {
        throw new SqliteException((int) code, Memory.getString(api.errmsg.call(handle)), null);
      }
    }

    void close() {
      for (long statement : statements) {
        api.finalizeStatement.call(statement);
      }
      api.close.call(handle);
    }
  }
}
