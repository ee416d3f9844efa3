package dev.flotilla.sql.connection;

import dev.flotilla.fleet.Limits;
import dev.flotilla.sql.connection.ConnectionPool.Bucket;
import dev.flotilla.sql.resource.NeedsWorker;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Connection.Limit;
import dev.flotilla.sqlite.Lookaside;
import dev.flotilla.sqlite.error.SqliteException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One open connection, from the moment that a stream borrows it until it is fit for the next
 * stream. It decides what the connection keeps while it waits in the {@link ConnectionPool}.
 */
public final class PooledConnection extends ConnectionPool.Entry {
  // An idle connection drops its cached pages once it has more than this many.
  private static final int IDLE_PAGES = 6;
  private static final int IDLE_PAGES_IF_BUSY = 64;
  private static final int IDLE_PAGES_WITH_ROOM = 256;

  /** In a pool without room, only a connection that is used this often keeps pages or lookaside. */
  private static final long BUSY_NANOS = 10_000_000;

  private static final int OWN_HEAP_BYTES = 2048;

  private final ConnectionPool pool;
  private final Limits limits;
  private final Sandbox sandbox;
  private final DatabaseFile file;
  private final Connection connection;
  private final StatementCache statements = new StatementCache();
  private final Freshness freshness;
  private final Compiler compiler;
  private final Definitions definitions;
  private final Transaction transaction;
  private final Execution execution;
  private final SchemaUpkeep upkeep;
  private final Runner runner;

  /** Whether this stream began with the very content that the last one left. */
  private boolean foundSameContent;

  private long firstContentId;
  private long lastStreamNanos;

  /** Set if the connection is one of those that serve empty databases, which serve no other. */
  private @Nullable Bucket emptyBucket;

  private PooledConnection(SessionResources shared, Sandbox sandbox, Bucket bucket) {
    super(bucket);
    this.pool = shared.connections();
    this.limits = shared.limits();
    this.sandbox = sandbox;
    this.file = sandbox.database();
    try {
      this.connection = shared.library().connect(sandbox);
    } catch (SqliteException e) {
      sandbox.trim();
      throw SqlFailure.of(e, limits);
    }
    this.freshness = new Freshness(connection, sandbox, statements, bucket);
    this.compiler = new Compiler(connection, sandbox, statements, freshness, limits);
    this.definitions = new Definitions(connection, sandbox, freshness);
    this.transaction = new Transaction(connection, sandbox, freshness, limits);
    this.execution =
        new Execution(
            connection,
            file,
            transaction.tally(),
            new StoredColumnCheck(sandbox, freshness, definitions));
    this.upkeep = new SchemaUpkeep(connection, sandbox, freshness, definitions, transaction);
    this.runner =
        new Runner(
            connection,
            sandbox,
            freshness,
            statements,
            compiler,
            transaction,
            new StatementCheck(connection, sandbox, freshness, definitions, transaction),
            execution,
            upkeep,
            limits);
  }

  /**
   * A connection for a new stream, which has loaded the database's schema.
   *
   * @param maySetAutoVacuum SQLite ignores that on a connection that has ever made a first page
   */
  public static PooledConnection borrow(
      SessionResources shared,
      Backing backing,
      PipelineTerms terms,
      BooleanSupplier maySetAutoVacuum) {
    SchemaMemo memo;
    Bucket bucket;
    int pageCount;
    long contentId;
    backing.beginRead();
    try {
      memo = backing.schema();
      bucket = DatabaseFile.bucketOf(backing, shared);
      pageCount = backing.pageCount();
      contentId = backing.contentId();
    } finally {
      backing.endRead();
    }
    ConnectionPool pool = shared.connections();
    boolean needsNew = pageCount == 0 && maySetAutoVacuum.getAsBoolean();
    ConnectionPool.Entry entry = needsNew ? null : pool.take(bucket);
    if (entry == null) {
      Supplier<ConnectionPool.Entry> open =
          () -> new PooledConnection(shared, new Sandbox(shared, backing, terms, memo), bucket);
      entry = needsNew ? pool.takeNew(open) : pool.takeOther(bucket, open);
    }
    PooledConnection taken = (PooledConnection) entry;
    taken.sandbox.attach(backing, terms, memo);
    taken.foundSameContent = taken.file.lastRead(contentId);
    taken.firstContentId = contentId;
    taken.upkeep.beginStream(shared.level().getAsInt());
    if (needsNew) {
      // Its like would never take it from the pool.
      taken.sandbox.guard().spend();
    } else if (pageCount == 0) {
      taken.emptyBucket = bucket;
    }
    if (taken.freshness.hasLoaded(bucket)) {
      taken.takeLookaside();
    } else {
      taken.load(bucket);
    }
    return taken;
  }

  public Runner runner() {
    return runner;
  }

  /** If that fails, the caller no longer has the connection. */
  private void load(Bucket bucket) {
    boolean loaded = false;
    boolean gaveUp = false;
    try {
      freshness.unload(bucket);
      takeLookaside();
      loadUnlimited();
      loaded = true;
    } catch (SqliteException e) {
      gaveUp = e.getCause() instanceof NeedsWorker;
      throw SqlFailure.of(e, limits);
    } finally {
      if (!loaded) {
        giveBack(/* sound= */ gaveUp, /* runsAgain= */ true);
      }
    }
  }

