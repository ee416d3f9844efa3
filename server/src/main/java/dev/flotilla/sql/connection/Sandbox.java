package dev.flotilla.sql.connection;

import static dev.flotilla.sql.resource.SqlFailure.Code.BLOCKED;
import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_FULL;
import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_READONLY;
import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_SCHEMA;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableSet;
import dev.flotilla.limits.Tenant;
import dev.flotilla.sql.resource.Allowance;
import dev.flotilla.sql.resource.Journal;
import dev.flotilla.sql.resource.Restriction;
import dev.flotilla.sql.resource.Scratch;
import dev.flotilla.sql.resource.ScratchFile;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.resource.StagedPages;
import dev.flotilla.sql.sandbox.AddedFunctions;
import dev.flotilla.sql.sandbox.Guard;
import dev.flotilla.sql.sandbox.TransactionTally;
import dev.flotilla.sql.schema.Schema;
import dev.flotilla.sqlite.Edition;
import dev.flotilla.sqlite.FunctionLibrary;
import dev.flotilla.sqlite.RowUpdate;
import dev.flotilla.sqlite.SqlFunction;
import dev.flotilla.sqlite.Supervisor;
import dev.flotilla.sqlite.UncheckedRun;
import dev.flotilla.sqlite.action.Action;
import dev.flotilla.sqlite.file.DiskFile;
import dev.flotilla.sqlite.file.VfsFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The walls around one connection: its files, its memory and its time. They hold while a tenant's
 * statement compiles or runs. Our own rollbacks, which must not fail, run outside them.
 */
final class Sandbox implements Supervisor, DatabaseFile.Gate {
  /** The statement that is running, to which SQLite's callbacks are passed on. */
  interface Running {
    Prepared prepared();

    boolean wasCheckedForRights();

    boolean transactionOnlyDeletes();

    TransactionTally.Effect transactionEffect();

    boolean endsAtCommit();

    void onCompilingUpdate();

    void beforeUpdate(RowUpdate update);

    void beforeCommit();
  }

  /** The work on a larger value can take too long between two checks. */
  private static final int MAX_BRIEF_ALLOCATION_BYTES = 32 << 10;

  /** A journal's share of memory, as a part of the share for changed pages. */
  private static final int JOURNAL_SHARE_DIVISOR = 32;

  private final SessionResources shared;
  private final Guard guard = new Guard();
  private final Allowance memory;
  private final Allowance stagedPages;
  private final Allowance temporaryFiles;
  private final DatabaseFile file;

  /** Who is charged for the temporary files. They may be closed after their stream has ended. */
  private Tenant fileOwner = Tenant.of(0);

  // These belong to the stream that has the connection, or that had it last.
  private Backing backing;
  private PipelineTerms terms;

  private boolean enforced;
  private @Nullable Running running;
  private boolean readOnlyTransaction;

  /** Of the latest statement's transaction. It outlasts {@link #relax}, as a commit's files do. */
  private boolean onlyDeletes;

  Sandbox(SessionResources shared, Backing backing, PipelineTerms terms, SchemaMemo memo) {
    this.shared = shared;
    this.backing = backing;
    this.terms = terms;

    this.memory = new Allowance(shared.memory(), this::tenant);
    this.stagedPages = new Allowance(shared.stagedPages(), this::tenant);
    this.temporaryFiles = new Allowance(shared.temporaryFiles(), this::tenant);
    this.file =
        new DatabaseFile(
            shared, backing, memo, this, new StagedPages(stagedPages, this::newScratchFile));
  }

  /** Turns to another stream, of a database of the same account. */
  void attach(Backing streamBacking, PipelineTerms streamTerms, SchemaMemo memo) {
    backing = streamBacking;
    terms = streamTerms;
    file.attach(streamBacking, memo);
  }

  private Tenant tenant() {
    return backing.tenant();
  }

  PipelineTerms terms() {
    return terms;
  }

  /** Holds SQLite to the pipeline's terms, while it compiles or else runs {@code execution}. */
  void enforce(@Nullable Running execution) {
    enforced = true;
    running = execution;
    if (execution != null) {
      onlyDeletes = execution.transactionOnlyDeletes();
    }
  }

