package dev.flotilla.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableSet;
import dev.flotilla.fleet.Limits;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sql.sandbox.AddedFunctions;
import dev.flotilla.sql.schema.UpkeepSql;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Connection.Limit;
import dev.flotilla.sqlite.Edition;
import dev.flotilla.sqlite.FunctionLibrary;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.Supervisor;
import dev.flotilla.sqlite.action.Action;
import dev.flotilla.sqlite.error.ResultCode;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.file.DiskFile;
import dev.flotilla.sqlite.file.VfsFile;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** SQLite on a scratch file whose bytes or SQL are a stranger's: bounded in time and memory. */
final class LocalDatabase implements Supervisor, Closeable {
  private static final Duration TIME_PER_MIB = Duration.ofSeconds(1);
  private static final int MAX_MESSAGE_CHARS = 500;

  /** The settings that change what a dump means. Setting any other does nothing. */
  private static final ImmutableSet<String> PRAGMAS =
      ImmutableSet.of(
          "application_id",
          "auto_vacuum",
          "case_sensitive_like",
          "defer_foreign_keys",
          "foreign_keys",
          "ignore_check_constraints",
          "legacy_alter_table",
          "recursive_triggers",
          "user_version",
          "writable_schema");

  /** Hears what a stranger's statement does, as it compiles. */
  interface Observer {
    void observe(Action action, String subject, String detail);
  }

  private final TransferSpace scratch;
  private final VfsFile file;
  private final Duration patience;
  private final TransferMemory memory;
  private final Connection connection;
  private @Nullable DiskFile copy;
  private @Nullable Observer stranger;
  private volatile long deadlineNanos;

  /** The time that it may take grows with {@code inputBytes}. */
  LocalDatabase(TransferSpace scratch, VfsFile file, long inputBytes) {
    this(scratch, file, inputBytes, scratch.library()::open);
  }

  /** The same, for a file whose schema may need mending before SQLite can load it. */
  static LocalDatabase unread(TransferSpace scratch, DiskFile file) throws IOException {
    return new LocalDatabase(scratch, file, file.size(), scratch.library()::connect);
  }

  private LocalDatabase(
      TransferSpace scratch,
      VfsFile file,
      long inputBytes,
      Function<Supervisor, Connection> opener) {
    Limits limits = scratch.limits();
    this.scratch = scratch;
    this.file = file;
    this.patience = TIME_PER_MIB.multipliedBy(inputBytes >> 20).plusMillis(limits.requestMillis());
    this.memory = scratch.newMemory();
    restartClock();
    scratch.takeTimeFrom(this);
    try {
      this.connection = opener.apply(this);
    } catch (RuntimeException e) {
      memory.release();
      throw e;
    }
    connection.setLimit(Limit.STATEMENT_BYTES, statementBytes(limits));
    connection.setLimit(Limit.VALUE_BYTES, statementBytes(limits));
    connection.setLimit(Limit.COLUMNS, limits.columns());
  }

  /** A statement of a dump has room for the largest row in hexadecimal. */
  static int statementBytes(Limits limits) {
    return 2 * limits.valueBytes() + limits.statementBytes();
  }

  /** What to tell the user, after {@code where}. Trouble of the edge's own keeps its code. */
  static RuntimeException explain(String where, SqliteException error) {
    return switch (error.getCause()) {
      case Failure failure -> failure.code().because(where + ": " + failure.getMessage());
      case IOException disk -> new UncheckedIOException(disk);
      case SqliteException cause -> explain(where, cause);
      case null, default ->
          Code.BAD_REQUEST.because(
              where + ": " + Ascii.truncate(error.getMessage(), MAX_MESSAGE_CHARS, "…"));
    };
  }

  void restartClock() {
    deadlineNanos = scratch.nowNanos() + patience.toNanos();
  }

  void takeClockOf(LocalDatabase other) {
    deadlineNanos = other.deadlineNanos;
  }

  /** For work after which the transfer goes on, even if it runs out of time. */
  void inHalfTheTimeLeft(Runnable work) {
    long deadline = deadlineNanos;
    deadlineNanos = deadline - (deadline - scratch.nowNanos()) / 2;
    try {
      work.run();
    } finally {
      deadlineNanos = deadline;
    }
  }