  /** Statements that end with their stream can be compiled in the lookaside, and may fill it. */
  private void takeLookaside() {
    connection.setLookaside(dropsSchemaSoon() ? Lookaside.FOR_COMPILING : Lookaside.FOR_RUNNING);
    compiler.setStatementsLast(!dropsSchemaSoon());
  }

  private boolean dropsSchemaSoon() {
    return hasVisitor || emptyBucket != null;
  }

  /** A stored schema loads even if the limits have been lowered since it was made. */
  private void loadUnlimited() {
    setLimits(Integer.MAX_VALUE);
    sandbox.enforce(null);
    try {
      freshness.load();
    } finally {
      sandbox.relax();
      setLimits(0);
    }
  }

  private void setLimits(int least) {
    connection.setLimit(Limit.VALUE_BYTES, Math.max(least, limits.valueBytes()));
    connection.setLimit(Limit.STATEMENT_BYTES, Math.max(least, limits.statementBytes()));
    connection.setLimit(Limit.COLUMNS, Math.max(least, limits.columns()));
    connection.setLimit(Limit.PARAMETERS, Math.max(least, limits.parameters()));
  }

  /**
   * Ends the stream. The connection goes to the pool only if it is sound, and holds nothing.
   *
   * @param runsAgain the stream's turn was thrown away, so it will want the schema again at once
   */
  public void giveBack(boolean sound, boolean runsAgain) {
    Bucket bucket = null;
    try {
      bucket = sound ? detach(runsAgain) : null;
    } finally {
      if (bucket == null) {
        pool.close(this);
      }
    }
    if (bucket != null) {
      pool.give(this, bucket);
    }
  }

  private @Nullable Bucket detach(boolean runsAgain) {
    Bucket blank = bucketWithoutSchema();
    if (!isFitForAnother(blank != null) || connection.hasTemporaryDatabase()) {
      return null;
    }
    runner.dropStatement();
    transaction.rollBack();
    connection.forgetHistory();
    sandbox.guard().setForeignKeysOn(true);
    Bucket bucket = blank == null ? leaveSchema(runsAgain) : freshness.returnTo(blank);
    long nanos = sandbox.terms().checkedNanos();
    boolean isBusy = nanos - lastStreamNanos < BUSY_NANOS;
    lastStreamNanos = nanos;
    shed(pagesWorthKeeping(isBusy));
    if (dropsSchemaSoon() || (!isBusy && pool.isNearlyFull())) {
      // The next stream, of any connection, then finds this memory in the processor's cache.
      connection.setLookaside(Lookaside.NONE);
    }
    sandbox.trim();
    return bucket;
  }

  /**
   * Where a connection that has changed its schema can go without it. An account's next database is
   * likely to get the same first tables, or the same migration.
   */
  private @Nullable Bucket bucketWithoutSchema() {
    if (!sandbox.guard().hasAlteredTable()) {
      return emptyBucket;
    }
    return emptyBucket == null && freshness.schema().isPlain() ? freshness.spares() : null;
  }

  /**
   * With no header to read, SQLite goes by the format that it last had, and an upload may have
   * shown it any.
   */
  private boolean isFitForAnother(boolean dropsSchema) {
    return dropsSchema
        ? !file.hasMetOthersChange() && sandbox.guard().tryRenew()
        : !sandbox.guard().isSpent();
  }

  private @Nullable Bucket leaveSchema(boolean runsAgain) {
    Bucket bucket = freshness.detach();
    if (bucket == null || !hasVisitor || runsAgain) {
      return bucket;
    }
    // A read often follows a write, so after one the spare keeps the schema until the next miss.
    if (file.lastRead(firstContentId)) {
      freshness.unload(bucket.spares());
    }
    return bucket.spares();
  }

  /** Pages serve the next stream only if that is of the same database, and nobody else writes. */
  private int pagesWorthKeeping(boolean isBusy) {
    if (!foundSameContent) {
      // A hot database's version changes every few reads, and the next read is likely to share it.
      return isBusy ? IDLE_PAGES : 0;
    }
    return pool.hasRoom() ? IDLE_PAGES_WITH_ROOM : isBusy ? IDLE_PAGES_IF_BUSY : 0;
  }

  /** Sheds what a stream need not hold between its turns. The Backing has the pages cached. */
  public void rest(boolean finished) {
    if (finished && connection.isAutocommit()) {
      freshness.endTransaction();
      shed(IDLE_PAGES);
    }
    sandbox.trim();
  }

  private void shed(int allowedPages) {
    if (file.pagesCached() > allowedPages) {
      connection.releaseMemory();
      file.onCacheDropped();
    }
  }

  public boolean isSpent() {
    return sandbox.guard().isSpent();
  }

  /** For any thread. */
  public void abandon() {
    connection.abandon();
  }

  @Override
  public long memoryBytes() {
    return OWN_HEAP_BYTES + sandbox.memoryBytes() + statements.heapBytes();
  }

  /** The part of {@link #memoryBytes} that the node's pools know of. */
  public long drawnBytes() {
    return sandbox.drawnBytes();
  }

  @Override
  void close() {
    file.onRollingBack();
    try {
      if (execution.isUnderWay()) {
        execution.prepared().release();
      }
      statements.clear();
      connection.close();
    } finally {
      file.close();
      definitions.clear();
      sandbox.trim();
    }
  }
}
