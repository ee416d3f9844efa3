package dev.flotilla.sqlite;

import static dev.flotilla.sqlite.ffi.Memory.NULL;
import static dev.flotilla.sqlite.ffi.Memory.WORD_BYTES;

import dev.flotilla.sqlite.error.ResultCode;
import dev.flotilla.sqlite.ffi.Memory;
import dev.flotilla.sqlite.ffi.NativeFunction;
import dev.flotilla.sqlite.ffi.SqliteApi;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;

/**
 * Makes a connection's {@code LIKE} and {@code GLOB} read a blob as text, as stock SQLite does. Our
 * build has {@code LIKE_DOESNT_MATCH_BLOBS}, so a {@link Matcher} stands in front of its function.
 *
 * <p>SQLite searches an index for a pattern's fixed start only if the function has a flag that no
 * API sets. So this class, and no other, writes to SQLite's private {@code FuncDef}, whose layout
 * {@link #linkMatcher} proves when the library is loaded. Such a search skips blobs, so the flag is
 * set only within {@link Connection#withIndexedPatterns}. See journal/patterns-on-blobs.md.
 */
final class PatternFunctions {
  /** The offset of {@code pFunc} in a {@code sqlite3_context}. */
  private static final int DEFINITION = 8;

  // The offsets of funcFlags, pUserData and xSFunc in a FuncDef.
  private static final int FLAGS = 4;
  private static final int USER_DATA = 8;
  private static final int BODY = 24;

  private static final int MAY_USE_INDEX = 0x4;
  private static final int CASE_SENSITIVE = 0x8;
  private static final int UTF8_DETERMINISTIC_INNOCUOUS = 0x1 | 0x800 | 0x200000;

  // The wildcards for any text, one character and a set, and then whether case is ignored.
  private static final long LIKE_SYNTAX = Memory.constant("%_\0\1");
  private static final long GLOB_SYNTAX = Memory.constant("*?[\0");

  private static final long LIKE = Memory.constant("like");
  private static final long GLOB = Memory.constant("glob");
  private static final long LOCATE = new Upcalls(MethodHandles.lookup()).pointer("locate");
  private static final long CALL_EACH = Memory.constant("SELECT like(0,0), like(0,0,0), glob(0,0)");

  private final long matcher;

  /** The definitions of {@code like} with two arguments and with three, and of {@code glob}. */
  private final long[] definitions = new long[3];

  private boolean mayBeReplaced;

  /**
   * Completes what {@link #define} began. It runs a query, before which SQLite would load a schema
   * that it lacks. {@code matcher} is from {@link #linkMatcher}.
   */
  PatternFunctions(SqliteApi api, long connection, long matcher) {
    this.matcher = matcher;
    define(api, connection, LOCATE);
    check(api.exec.call(connection, CALL_EACH));
    long located = CallingThread.current().scratch.address();
    for (int index = 0; index < definitions.length; index++) {
      definitions[index] = Memory.getLong(located + (long) index * WORD_BYTES);
      checkLayout(Memory.getLong(definitions[index] + BODY) == LOCATE);
    }
    setFlag(definitions[2], CASE_SENSITIVE, true);
    install();
  }

  /** With the matcher as their body, the functions work at once, but use no index. */
  static void define(SqliteApi api, long connection, long body) {
    define(api, connection, LIKE, 2, LIKE_SYNTAX, body);
    define(api, connection, LIKE, 3, LIKE_SYNTAX, body);
    define(api, connection, GLOB, 2, GLOB_SYNTAX, body);
  }

  private static void define(
      SqliteApi api, long connection, long name, int arguments, long syntax, long body) {
    check(
        api.createFunction.call(
            connection, name, arguments, UTF8_DETERMINISTIC_INNOCUOUS, syntax, body, NULL, NULL));
  }

  /** A body for one query, which leaves the address of each one's definition in the scratch. */
  static void locate(long context, int count) {
    long definition = Memory.getLong(context + DEFINITION);
    long index = Memory.getLong(definition + USER_DATA) == GLOB_SYNTAX ? 2 : count - 2;
    Memory.putLong(CallingThread.current().scratch.address() + index * WORD_BYTES, definition);
  }

