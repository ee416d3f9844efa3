package dev.flotilla.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.flotilla.fleet.Limits;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sql.alter.AlterColumn;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.schema.ForeignSyntax;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Script;
import dev.flotilla.sqlite.SqlFunction;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.UncheckedRun;
import dev.flotilla.sqlite.action.Action;
import dev.flotilla.sqlite.error.ResultCode;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.file.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Runs a SQL dump into a new file, as the sqlite3 shell would, but stops at the first error. SQLite
 * itself finds where each statement ends, in a window that always holds the longest one allowed.
 */
final class DumpLoader {
  private static final Pattern NEEDS_A_TABLE =
      Pattern.compile("(?i)CREATE\\s+(TRIGGER|(UNIQUE\\s+)?INDEX)\\b");

  /** As D1 and some versions of the shell write an infinite real. */
  private static final Pattern INFINITY = Pattern.compile("Inf(inity)?");

  private static final Pattern BARE_INFINITY = Pattern.compile("no such column: " + INFINITY);
  private static final int MAX_POSTPONED = 10_000;

  private record Span(long offset, int bytes) {}

  private final DiskFile dump;
  private final DumpText text;
  private final Connection connection;
  private final InternalTables internals;
  private final LocalEditor editor;
  private final int statementBytes;

  /** Triggers and indexes that came before their view or table. */
  private final List<Span> postponed = new ArrayList<>();

  private long statementOffset;
  private long lastCompiledOffset;
  private long statements;
  private Effects effects = new Effects();

  /** A run of INSERTs outside a transaction, as D1 writes them, shares one of ours. */
  private boolean inOwnTransaction;

  private boolean hasFts3;

  /** What a statement does, as it compiles. A table's name is empty if there is none. */
  private static final class Effects {
    String fills = "";
    String creates = "";
    boolean rollsBack;
    boolean writesRows;
    boolean editsSchema;
    boolean callsChanges;
    boolean isPragma;
    boolean hasBegun;

    void observe(Action action, String subject, String detail) {
      boolean writes =
          action == Action.INSERT || action == Action.UPDATE || action == Action.DELETE;
      editsSchema |= writes && subject.startsWith("sqlite_") && subject.endsWith("_master");
      writesRows |= writes;
      isPragma |= action == Action.PRAGMA && !hasBegun;
      hasBegun = true;
      callsChanges |= action == Action.FUNCTION && detail.equals("changes");
      fills = action == Action.INSERT && fills.isEmpty() ? subject : fills;
      creates = action == Action.CREATE_TABLE && creates.isEmpty() ? subject : creates;
      rollsBack |= action == Action.TRANSACTION && subject.equals("ROLLBACK");
    }
  }

  private DumpLoader(DiskFile dump, DumpText text, LocalDatabase database, Limits limits) {
    this.dump = dump;
    this.text = text;
    this.connection = database.connection();
    this.internals = new InternalTables(database);
    this.editor = new LocalEditor(database, limits);
    this.statementBytes = LocalDatabase.statementBytes(limits);
    database.distrust(this::observe);
  }

  private void observe(Action action, String subject, String detail) {
    effects.observe(action, subject, detail);
    hasFts3 |= action == Action.CREATE_TABLE && subject.endsWith("_segdir");
  }

  static DiskFile load(TransferSpace scratch, DiskFile dump, QuotedLineEnds reading)
      throws IOException {
    int statementBytes = LocalDatabase.statementBytes(scratch.limits());
    DumpText text = new DumpText(dump, statementBytes);
    text.normalize(reading);
    DiskFile file = scratch.newFile();
    try (LocalDatabase database = scratch.openWatched(file, dump.size())) {
      Connection connection = database.connection();
      connection.admitDumps();
      database.keepJournalOnDisk();
      connection.execute("PRAGMA cache_size = -16000");
      // Dumps list children before their parents, and not all of them say so.
      connection.execute("PRAGMA foreign_keys = OFF");
      new DumpLoader(dump, text, database, scratch.limits()).run();
      database.refuseForeignSchema("save the dump as UTF-8");
    } catch (SqliteException e) {
      throw LocalDatabase.explain("the database that the dump makes cannot be read", e);
    }
    return file;
  }

