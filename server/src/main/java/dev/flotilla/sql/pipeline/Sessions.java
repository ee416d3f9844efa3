package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_FULL;
import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_NOMEM;

import com.google.common.util.concurrent.MoreExecutors;
import dev.flotilla.fleet.Limits;
import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.FairShare;
import dev.flotilla.limits.HeapPool;
import dev.flotilla.limits.Holdings;
import dev.flotilla.limits.Loan;
import dev.flotilla.sql.connection.Backing;
import dev.flotilla.sql.connection.ConnectionPool;
import dev.flotilla.sql.connection.SessionResources;
import dev.flotilla.sql.resource.Allowance;
import dev.flotilla.sql.resource.Scratch;
import dev.flotilla.sqlite.Sqlite;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Opens a node's sessions, and holds what they share. Threads that run untrusted SQL need a stack
 * of {@link dev.flotilla.runtime.SqlThread#STACK_BYTES}.
 */
public final class Sessions implements Session.Factory {
  private static final long MIB = 1 << 20;
  private static final long DEFAULT_IDLE_BYTES = 192 * MIB;

  /** All transactions' changed pages on the heap. One that finds no room there spills. */
  private static final long STAGED_BYTES = 256 * MIB;

  /** A transaction's first changed pages draw on no pool, and so never spill. */
  public static final long FREE_STAGED_BYTES = 256 << 10;

  private final SessionResources shared;
  private final FairPool sqlMemory;
  private IntSupplier level = () -> Integer.MAX_VALUE;
  private Loan.Lender spareMemory = Loan.Lender.NONE;

  // The pool is resized by one task at a time, and only those tasks use the two sizes.
  private Executor resizer = MoreExecutors.directExecutor();
  private long borrowedBytes;
  private long extraBytes;

  public Sessions(Sqlite library, Limits limits, LongSupplier nanoClock, Path tempDir) {
    this(library, limits, nanoClock, tempDir, DEFAULT_IDLE_BYTES);
  }

  public Sessions(
      Sqlite library, Limits limits, LongSupplier nanoClock, Path tempDir, long idleBytes) {
    this(
        () -> library,
        limits,
        nanoClock,
        tempDir,
        Scratch.in(tempDir),
        idleBytes,
        new FairPool(2 * limits.queryMemoryBytes()),
        limits.newHeapPool());
  }

  /**
   * Makes a node's sessions.
   *
   * @param tempDir for large sorts and temporary tables; it is made when first needed
   * @param idleBytes the memory for connections that no stream is using
   * @param sqlMemory what large statements draw on
   */
  public Sessions(
      Supplier<Sqlite> library,
      Limits limits,
      LongSupplier nanoClock,
      Path tempDir,
      Scratch scratch,
      long idleBytes,
      FairPool sqlMemory,
      HeapPool heap) {
    this.sqlMemory = sqlMemory;
    Holdings textWork = new Holdings();
    heap.adopt(textWork);
    long memoryBytes = limits.queryMemoryBytes();
    long temporaryBytes = 2 * memoryBytes;
    shared =
        new SessionResources(
            library,
            () -> level.getAsInt(),
            limits,
            nanoClock,
            tempDir,
            scratch,
            new Allowance.Pool("a stream's memory", SQLITE_NOMEM, 8 * MIB, memoryBytes, sqlMemory),
            new Allowance.Pool(
                "changed pages in memory",
                SQLITE_FULL,
                FREE_STAGED_BYTES,
                scratch.memoryShareBytes(),
                heap.newChild(STAGED_BYTES, FairShare.TWO_THIRDS)),
            new Allowance.Pool(
                "a stream's temporary files",
                SQLITE_FULL,
                Scratch.MODEST_TEMPORARY_BYTES,
                temporaryBytes,
                4 * temporaryBytes),
            new Allowance.Pool(
                "answers",
                SQLITE_NOMEM,
                32 << 10,
                limits.answerBytes(),
                heap.newChild(5L * limits.answerBytes(), FairShare.TWO_THIRDS)),
            textWork,
            new ConnectionPool(idleBytes));
  }

  /** Costs almost nothing: the connection is borrowed by the first statement. */
  @Override
  public Session open(Backing backing) {
    return new SqlSession(shared, backing);
  }

  @Override
  public Sqlite library() {
    return shared.library();
  }

  /** Roughly the memory of the connections that are kept for later streams. */
  public long idleBytes() {
    return shared.connections().bytes();
  }

  /** How many streams have had to load their database's schema. */
  public long schemaLoads() {
    return shared.connections().misses();
  }

  /** How many of those have also had to open a connection. */
  public long opens() {
    return shared.connections().opens();
  }

  public Sessions measuredBy(MeterRegistry metrics) {
    FunctionCounter.builder("flotilla.sql.schema.loads", this, Sessions::schemaLoads)
        .register(metrics);
    FunctionCounter.builder("flotilla.sql.opens", this, Sessions::opens).register(metrics);
    metrics.gauge("flotilla.sql.idle.bytes", this, Sessions::idleBytes);
    return this;
  }

  /** Has SQL keep to the fleet's level. Call it before the first session. */
  public Sessions keepingTo(IntSupplier fleetLevel) {
    level = fleetLevel;
    return this;
  }

  /** Call it before the first session. */
  public Sessions borrowingFrom(Loan.Lender lender, Executor background) {
    spareMemory = lender;
    // The thread that wants the memory is inside SQLite, where it cannot close other connections.
    resizer = MoreExecutors.newSequentialExecutor(background);
    lender.lendTo(Loan.Borrower.CONNECTIONS, bytes -> resizeAfter(() -> borrowedBytes = bytes));
    return this;
  }

  @Override
  public CompletableFuture<Void> setExtraIdleBytes(long bytes) {
    resizeAfter(() -> extraBytes = bytes);
    return CompletableFuture.runAsync(() -> {}, resizer);
  }

  private void resizeAfter(Runnable change) {
    resizer.execute(() -> {
      change.run();
      shared.connections().borrow(borrowedBytes + extraBytes);
    });
  }

  @Override
  public FairPool statementMemory() {
    return sqlMemory;
  }

  @Override
  public Loan.Lender spareMemory() {
    return spareMemory;
  }

  public void closeIdle() {
    shared.connections().closeIdle();
  }
}
