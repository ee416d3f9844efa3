package dev.flotilla.sqlite;

import com.google.common.collect.ImmutableSet;
import dev.flotilla.sqlite.action.Action;
import dev.flotilla.sqlite.error.ResultCode;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.file.VfsFile;
import java.io.IOException;

/**
 * Everything that a connection asks of the world. Each method runs inside a call to SQLite, on the
 * caller's thread. It refuses by throwing: the statement then fails with a {@link SqliteException}
 * whose cause is what was thrown.
 */
public interface Supervisor {
  VfsFile database();

  /** The functions that the connection has besides SQLite's own. */
  default FunctionLibrary functions() {
    return FunctionLibrary.EMPTY;
  }

  /** The edition must not change while the database is locked. */
  default Edition edition() {
    return Edition.NEWEST;
  }

  /** The functions that the schema may mention. Called each time the database has been locked. */
  default ImmutableSet<SqlFunction> functionsOfSchema() {
    return functions().all();
  }

  /** What a transaction or a statement is undone from. It need not outlast the process. */
  default VfsFile createJournal() throws IOException {
    return createTemporaryFile();
  }

  /** The file for a second database, such as {@code VACUUM INTO} writes, whatever its name. */
  default VfsFile attachedDatabase() {
    throw new SqliteException(ResultCode.CANTOPEN, "no other database can be opened", null);
  }

  /** A new, empty file for a sort, a temporary table or a journal. */
  VfsFile createTemporaryFile() throws IOException;

  /**
   * Judges one action of a statement that is being compiled. Absent details are empty.
   *
   * @param subject the table, index, pragma, file or transaction verb
   * @param detail the pragma's argument, or the name of the function or savepoint
   * @param schema {@code main} or {@code temp}
   * @return false to compile the action as nothing
   */
  boolean authorize(Action action, String subject, String detail, String schema);

  /**
   * Called for each row that is updated while {@linkplain Connection#countRows rows are counted}.
   * It must run no SQL. SQLite writes the row even if this throws. The statement then fails and
   * commits nothing, but the caller must roll back a transaction that is still open.
   */
  default void beforeUpdate(RowUpdate update) {}

  /** A call of {@code last_insert_rowid()} is about to give this. */
  default void checkLastRowid(long rowid) {}

  /** Called every so often while a statement compiles or runs. */
  void checkProgress();

  /**
   * Like {@link #checkProgress}, before work that may take this long, and that nothing can stop.
   */
  default void beforeUncheckedWork(long nanos) {
    checkProgress();
  }

  /** What SQLite does next may take long, with no call of {@link #checkProgress} in it. */
  default void beforeLongWork() {}

  /** SQLite is about to take this much more memory. */
  void checkAllocation(long bytes);

  /** SQLite took this much memory, or gave it back if negative. Must not throw. */
  void allocated(long bytes);
}
