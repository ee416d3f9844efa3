package dev.flotilla.sqlite.error;

import java.util.List;

/** SQLite's result codes. */
public final class ResultCode {
  public static final int ERROR = 1;
  public static final int INTERRUPT = 9;
  public static final int CORRUPT = 11;
  public static final int TOOBIG = 18;
  public static final int CONSTRAINT = 19;

  public static final int OK = 0;
  public static final int BUSY = 5;
  public static final int NOMEM = 7;
  public static final int IOERR = 10;
  public static final int NOTFOUND = 12;
  public static final int CANTOPEN = 14;
  public static final int AUTH = 23;
  public static final int ROW = 100;
  public static final int DONE = 101;
  public static final int IOERR_SHORT_READ = IOERR | 2 << 8;

  private static final List<String> NAMES =
      List.of(
          """
          OK ERROR INTERNAL PERM ABORT BUSY LOCKED NOMEM READONLY INTERRUPT IOERR CORRUPT NOTFOUND
          FULL CANTOPEN PROTOCOL EMPTY SCHEMA TOOBIG CONSTRAINT MISMATCH MISUSE NOLFS AUTH FORMAT
          RANGE NOTADB NOTICE WARNING\
          """
              .split("\\s"));

  private ResultCode() {}

  /** The name of a primary code, such as {@code SQLITE_CONSTRAINT}. */
  public static String name(int code) {
    return "SQLITE_" + NAMES.get(code);
  }
}
