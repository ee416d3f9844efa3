package dev.flotilla.sqlite;

import dev.flotilla.sqlite.error.ResultCode;
import dev.flotilla.sqlite.error.SqliteException;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the {@link SqlFunction}s of one connection have done, which SQLite itself does not see. */
public final class FunctionWork {
  /** The most work between two checks of progress. A larger value is long work. */
  private static final int BRIEF_BYTES = 32 << 10;

  private final Supervisor supervisor;
  private long uncheckedBytes;
  private long rowsVisited;
  private boolean tableFunctionFailed;
  private @Nullable Consumer<Statement> planCheck;

  FunctionWork(Supervisor supervisor) {
    this.supervisor = supervisor;
  }

  void before(long bytes) {
    if (bytes > BRIEF_BYTES) {
      supervisor.beforeLongWork();
    }
    uncheckedBytes += bytes;
    if (uncheckedBytes > BRIEF_BYTES) {
      uncheckedBytes = 0;
      supervisor.checkProgress();
    }
  }

  /**
   * Reads a page of the main database, past SQLite's cache. So the connection must hold a read lock
   * and no write lock. It fails as SQLite's own read would.
   */
  public void readPage(int number, byte[] page) {
    before(page.length);
    try {
      if (supervisor.database().read(MemorySegment.ofArray(page), (number - 1L) * page.length)
          < page.length) {
        throw new EOFException("page " + number);
      }
    } catch (IOException | RuntimeException e) {
      throw new SqliteException(ResultCode.IOERR, "disk I/O error", e);
    }
  }

  /** Counts the rows that a function's own query visited for the statement that called it. */
  public void addRowsVisited(long rows) {
    rowsVisited += rows;
  }

  long takeRowsVisited() {
    long rows = rowsVisited;
    rowsVisited = 0;
    return rows;
  }

  /** Sets what judges the running statement's plan, if anything does. */
  public void setPlanCheck(@Nullable Consumer<Statement> check) {
    planCheck = check;
  }

  /**
   * A function's own query is no part of its caller's program, so the function must show it here,
   * with its arguments bound. It throws if the caller itself could not have run that query.
   */
  public void checkPlan(Statement query) {
    if (planCheck != null) {
      planCheck.accept(query);
    }
  }

  void onTableFunctionFailed() {
    tableFunctionFailed = true;
  }

  boolean takeTableFunctionFailed() {
    boolean failed = tableFunctionFailed;
    tableFunctionFailed = false;
    return failed;
  }
}
