package dev.flotilla.sqlite;

import static dev.flotilla.sqlite.ffi.Memory.NULL;
import static dev.flotilla.sqlite.ffi.NativeFunction.find;

import dev.flotilla.sqlite.error.ResultCode;
import dev.flotilla.sqlite.ffi.Jemalloc;
import dev.flotilla.sqlite.ffi.Memory;
import dev.flotilla.sqlite.ffi.NativeFunction;
import dev.flotilla.sqlite.ffi.SqliteApi;
import java.lang.foreign.Arena;
import java.lang.foreign.SymbolLookup;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.NoSuchElementException;

/** A loaded SQLite library, set up to take its files and memory from Java. Thread-safe. */
public final class Sqlite {
  /** The environment variable that names a library to use in place of Flotilla's own. */
  public static final String LIBRARY_VARIABLE = "FLOTILLA_SQLITE_LIBRARY";

  /** Earlier versions always give a real number's text 15 digits, and have no setting for that. */
  public static final int FIRST_WITH_LONG_REALS = 3_052_000;

  /**
   * Before this one, the pre-update hook numbers a table's columns in another way if some are
   * virtual, so {@link RowUpdate} would compare the wrong values.
   */
  private static final int OLDEST_VERSION = 3_049_000;

  private static final int CONFIG_MALLOC = 4;
  private static final int CONFIG_GETMALLOC = 5;
  private static final int CONFIG_PAGECACHE = 7;
  private static final int CONFIG_MEMSTATUS = 9;
  private static final int CONFIG_LOOKASIDE = 13;
  private static final int CONFIG_URI = 17;

  /** A library can be set up only once, whatever name it is loaded by. */
  private static final Map<NativeFunction, Sqlite> LOADED = new HashMap<>();

  private final SqliteApi api;
  private final int versionNumber;
  private final long patternMatcher;

  private Sqlite(SqliteApi api) {
    this.api = api;
    this.versionNumber = (int) api.libversionNumber.call(0);
    if ((int) api.threadsafe.call(0) == 0) {
      throw new IllegalArgumentException("it was built without threads");
    }
    useUtc();
    CallingThread.current().connection = null;
    long allocator = Memory.constant(new long[Allocator.FIELDS]);
    configure(CONFIG_GETMALLOC, allocator);
    Jemalloc.serve(allocator);
    Allocator.intercept(allocator);
    configure(CONFIG_MALLOC, allocator);
    configure(CONFIG_MEMSTATUS, 0);
    configure(CONFIG_URI, 0);
    // No connection has pages set aside. Those that another has just freed are in the processor's
    // cache.
    check(api.config.callVariadic(CONFIG_PAGECACHE, NULL, 0, 0));
    // A connection gets its small blocks once it is set up.
    check(api.config.callVariadic(CONFIG_LOOKASIDE, 0, 0, 0));
    check(api.initialize.call(0));
    check(api.vfsRegister.call(Vfs.create(api.vfsFind.call(NULL)), /* as the default */ 1));
    this.patternMatcher = PatternFunctions.linkMatcher(api);
  }

  /**
   * SQL's {@code 'localtime'} and {@code 'utc'} ask the C library, and must give one answer on
   * every host. So this makes the process's time zone UTC, by a rule that needs no zone file.
   */
  private static void useUtc() {
    check(
        NativeFunction.libc("setenv")
            .call(Memory.constant("TZ"), Memory.constant("UTC0"), /* overwrite */ 1));
    NativeFunction.libc("tzset").call(0);
  }

  /** The library that {@link #LIBRARY_VARIABLE} names, or else Flotilla's own. */
  public static Sqlite load() {
    return load(System.getenv().getOrDefault(LIBRARY_VARIABLE, ownLibrary().toString()));
  }

  /** The library at a path, or of a name that the dynamic linker knows. */
  public static synchronized Sqlite load(String library) {
    try {
      SymbolLookup symbols = SymbolLookup.libraryLookup(library, Arena.global());
      // First, because an old library may also lack functions.
      if ((int) find(symbols, "sqlite3_libversion_number").call(0) < OLDEST_VERSION) {
        String version = Memory.getString(find(symbols, "sqlite3_libversion").call(0));
        throw new IllegalArgumentException("version " + version + " is too old");
      }
      SqliteApi api = new SqliteApi(symbols);
      return LOADED.computeIfAbsent(api.initialize, _ -> new Sqlite(api));
    } catch (IllegalArgumentException | NoSuchElementException e) {
      throw new IllegalArgumentException(
          """
          cannot use %s as SQLite (%s). Flotilla needs 3.49 or later, and brings one at %s, which \
          it uses when neither the fleet file's sqlite_library nor %s is set\
          """
              .formatted(library, e.getMessage(), ownLibrary(), LIBRARY_VARIABLE),
          e);
    }
  }

  /**
   * The build puts it beside the jar or folder that holds this class. The class's code source would
   * not do: it has no location if it comes from an AOT cache that was made in another folder.
   */
  public static Path ownLibrary() {
    String self = String.valueOf(Sqlite.class.getResource("Sqlite.class"));
    String code = self.replaceAll("^jar:|!?/dev/flotilla/sqlite/Sqlite\\.class$", "");
    return Path.of(URI.create(code)).resolveSibling("libsqlite3.so");
  }

  public String version() {
    return Memory.getString(api.libversion.call(0));
  }

  /** As SQLite stores it in a database: 3,040,001 for 3.40.1. */
  public int versionNumber() {
    return versionNumber;
  }

  /** Opens the supervisor's database, and reads its schema. Its journals are in SQLite's memory. */
  public Connection open(Supervisor supervisor) {
    Connection connection = connect(supervisor);
    try {
      // Loading defines the supervisor's functions, which would keep every block for good.
      connection.setLookaside(Lookaside.NONE);
      connection.loadSchema();
      connection.setLookaside(Lookaside.FOR_COMPILING);
      connection.withoutAuthorizer(() -> {
        connection.execute("PRAGMA journal_mode = MEMORY");
        return true;
      });
      return connection;
    } catch (RuntimeException e) {
      connection.close();
      throw e;
    }
  }

  /**
   * The same, but it reads nothing before {@link Connection#loadSchema}, and takes its journals
   * from the supervisor. SQLite's own cannot leave memory.
   */
  public Connection connect(Supervisor supervisor) {
    return Connection.open(api, patternMatcher, supervisor);
  }

  private void configure(int option, long value) {
    check(api.config.callVariadic(option, value, 0, 0));
  }

  private static void check(long result) {
    if ((int) result != ResultCode.OK) {
      throw new IllegalStateException("cannot set SQLite up: " + ResultCode.name((int) result));
    }
  }
}