  /** Says, before each statement outside a transaction, whether it begins one that only reads. */
  void setReadOnlyTransaction(boolean readOnly) {
    readOnlyTransaction = readOnly;
  }

  void relax() {
    enforced = false;
    running = null;
    guard.endStatement();
  }

  Guard guard() {
    return guard;
  }

  @Override
  public FunctionLibrary functions() {
    return AddedFunctions.ALL;
  }

  @Override
  public ImmutableSet<SqlFunction> functionsOfSchema() {
    Schema schema = file.schemaOfSnapshot();
    return schema.isUnknown() ? AddedFunctions.ALL.all() : schema.functions();
  }

  @Override
  public Edition edition() {
    return file.edition();
  }

  @Override
  public DatabaseFile database() {
    return file;
  }

  @Override
  public VfsFile createTemporaryFile() throws IOException {
    beforeLongWork();
    // A VACUUM's copy is as large as its database.
    return guard.isVacuuming() || backing.ownScratch() != null
        ? newScratchFile()
        : new DiskFile(shared.tempDir(), this::chargeFile);
  }

  @Override
  public VfsFile createJournal() {
    return new Journal(
        this::newScratchFile, shared.scratch().memoryShareBytes() / JOURNAL_SHARE_DIVISOR);
  }

  private ScratchFile newScratchFile() {
    beforeLongWork();
    try {
      return requireNonNullElse(backing.ownScratch(), shared.scratch())
          .create(backing, () -> onlyDeletes);
    } catch (IOException e) {
      throw Scratch.failureToWrite(e, backing);
    }
  }

  private void chargeFile(long bytes) {
    if (enforced && bytes > 0) {
      temporaryFiles.require(bytes);
      // A stream with temporary tables keeps its files for as long as it likes.
      shared.scratch().checkTemporary(backing, bytes, /* lasting= */ guard.tiesStream());
    }
    if (bytes > 0 && temporaryFiles.usedBytes() == 0) {
      fileOwner = tenant();
    }
    temporaryFiles.add(bytes);
    shared.scratch().addTemporary(fileOwner, bytes);
  }

  @Override
  public void beforeStaging(long bytes) {
    long limitBytes = shared.limits().transactionBytes();
    if (bytes <= limitBytes) {
      return;
    }
    String limit =
        "the limit of %s on the bytes that a transaction changes"
            .formatted(SqlFailure.size(limitBytes));
    throw SQLITE_FULL.because(
        guard.isVacuuming()
            ? ("VACUUM would rewrite more than %s; free pages are reused and not counted as"
                    + " storage, and to repack the rest, export a dump and import it")
                .formatted(limit)
            : "over " + limit);
  }

  @Override
  public boolean authorize(Action action, String subject, String detail, String schema) {
    if (action == Action.UPDATE && running != null) {
      running.onCompilingUpdate();
    }
    if (running != null && running.wasCheckedForRights()) {
      // SQLite may be compiling the statement again, for tables that nobody has checked.
      checkSchemaIsAsSeen();
    }
    if (running != null) {
      guard.noteWhileRunning(running.prepared().traits(), action, subject, schema);
    }
    return guard.authorize(action, subject, detail, schema);
  }

  void checkSchemaIsAsSeen() {
    if (!file.isSchemaAsSeen()) {
      throw SQLITE_SCHEMA.because(
          "the schema changed after the token's rights were checked; send the statement again");
    }
  }

  @Override
  public void beforeUpdate(RowUpdate update) {
    if (running != null) {
      running.beforeUpdate(update);
    }
  }

  @Override
  public void checkLastRowid(long rowid) {
    if (rowid == 0 && terms.mayHaveLostStream()) {
      throw SqlFunction.error(
          "last_insert_rowid() is not known: this connection has inserted no row since it was"
              + " opened, or since a request failed; use the result's lastInsertRowid");
    }
  }

  @Override
  public void checkProgress() {
    if (enforced) {
      terms.checkProgress();
    }
  }