  private void install() {
    for (long definition : definitions) {
      Memory.putLong(definition + BODY, matcher);
    }
    setMayUseIndexes(false);
  }

  /** The setting holds for the statements that SQLite compiles from now on. */
  void setMayUseIndexes(boolean may) {
    for (long definition : definitions) {
      setFlag(definition, MAY_USE_INDEX, may);
    }
  }

  private static void setFlag(long definition, int flag, boolean on) {
    int flags = Memory.getInt(definition + FLAGS);
    Memory.putInt(definition + FLAGS, on ? flags | flag : flags & ~flag);
  }

  /** {@code PRAGMA case_sensitive_like} puts SQLite's own body back, as it compiles. */
  void beforePragma() {
    mayBeReplaced = true;
  }

  void restoreAfterPragma() {
    if (mayBeReplaced && Memory.getLong(definitions[0] + BODY) != matcher) {
      install();
    }
    mayBeReplaced = false;
  }

  /**
   * Gives the functions' body for a library. It has SQLite fill in a definition itself, which shows
   * where its own function is, and that each field and flag is where this class expects it.
   */
  static long linkMatcher(SqliteApi api) {
    long result = CallingThread.current().scratch.address();
    check(api.open.call(Memory.constant(":memory:"), result, Connection.OPEN_FLAGS, NULL));
    long connection = Memory.getLong(result);
    try {
      long like = new PatternFunctions(api, connection, LOCATE).definitions[0];
      int both = MAY_USE_INDEX | CASE_SENSITIVE;
      check(api.exec.call(connection, Memory.constant("PRAGMA case_sensitive_like = ON")));
      checkLayout((Memory.getInt(like + FLAGS) & both) == both);
      check(api.exec.call(connection, Memory.constant("PRAGMA case_sensitive_like = OFF")));
      checkLayout((Memory.getInt(like + FLAGS) & both) == MAY_USE_INDEX);
      checkLayout(Memory.getInt(Memory.getLong(like + USER_DATA)) == Memory.getInt(LIKE_SYNTAX));
      long own = Memory.getLong(like + BODY);
      checkLayout(own != LOCATE);
      return new Matcher(
              new NativeFunction(MemorySegment.ofAddress(own)),
              api.valueType,
              api.valueText,
              api.valueBytes)
          .link();
    } finally {
      api.close.call(connection);
    }
  }

  private static void check(long code) {
    if ((int) code != ResultCode.OK) {
      throw CallingThread.caller().error((int) code);
    }
  }

  private static void checkLayout(boolean isAsExpected) {
    if (!isAsExpected) {
      throw new IllegalArgumentException("it keeps its functions in a way that is unknown here");
    }
  }

  /** Turns each blob into text, as stock SQLite's function does, and calls the library's own. */
  record Matcher(
      NativeFunction own,
      NativeFunction valueType,
      NativeFunction valueText,
      NativeFunction valueBytes) {
    private static final int TEXT = 3;
    private static final int BLOB = 4;

    void match(long context, int count, long arguments) {
      long product =
          readAsText(Memory.getLong(arguments))
              * readAsText(Memory.getLong(arguments + WORD_BYTES));
      if (product > CostlyFunctions.SMALL_PRODUCT) {
        // Comparing two characters takes about a nanosecond.
        Connection connection = CallingThread.caller();
        try {
          connection.supervisor().beforeUncheckedWork(product);
        } catch (RuntimeException e) {
          new FunctionResult(connection.api(), context).setError(SqlFunction.report(connection, e));
          return;
        }
      }
      own.call(context, count, arguments);
    }

    /** Gives its length, or 1 for a number. */
    private long readAsText(long value) {
      int type = (int) valueType.callLeaf(value, 0);
      if (type == BLOB) {
        valueText.call(value);
      }
      return type == TEXT || type == BLOB ? (int) valueBytes.call(value) : 1;
    }

    long link() {
      return new Upcalls(MethodHandles.lookup()).pointer(this, "match");
    }
  }
}
