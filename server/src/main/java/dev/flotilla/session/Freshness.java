package dev.flotilla.session;

import static com.google.common.base.Preconditions.checkState;

import dev.flotilla.session.ConnectionPool.Bucket;
import dev.flotilla.session.Traits.Kind;
import dev.flotilla.sqlite.Connection;

/**
 * Makes a used connection answer as a new one would. SQLite is not trusted to notice that what it
 * remembers is out of date, or is another database's. So before every statement:
 *
 * <ol>
 *   <li>Outside a transaction, the connection holds no snapshot.
 *   <li>Its schema and statements were loaded from the snapshot's {@link Schema}, or changed since
 *       by this stream alone. In that case they end with the stream.
 *   <li>Unless the schema is plain, it remembers nothing from a statement that was undone.
 * </ol>
 *
 * <p>{@link DatabaseFile} does the same for cached pages, and {@link Runner#detach} for what a
 * stream has set.
 */
@SuppressWarnings("ReferenceEquality") // A bucket or a memo is its identity.
final class Freshness {
  private final Connection connection;
  private final DatabaseFile file;
  private final StatementCache statements;

  /** Where the connection belongs, unless it has strayed. */
  private Bucket bucket;

  /** Whether it may have loaded some other schema than its bucket's. */
  private boolean strayed;

  /** Whether what it remembers besides a plain schema may be wrong. */
  private boolean doubtful;

  // What the open transaction has done.
  private boolean wrote;
  private boolean defined;

  Freshness(Connection connection, DatabaseFile file, StatementCache statements, Bucket bucket) {
    this.connection = connection;
    this.file = file;
    this.statements = statements;
    this.bucket = bucket;
  }

  Schema schema() {
    return bucket.schema;
  }

  /** Whether the connection may have other tables and indexes than {@link #schema} describes. */
  boolean isAheadOfSchema() {
    return strayed || defined;
  }

  /** Starts a stream. The connection was in this bucket, or among its blanks. */
  void attach(Bucket wanted) {
    bucket = wanted;
  }

  void beforeStatement() {
    strayed |= file.takeStrayed();
    boolean changed = !file.isSchemaAsSeen();
    if (!wrote) {
      if (changed || doubtful) {
        reloadIfNeeded();
      }
    } else if (changed) {
      // A virtual table that has been written holds changes in memory, so SQLite must decide.
      var _ = file.seeSchema();
      statements.clear();
      connection.checkSchema();
      strayed = true;
    }
  }

  private void reloadIfNeeded() {
    Bucket current = file.seeSchema();
    if (strayed || current != bucket || (doubtful && !bucket.schema.isPlain())) {
      forget();
      bucket = current;
    }
    doubtful = false;
  }

  void afterStatement(Prepared statement) {
    boolean defines = statement.kind() == Kind.DEFINE || statement.kind() == Kind.DROP;
    wrote |= statement.writes() && statement.kind() != Kind.BEGIN;
    // SQLite lays new statistics over the old, and loses them when a table is altered.
    doubtful |= statement.traits().analyzes() || (defines && !bucket.schema.isPlain());
    if (defines) {
      defined = true;
      statements.clear();
    }
  }

  /** Call it after any kind of rollback, or a statement that failed. */
  void onUndone() {
    doubtful |= wrote;
    if (defined) {
      statements.clear();
    }
  }

  /** A callback cut SQLite short, perhaps while it was loading something. */
  void onCutShort() {
    doubtful = true;
  }

  /**
   * Call it whenever no transaction is open. After a virtual table's rollback, SQLite can keep its
   * read lock in autocommit.
   */
  void endTransaction() {
    wrote = false;
    defined = false;
    if (file.holdsSnapshot()) {
      statements.clear();
      connection.forgetSchema();
      connection.execute("BEGIN");
      connection.execute("ROLLBACK");
      checkState(!file.holdsSnapshot(), "SQLite keeps a snapshot outside any transaction");
    }
  }

  /** Ends a stream, and says where the connection now belongs. */
  Bucket detach() {
    endTransaction();
    strayed |= file.takeStrayed();
    if (strayed || (doubtful && !bucket.schema.isPlain())) {
      forget();
      bucket = bucket.blanks;
    }
    doubtful = false;
    return bucket;
  }

  private void forget() {
    statements.clear();
    connection.forgetSchema();
    strayed = false;
  }
}
