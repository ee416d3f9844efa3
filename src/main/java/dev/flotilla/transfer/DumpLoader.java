package dev.flotilla.transfer;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sqlite.Action;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.DiskFile;
import dev.flotilla.sqlite.ResultCode;
import dev.flotilla.sqlite.Script;
import dev.flotilla.sqlite.SqliteException;
import dev.flotilla.sqlite.Statement;
import java.io.IOException;

/**
 * Runs a SQL dump into a new file, as the sqlite3 shell would, but stops at the first error. SQLite
 * itself finds where each statement ends, in a window that always holds the longest one allowed.
 */
final class DumpLoader {
  private final DiskFile dump;
  private final DumpText text;
  private final Connection connection;
  private final long statementBytes;

  private long statementOffset;
  private long statements;

  // What the statement that was last compiled does.
  private boolean inserts;
  private boolean rollsBack;

  /** A run of INSERTs outside a transaction, as D1 writes them, shares one of ours. */
  private boolean inOwnTransaction;

  private DumpLoader(DiskFile dump, DumpText text, Connection connection, long statementBytes) {
    this.dump = dump;
    this.text = text;
    this.connection = connection;
    this.statementBytes = statementBytes;
  }

  static DiskFile load(Scratch scratch, DiskFile dump) throws IOException {
    DumpText text = new DumpText(dump);
    text.normalize();
    DiskFile file = scratch.newFile();
    try (LocalDatabase database = scratch.openWatched(file, dump.size())) {
      Connection connection = database.connection();
      connection.admitDumps();
      // A journal in memory would grow with the database.
      connection.execute("PRAGMA main.journal_mode = TRUNCATE");
      connection.execute("PRAGMA cache_size = -16000");
      // Dumps list children before their parents, and not all of them say so.
      connection.execute("PRAGMA foreign_keys = OFF");
      // Only some builds of SQLite have this table of statistics, so its rows are let go.
      connection.execute("PRAGMA writable_schema = ON");
      connection.execute("CREATE TEMP TABLE sqlite_stat4 (tbl, idx, neq, nlt, ndlt, sample)");
      connection.execute("PRAGMA writable_schema = OFF");

      DumpLoader loader =
          new DumpLoader(dump, text, connection, LocalDatabase.statementBytes(scratch.limits()));
      database.distrust(loader::observe);
      loader.run();
    }
    return file;
  }

  private void observe(Action action, String subject) {
    inserts |= action == Action.INSERT;
    rollsBack |= action == Action.TRANSACTION && subject.equals("ROLLBACK");
  }

  private void run() throws IOException {
    try {
      long size = dump.size();
      for (long offset = 0; offset < size; ) {
        offset = runWindow(offset, size);
      }
      endOwnTransaction();
    } catch (SqliteException e) {
      throw explain(e);
    }
    if (statements == 0) {
      throw Code.BAD_REQUEST.because("the upload is empty, or holds no SQL statement");
    }
    if (!connection.isAutocommit()) {
      throw Code.BAD_REQUEST.because(
          "the dump is cut short: it ends at line %d with no COMMIT"
              .formatted(text.lineOfStatement(statementOffset)));
    }
  }

  /** Runs the statements that start in the first half of a window, and says where it got to. */
  private long runWindow(long start, long size) throws IOException {
    long bytes = Math.min(size - start, 2 * statementBytes + 1);
    long lastStart = start + bytes == size ? bytes - 1 : statementBytes;
    try (Script script = Script.read(dump, start, bytes)) {
      while (script.offset() <= lastStart) {
        runNext(script, start + script.offset());
      }
      return start + script.offset();
    }
  }

  private void runNext(Script script, long offset) throws IOException {
    long previousOffset = statementOffset;
    statementOffset = offset;
    inserts = false;
    rollsBack = false;
    try (Statement statement = connection.prepareNext(script)) {
      if (statement == null) {
        statementOffset = previousOffset;
      } else if (rollsBack) {
        throw Code.BAD_REQUEST.because(
            "line %d of the dump: it rolls back, as the sqlite3 shell does when it could not read everything"
                .formatted(text.lineOfStatement(offset)));
      } else if (inOwnTransaction && !inserts) {
        // Compiled again afterward, because a PRAGMA takes effect as it compiles.
        endOwnTransaction();
        script.stepBack();
      } else {
        execute(statement);
      }
    }
  }

  private void execute(Statement statement) {
    if (inserts && connection.isAutocommit()) {
      connection.execute("BEGIN");
      inOwnTransaction = true;
    }
    statements++;
    while (statement.step() == Statement.Step.ROW) {
      // Nobody reads a dump's results.
    }
  }

  private void endOwnTransaction() {
    if (inOwnTransaction) {
      inOwnTransaction = false;
      connection.execute("COMMIT");
    }
  }

  private RuntimeException explain(SqliteException error) throws IOException {
    String where = "line " + text.lineOfStatement(statementOffset) + " of the dump";
    if (error.code() == ResultCode.TOOBIG) {
      return Code.TOO_LARGE.because(
          "%s: the statement or a value in it is over the limit of %d bytes"
              .formatted(where, statementBytes));
    }
    return LocalDatabase.explain(where, error);
  }
}