  private void run() throws IOException {
    try {
      long size = dump.size();
      for (long offset = text.start(); offset < size; ) {
        offset = runWindow(offset, size);
      }
      endOwnTransaction();
      refuseIfIncomplete();
      for (Span span : postponed) {
        runPostponed(span);
      }
      internals.finish();
    } catch (SqliteException e) {
      throw explain(e);
    } catch (SqlFailure e) {
      throw explain(SqlFunction.error(e.getMessage()));
    }
  }

  private void refuseIfIncomplete() throws IOException {
    text.refuseEndlessComment(lastCompiledOffset);
    if (statements == 0) {
      throw Code.BAD_REQUEST.because("the upload is empty, or holds no SQL statement");
    }
    if (!connection.isAutocommit() || text.endsInOpening()) {
      throw Code.BAD_REQUEST.because(
          "the dump is cut short: it ends at line %s with no COMMIT"
              .formatted(text.lineOfStatement(statementOffset)));
    }
  }

  /** Runs the statements that start in the first half of a window, and says where it got to. */
  private long runWindow(long start, long size) throws IOException {
    long bytes = Math.min(size - start, 2L * statementBytes + 1);
    long lastStart = start + bytes == size ? bytes - 1 : statementBytes;
    try (Script script = Script.read(dump, start, bytes)) {
      while (script.offset() <= lastStart) {
        runNext(script, start);
      }
      return start + script.offset();
    }
  }

  private void runNext(Script script, long windowStart) throws IOException {
    long previousOffset = statementOffset;
    statementOffset = windowStart + script.offset();
    lastCompiledOffset = statementOffset;
    text.refuseSwallowedLines(statementOffset);
    effects = new Effects();
    Statement compiled;
    try {
      compiled = connection.prepareNext(script);
    } catch (SqliteException e) {
      script.moveTo(recover(e) - windowStart);
      return;
    }
    try (Statement statement = compiled) {
      if (statement == null) {
        statementOffset = previousOffset;
      } else if (effects.rollsBack) {
        throw Code.BAD_REQUEST.because(
            "line %s of the dump: it rolls back, as the sqlite3 shell does when it could not read everything"
                .formatted(text.lineOfStatement(statementOffset)));
      } else if (inOwnTransaction && effects.fills.isEmpty()) {
        // Compiled again afterward, because a PRAGMA takes effect as it compiles.
        endOwnTransaction();
        script.stepBack();
      } else {
        execute(statement, effects.fills, effects.creates);
      }
    }
  }

  /** Gives the offset to go on from, if a statement failed only for its exporter's habits. */
  private long recover(SqliteException error) throws IOException {
    if (internals.supply(error)) {
      return statementOffset;
    }
    String statement = text.statementAt(statementOffset);
    if (BARE_INFINITY.matcher(error.getMessage()).matches()
        && !InternalTables.targetOf(statement).isEmpty()) {
      runWithInfinities(statement);
      return statementOffset + statement.length();
    }
    if (ForeignSyntax.mayExplain(error)
        && runForeign(new String(statement.getBytes(ISO_8859_1), UTF_8))) {
      return statementOffset + statement.length();
    }
    boolean isEarly =
        error.getMessage().startsWith("no such table")
            && NEEDS_A_TABLE
                .matcher(statement.substring(DumpText.gapBefore(statement)))
                .lookingAt();
    if (isEarly && postponed.size() < MAX_POSTPONED) {
      postponed.add(new Span(statementOffset, statement.length()));
    } else if (!internals.isNeedless(error) && !internals.isCopiedLater(error, statement)) {
      throw error;
    }
    statements++;
    return statementOffset + statement.length();
  }

