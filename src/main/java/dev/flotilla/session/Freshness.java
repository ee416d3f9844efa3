package dev.flotilla.session;

import static com.google.common.base.Preconditions.checkState;

import dev.flotilla.session.Traits.Kind;
import dev.flotilla.sqlite.Connection;

/**
 * Makes a used connection answer as a new one would. SQLite is not trusted to notice that what it
 * remembers is out of date, so before every statement:
 *
 * <ol>
 *   <li>Outside a transaction, the connection holds no snapshot.
 *   <li>Its schema and its statements are those of the database's schema cookie, and none was
 *       compiled before its own last change of the schema.
 *   <li>Unless the {@link Schema} is plain, it remembers nothing from before another connection's
 *       commit, or from a write that was undone.
 * </ol>
 */
final class Freshness {
  private final Connection connection;
  private final DatabaseFile file;
  private final StatementCache statements;
  private int schemaCookie;

  /** Whether what the connection remembers of the data, if it remembers any, may be wrong. */
  private boolean doubtful;

  // What the open transaction has done.
  private boolean wrote;
  private boolean defined;

  /** {@code schemaCookie} was read before the connection loaded its schema. */
  Freshness(Connection connection, DatabaseFile file, StatementCache statements, int schemaCookie) {
    this.connection = connection;
    this.file = file;
    this.statements = statements;
    this.schemaCookie = schemaCookie;
  }

  void beforeStatement() {
    int cookie = file.schemaCookie();
    doubtful |= file.takeOthersCommitted();
    if (cookie != schemaCookie) {
      statements.clear();
      connection.checkSchema();
      schemaCookie = cookie;
    }
    // A virtual table that has been written holds changes in memory until the commit.
    if (doubtful && !wrote) {
      if (!file.hasPlainSchema()) {
        forget();
      }
      doubtful = false;
    }
  }

  /** {@code undone} says that the statement failed, or was some kind of rollback. */
  void afterStatement(Prepared statement, boolean undone) {
    boolean defines = statement.kind() == Kind.DEFINE || statement.kind() == Kind.DROP;
    wrote |= statement.writes() && statement.kind() != Kind.BEGIN;
    defined |= defines;
    doubtful |= statement.traits().writesStatistics();
    if (undone) {
      onUndone();
    } else if (defines) {
      statements.clear();
    }
  }

  void onUndone() {
    doubtful |= wrote;
    if (defined) {
      statements.clear();
    }
  }

  /**
   * Call it whenever no transaction is open. After a virtual table's rollback, SQLite can keep its
   * read lock in autocommit.
   */
  void endTransaction() {
    wrote = false;
    defined = false;
    if (file.holdsSnapshot()) {
      forget();
      connection.execute("BEGIN");
      connection.execute("ROLLBACK");
      checkState(!file.holdsSnapshot(), "SQLite keeps a snapshot outside any transaction");
    }
  }

  private void forget() {
    statements.clear();
    connection.forgetSchema();
  }
}