  private boolean isOverdue() {
    return scratch.nowNanos() - deadlineNanos > 0;
  }

  Connection connection() {
    return connection;
  }

  UpkeepSql upkeep() {
    return new UpkeepSql(
        this::column,
        connection::executeUnchecked,
        connection::updateUnchecked,
        connection::withShortReals,
        connection::withFirstEdition,
        LocalDatabase::isAboutData,
        failure ->
            failure instanceof SqliteException error
                && error.code() == ResultCode.CORRUPT
                && error.getCause() == null);
  }

  /** Whether a definition or a row is the cause, and not time, memory or the disk. */
  static boolean isAboutData(RuntimeException failure) {
    return failure instanceof SqliteException error
        && List.of(ResultCode.ERROR, ResultCode.CONSTRAINT, ResultCode.TOOBIG)
            .contains(error.code())
        && (error.getCause() == null
            || (error.getCause() instanceof SqliteException inFunction && isAboutData(inFunction)));
  }

  /** The ordinary ones. */
  List<String> tables() {
    return column("SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage > 0");
  }

  /** A journal in memory would grow with the database. */
  void keepJournalOnDisk() {
    connection.execute("PRAGMA main.journal_mode = TRUNCATE");
  }

  /** From now on the SQL is not ours. */
  void distrust(Observer observer) {
    stranger = observer;
  }

  Statement prepare(String sql) {
    return connection.prepare(sql);
  }

  /** The rows of a query with few of them, as text. */
  List<List<String>> rows(String sql, String... arguments) {
    try (Statement statement = prepare(sql)) {
      for (int index = 0; index < arguments.length; index++) {
        statement.bindText(index + 1, ByteBuffer.wrap(arguments[index].getBytes(UTF_8)));
      }
      return statement.textRows();
    }
  }

  List<String> column(String sql, String... arguments) {
    return rows(sql, arguments).stream().map(List::getFirst).toList();
  }

  long number(String sql, String... arguments) {
    return Long.parseLong(column(sql, arguments).getFirst());
  }

  /** Values may hold any bytes, but clients could not name or show such a table or column. */
  void refuseForeignSchema(String remedy) {
    try (Statement objects = prepare("SELECT name, sql FROM sqlite_schema WHERE sql NOTNULL")) {
      while (objects.step() == Statement.Step.ROW) {
        if (!Utf8.isWellFormed(objects.getText(1))) {
          throw Code.BAD_REQUEST.because(
              "the definition of %s is not UTF-8; %s"
                  .formatted(new String(objects.getText(0), UTF_8), remedy));
        }
      }
    }
  }

  /** Unlike a plain VACUUM, this keeps every rowid. */
  DiskFile copyWithPageSize(int pageBytes) throws IOException {
    DiskFile target = scratch.newFile();
    copy = target;
    connection.keepFileFormat();
    connection.execute("PRAGMA page_size = " + pageBytes);
    connection.execute("VACUUM INTO 'copy'");
    return target;
  }

  @Override
  public FunctionLibrary functions() {
    return AddedFunctions.ALL;
  }

  @Override
  public Edition edition() {
    return scratch.edition();
  }

  @Override
  public VfsFile database() {
    return file.share();
  }

  @Override
  public VfsFile attachedDatabase() {
    if (copy == null) {
      throw Code.BAD_REQUEST.because("ATTACH and VACUUM INTO are not allowed");
    }
    return copy.share();
  }

  @Override
  public VfsFile createTemporaryFile() throws IOException {
    return scratch.newUnownedFile();
  }

  @Override
  public boolean authorize(Action action, String subject, String detail, String schema) {
    if (stranger == null) {
      return true;
    }
    stranger.observe(action, subject, detail);
    return action != Action.PRAGMA
        || detail.isEmpty()
        || PRAGMAS.contains(Ascii.toLowerCase(subject));
  }

  @Override
  public void checkProgress() {
    if (isOverdue()) {
      throw Code.BAD_REQUEST.because(
          "out of time; the limit for an input of this size is " + patience.toSeconds() + " s");
    }
  }

  @Override
  public void checkAllocation(long bytes) {
    memory.require(bytes);
  }

  @Override
  public void allocated(long bytes) {
    memory.add(bytes);
  }

  @Override
  public void close() {
    connection.close();
    memory.release();
  }
}