  /** Runs a statement that Turso has and SQLite lacks. False if it is none of those. */
  private boolean runForeign(String sql) {
    AlterColumn alteration = AlterColumn.parse(sql);
    if (alteration != null) {
      endOwnTransaction();
      statements++;
      return connection.withoutAuthorizer(() -> {
        alteration.apply(editor);
        return true;
      });
    }
    Optional<String> translated = ForeignSyntax.translate(connection, sql);
    if (translated.isPresent()) {
      endOwnTransaction();
      runInstead(translated.get().getBytes(UTF_8));
    }
    return translated.isPresent();
  }

  /** The statement has a character for each byte. */
  private void runWithInfinities(String statement) {
    StringBuilder spelled = new StringBuilder();
    SqlTokens tokens = new SqlTokens(statement);
    while (!tokens.skip("VALUES") && !tokens.isAt("")) {
      tokens.next();
    }
    int copied = 0;
    while (!tokens.isAt("")) {
      int start = tokens.start();
      if (INFINITY.matcher(tokens.next()).matches()) {
        spelled.append(statement, copied, start).append("1e999");
        copied = tokens.previousEnd();
      }
    }
    runInstead(
        spelled.append(statement, copied, statement.length()).toString().getBytes(ISO_8859_1));
  }

  private void runInstead(byte[] sql) {
    effects = new Effects();
    try (Script script = Script.of(sql, 0, sql.length);
        Statement statement = requireNonNull(connection.prepareNext(script))) {
      execute(statement, effects.fills, effects.creates);
    }
  }

  private void runPostponed(Span span) throws IOException {
    statementOffset = span.offset();
    try (Script script = Script.read(dump, span.offset(), span.bytes());
        Statement statement = requireNonNull(connection.prepareNext(script))) {
      statement.step();
    }
  }

  private void execute(Statement statement, String fills, String creates) {
    boolean changesRows = changesRows(statement);
    boolean callsChanges = effects.callsChanges;
    if (inOwnTransaction && (callsChanges || !changesRows)) {
      flushFullText();
    }
    if (changesRows && callsChanges) {
      var _ = connection.adoptChanges(/* inMain= */ false);
    }
    if (!fills.isEmpty() && connection.isAutocommit()) {
      connection.execute("BEGIN");
      inOwnTransaction = true;
    }
    internals.beforeInsert(fills, statement);
    statements++;
    if (creates.isEmpty()) {
      finish(statement);
    } else {
      internals.create(creates, () -> finish(statement));
    }
    if (changesRows) {
      connection.onRowsChanged();
    }
    if (inOwnTransaction && hasFts3) {
      flushFullText();
    }
  }

  /** The writes that were heard may be those of ANALYZE, or of a virtual table as it connects. */
  private boolean changesRows(Statement statement) {
    return effects.writesRows
        && !effects.editsSchema
        && !statement.isReadOnly()
        && (!effects.fills.isEmpty() || !SqlTokens.ofStatement(statement.sql()).isAt("ANALYZE"));
  }

  /** As a commit would. A later statement's flush would change the counters that it may ask for. */
  private void flushFullText() {
    connection.executeFlushing("SAVEPOINT flush", "RELEASE flush");
  }

  private void finish(Statement statement) {
    var _ =
        new UncheckedRun(statement, effects.isPragma)
            .within(() -> {
              while (statement.step() == Statement.Step.ROW) {
                // Nobody reads a dump's results.
              }
              return true;
            });
  }

  private void endOwnTransaction() {
    if (inOwnTransaction) {
      inOwnTransaction = false;
      connection.executeFlushing("COMMIT");
    }
  }

  private RuntimeException explain(SqliteException error) throws IOException {
    String where = "line " + text.lineOfStatement(statementOffset) + " of the dump";
    if (error.code() == ResultCode.TOOBIG) {
      return Code.TOO_LARGE.because(
          "%s: the statement or a value in it is over the limit of %s bytes"
              .formatted(where, statementBytes));
    }
    return LocalDatabase.explain(where, error);
  }
}
