package dev.flotilla.sql.connection;

import static com.google.common.base.Preconditions.checkState;

import dev.flotilla.sql.connection.ConnectionPool.Bucket;
import dev.flotilla.sql.sandbox.Guard;
import dev.flotilla.sql.sandbox.Traits.Kind;
import dev.flotilla.sql.schema.Schema;
import dev.flotilla.sqlite.Connection;
import org.jspecify.annotations.Nullable;

/**
 * Makes a used connection answer as a new one would. SQLite is not trusted to notice that what it
 * remembers is out of date, or is another database's. So before every statement:
 *
 * <ol>
 *   <li>Outside a transaction, the connection holds no snapshot.
 *   <li>Its schema and statements were loaded from the snapshot's {@link Schema}, or changed since
 *       by this stream alone. In that case they end with the stream.
 *   <li>It has loaded its schema since a change of it was last undone. SQLite keeps a column whose
 *       {@code ADD COLUMN} failed, and may even keep what a {@code ROLLBACK} undid.
 *   <li>Unless the schema is plain, it remembers nothing from a statement that was undone.
 * </ol>
 *
 * <p>{@link DatabaseFile} does the same for cached pages, and {@code PooledConnection} for what a
 * stream has set.
 */
@SuppressWarnings("ReferenceEquality") // A bucket or a memo is its identity.
final class Freshness {
  private static final String SAVEPOINT = "\"flotilla: reload\"";

  private final Connection connection;
  private final DatabaseFile file;
  private final Guard guard;
  private final StatementCache statements;

  /** Where the connection belongs, unless it has strayed. */
  private Bucket bucket;

  /** Whether it may have loaded some other schema than its bucket's. */
  private boolean strayed;

  /** Whether what it remembers besides a plain schema may be wrong. */
  private boolean doubtful;

  /** Whether the schema must be loaded again, as after a change of it was undone. */
  private boolean misled;

  /** False from when it comes to a bucket until it has loaded all of that one's schema. */
  private boolean loaded;

  /** Whether it has loaded nothing at all. */
  private boolean blank = true;

  private long generation;

  // What the open transaction has done.
  private boolean wrote;
  private boolean defined;
  private boolean definedInMain;

  Freshness(Connection connection, Sandbox sandbox, StatementCache statements, Bucket bucket) {
    this.connection = connection;
    this.file = sandbox.database();
    this.guard = sandbox.guard();
    this.statements = statements;
    this.bucket = bucket;
  }

  Schema schema() {
    return bucket.schema;
  }

  Bucket spares() {
    return bucket.spares();
  }

  boolean hasLoaded(Bucket wanted) {
    return loaded && bucket == wanted;
  }

  /** Turns an idle connection to a bucket of its family, and drops all that it has loaded. */
  void unload(Bucket next) {
    bucket = next;
    loaded = false;
    if (!blank) {
      forget();
      blank = true;
    }
  }

  void load() {
    blank = false;
    connection.loadSchema();
    loaded = true;
  }

  /**
   * The generation rises whenever the connection's definitions may have changed between two
   * statements.
   */
  long generation() {
    return generation;
  }

  /** Whether the open transaction may have changed the main database's definitions. */
  boolean hasDefinedInMain() {
    return definedInMain;
  }

  /** Whether the open transaction has written, if only to temporary tables. */
  boolean hasWritten() {
    return wrote;
  }

  /** Whether the connection may have other tables and indexes than {@link #schema} describes. */
  boolean isAheadOfSchema() {
    return strayed || defined;
  }

  /** Like {@link #isAheadOfSchema}, temporary ones aside. */
  boolean isAheadOfMainSchema() {
    return strayed || definedInMain;
  }

  /** Whether the connection may have loaded another stream's change of {@link #schema}. */
  boolean hasStrayed() {
    return strayed;
  }

  void beforeStatement() {
    strayed |= file.takeStrayed();
    boolean changed = !file.isSchemaAsSeen();
    if (!wrote) {
      if (changed || doubtful || misled) {
        reloadIfNeeded();
      }
      return;
    }
    if (misled) {
      // Full-text tables store what they hold in memory at a savepoint, and are then connected
      // anew.
      connection.executeFlushing("SAVEPOINT " + SAVEPOINT, "RELEASE " + SAVEPOINT);
      forget();
    }
    if (changed) {
      // A virtual table that has been written holds changes in memory, so SQLite must decide.
      var _ = file.seeSchema();
      dropStatements();
      connection.checkSchema();
      strayed = true;
    }
  }

  boolean mayHaveVirtualTables() {
    return !bucket.schema.isPlain() || isAheadOfMainSchema();
  }

  /** No statement may be in use. */
  void reconnectVirtualTables() {
    // A virtual table that is connected after a write, and only reads, is not told when that is
    // undone.
    defined |= wrote;
    misled = true;
    beforeStatement();
  }

  private void reloadIfNeeded() {
    Bucket current = file.seeSchema();
    if (isSuspect() || current != bucket) {
      forget();
      strayed = false;
      bucket = current;
    }
    doubtful = false;
  }

  private boolean isSuspect() {
    return strayed || misled || (doubtful && !bucket.schema.isPlain());
  }

  void afterStatement(Prepared statement, boolean succeeded) {
    boolean definedWithin = guard.takeDefinedWhileRunning();
    boolean defines =
        definedWithin || statement.kind() == Kind.DEFINE || statement.kind() == Kind.DROP;
    wrote |= statement.writes() && statement.kind() != Kind.BEGIN;
    // SQLite lays new statistics over the old, and loses them when a table is altered.
    doubtful |=
        definedWithin || statement.traits().analyzes() || (defines && !bucket.schema.isPlain());
    if (defines) {
      onDefining(/* inMain= */ !statement.traits().writesOnlyTemporaryTables());
    } else if (statement.kind() == Kind.PRAGMA && guard.tiesStream()) {
      // A setting such as recursive_triggers changes what a statement does.
      dropStatements();
    }
    if (statement.kind().rollsBack() || (!succeeded && (defines || connection.isAutocommit()))) {
      onRolledBack();
    } else if (!succeeded) {
      doubtful |= wrote;
    }
  }

  void onDefining(boolean inMain) {
    definedInMain |= inMain;
    wrote = true;
    defined = true;
    dropStatements();
  }

  /** Any of the transaction's work may have been undone. */
  void onRolledBack() {
    doubtful |= wrote;
    misled |= defined;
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
    definedInMain = false;
    if (file.holdsSnapshot()) {
      dropStatements();
      connection.forgetSchema();
      connection.execute("BEGIN");
      connection.execute("ROLLBACK");
      checkState(!file.holdsSnapshot(), "SQLite keeps a snapshot outside any transaction");
    }
  }

  /** Ends a stream, and says where the connection now belongs. Null if it is to be closed. */
  @Nullable Bucket detach() {
    strayed |= file.takeStrayed();
    if (isSuspect() || file.holdsSnapshot()) {
      return null;
    }
    wrote = false;
    doubtful = false;
    return bucket;
  }

  /**
   * Ends a stream and drops its schema, so that the connection can go to a bucket that has none.
   * Null if anything was undone or cut short.
   */
  @Nullable Bucket returnTo(Bucket empty) {
    if (misled || doubtful || file.holdsSnapshot()) {
      return null;
    }
    endTransaction();
    var _ = file.takeStrayed();
    strayed = false;
    unload(empty);
    return empty;
  }

  private void dropStatements() {
    statements.clear();
    generation++;
  }

  private void forget() {
    dropStatements();
    connection.forgetSchema();
    misled = false;
  }
}