  @Override
  public void beforeUncheckedWork(long nanos) {
    if (enforced) {
      terms.checkProgressBefore(Math.max(0, nanos - UncheckedRun.GRACE_NANOS));
    }
  }

  @Override
  public void beforeLongWork() {
    if (enforced) {
      terms.beforeLongWork();
    }
  }

  @Override
  public void checkAllocation(long bytes) {
    if (enforced) {
      if (bytes > MAX_BRIEF_ALLOCATION_BYTES) {
        terms.beforeLongWork();
      }
      memory.require(bytes);
    }
  }

  @Override
  public void allocated(long bytes) {
    memory.add(bytes);
  }

  @Override
  public void beforeRead() {
    if (enforced) {
      terms.checkBeforeRead();
    }
  }

  /** Why nothing may be written now, or null. */
  @Nullable SqlFailure writeRefusal() {
    if (terms.isUpkeep()) {
      return null;
    }
    if (terms.isReadOnly()) {
      return SQLITE_READONLY.because(
          "attempt to write a readonly database: this request may only read");
    }
    if (readOnlyTransaction) {
      return SQLITE_READONLY.because(
          "attempt to write a readonly database: this transaction began as READONLY");
    }
    return backing.areWritesBlocked()
        ? BLOCKED.because("writes to this database are blocked by its block_writes setting")
        : null;
  }

  /** Catches the writes that hide in a query, such as those of a full-text {@code optimize()}. */
  @Override
  public void beforeWrite() {
    SqlFailure refusal = enforced ? writeRefusal() : null;
    if (refusal != null) {
      throw refusal;
    }
    if (enforced && !terms.isUpkeep()) {
      backing.checkWriteQuota();
    }
  }

  /** The Backing grants the lock only once little of the earlier commits is left to replicate. */
  @Override
  public void afterWriteLock() {
    if (enforced) {
      terms.committedPages().repay();
    }
  }

  private void checkGrowth(TransactionTally.Effect effect) {
    int added = file.pagesInUseAdded();
    Restriction restriction = backing.restriction();
    long limitBytes = backing.sizeLimitBytes();
    boolean oversized = file.size() > limitBytes && file.bytesInUse() > limitBytes;
    boolean isRestricted = restriction != null || oversized;
    backing.beforeCommit(effect.breaks(Restriction.Kind.NO_GROWTH, added), isRestricted);
    if (!isRestricted) {
      return;
    }
    if (restriction != null && effect.breaks(restriction.kind(), added)) {
      throw BLOCKED.because(restriction.reason());
    }
    String reason =
        restriction != null
            ? restriction.reason()
            : "the database would grow past its size_limit of " + SqlFailure.size(limitBytes);
    if (oversized && effect.grows(added)) {
      throw BLOCKED.because(reason);
    }
    if (added > 0 && file.bytesInUse() / Backing.PAGE_BYTES > backing.deleteCeiling()) {
      throw BLOCKED.because(
          reason
              + ". This delete needs new pages, and deletes have had all that they may take; first"
              + " delete rows that free pages, or DROP a table or a full-text index");
    }
  }

  @Override
  public void beforeCommit() {
    if (running == null) {
      throw new IllegalStateException("a commit outside any statement");
    }
    beforeWrite();
    running.beforeCommit();
    if (!terms.isUpkeep()) {
      checkGrowth(running.transactionEffect());
    }
    stagedPages.passTo(terms.committedPages());
    if (running.endsAtCommit()) {
      // SQLite checks progress once more on its way out, and must not call a commit interrupted.
      relax();
    }
  }

  /** Counts heap that the connection keeps, or its end if negative. Throws if that is too much. */
  void keep(long bytes) {
    if (bytes > 0) {
      memory.require(bytes);
    }
    memory.add(bytes);
  }

  /** Gives what is no longer used back to the node. */
  void trim() {
    memory.trim();
    stagedPages.trim();
    temporaryFiles.trim();
  }

  long memoryBytes() {
    return memory.usedBytes() + stagedPages.usedBytes();
  }

  long drawnBytes() {
    return memory.usedOfPool() + stagedPages.usedOfPool();
  }
}
