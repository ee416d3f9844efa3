package dev.flotilla.object.session;

import dev.flotilla.change.TableChanges;
import dev.flotilla.limits.FairShare;
import dev.flotilla.limits.Tenant;
import dev.flotilla.object.port.TurnRunners;
import dev.flotilla.object.version.Commit;
import dev.flotilla.object.version.CommitBuilder;
import dev.flotilla.object.version.PageLoader;
import dev.flotilla.object.version.Spill;
import dev.flotilla.object.version.Version;
import dev.flotilla.object.version.WorkingCopy;
import dev.flotilla.pages.DamagedPageException;
import dev.flotilla.pages.DeleteCeiling;
import dev.flotilla.pages.Header;
import dev.flotilla.pages.Page;
import dev.flotilla.protocol.JobVisit;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.sql.connection.Backing;
import dev.flotilla.sql.connection.SchemaMemo;
import dev.flotilla.sql.pipeline.Session;
import dev.flotilla.sql.resource.NeedsWorker;
import dev.flotilla.sql.resource.Restriction;
import dev.flotilla.sql.resource.SqlFailure;
import dev.flotilla.sql.resource.StagedPages;
import dev.flotilla.storage.Store;
import dev.flotilla.wire.move.StreamState;
import dev.flotilla.wire.shard.Grant;
import dev.flotilla.wire.shard.WriteKey;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * A session and its view of a database. It serves one request after another, of any database,
 * unless a stream keeps it for a transaction.
 *
 * <p>It runs in <em>turns</em>, and belongs to the thread that has the turn. A turn sees one
 * version, under its own commits. Nobody else sees those until the loop publishes them, so a turn
 * that has {@link #takeCommits handed none over} can be thrown away whole.
 */
public final class ReadWriteSession implements Backing {
  public static final long NO_SNAPSHOT = Long.MAX_VALUE;

  /**
   * What a finished pipeline has left of its stream.
   *
   * @param packed null if the stream is closed, or needs its connection
   */
  public record Ending(boolean isClosed, @Nullable StreamState packed) {
    public boolean keepsConnection() {
      return !isClosed && packed == null;
    }
  }

  public final Session session;
  public final Buffer answer = new Buffer();

  /** What the turn has committed, in order. */
  public final List<Commit> commits = new ArrayList<>(1);

  /** Whether a quota has failed one of the running request's statements. */
  public boolean wasRefusedWrite;

  private final Executor background;
  private final PageLoader loader = new PageLoader();
  private final KeptConnections kept;
  private OpenDatabase database;

  /** What {@link #kept} has been told of its SQLite connection. */
  private long keptBytes;

  private long keptBeforeTurn;

  /** What the node's backlog has been told of the turn's commits. */
  private long unpublishedBytes;

  // These belong to the running request. Its key is kept until a commit has it, and its job is null
  // if a client sent it.
  private @Nullable WriteKey writeKey;
  private @Nullable JobVisit job;
  private @Nullable Failure refusalOfWrites;

  // What SQLite holds. A transaction keeps them from turn to turn.
  private Version snapshot;
  private boolean reading;
  private boolean writing;

  // The turn.
  private Version base;
  private Version latest;
  private TurnRunners.Pace pace = TurnRunners.Pace.FREE;
  private boolean mayWait;
  private boolean mayWrite;
  private boolean isDraft;
  private @Nullable Ending ending;
  private boolean hasWritten;
  private boolean isAwaited;
  private boolean wasKeptWaiting;
  private long transactionsAhead;
  private long seenVersion;
  private long committedBytes;
  private boolean published;
  private boolean nextCommitGrows;
  private boolean isNextCommitRestricted;
  private @Nullable DamagedPageException damage;

  ReadWriteSession(
      Session.Factory sessions, KeptConnections kept, Executor background, OpenDatabase database) {
    this.kept = kept;
    this.background = background;
    this.database = database;
    this.base = database.pages.stored();
    this.latest = base;
    this.snapshot = base;
    this.session = sessions.open(this);
  }

  /** Its session must have been reset. */
  void moveTo(OpenDatabase other) {
    database = other;
  }

  /**
   * Prepares to run a pipeline.
   *
   * @param carried what its stream had, if that came with no connection
   */
  public void start(
      Buffer requests, Grant grant, @Nullable StreamState carried, long deadlineNanos) {
    if (carried != null) {
      session.unpack(carried);
    }
    wasRefusedWrite = false;
    session.start(requests, answer.clear(), grant, deadlineNanos);
  }

  /** Says whose the next pipeline is. {@code quota} is why it may only read, or null. */
  public void setRequest(
      @Nullable WriteKey key, @Nullable JobVisit sender, @Nullable Failure quota) {
    writeKey = key;
    job = sender;
    refusalOfWrites = quota;
  }

  /** Begins a turn that writes without the lock. See {@link Draft}. */
  void beginDraft(Version version) {
    beginTurn(version, /* mayWrite= */ true);
    isDraft = true;
  }

  public void beginTurn(Version version, boolean mayWrite) {
    this.mayWrite = mayWrite;
    keptBeforeTurn = keptBytes;
    isDraft = false;
    ending = null;
    hasWritten = writing;
    base = version;
    latest = version;
    seenVersion = 0;
    committedBytes = 0;
  }

  /** Says how its request has fared at the write lock. It holds until it is said again. */
  public void setQueueing(boolean isAwaited, boolean wasKeptWaiting, long transactionsAhead) {
    this.transactionsAhead = transactionsAhead;
    this.isAwaited = isAwaited;
    this.wasKeptWaiting = wasKeptWaiting;
  }

  /** {@code mayWait} is false on the loop, which must not wait for a disk. */
  public void runUnder(TurnRunners.Pace pace, boolean mayWait) {
    this.pace = pace;
    this.mayWait = mayWait;
  }

  /**
   * The turn's commits, and so their files, now belong to the {@link
   * dev.flotilla.object.CommitStage}.
   */
  public void onPublished() {
    published = true;
  }

  /** Whether the turn has the write lock only for writes that have ended. */
  public boolean hasDoneWithLock() {
    return hasWritten && !writing && damage == null;
  }

  /** Hands over what the turn has committed so far. It goes on from there, without the lock. */
  public List<Commit> takeCommits() {
    List<Commit> taken = List.copyOf(commits);
    commits.clear();
    chargeUnpublished(-unpublishedBytes);
    base = latest;
    committedBytes = 0;
    hasWritten = false;
    return taken;
  }

  /** Frees the files of commits that will never be published. For any thread. */
  public void discard(List<Commit> unpublished) {
    for (int i = 0; i < unpublished.size(); i++) {
      Spill spill = unpublished.get(i).version().spill;
      if (spill != null) {
        background.execute(spill::close);
      }
    }
  }

  /** After a pipeline's last turn, gives the SQLite connection back unless the stream needs it. */
  public Ending finish() {
    if (ending == null) {
      boolean isClosed = session.closedStream();
      ending = new Ending(isClosed, isClosed || session.inTransaction() ? null : session.pack());
      if (!ending.keepsConnection()) {
        session.reset();
        setKeptBytes(0);
      }
    }
    return ending;
  }

  /**
   * Charges for the SQLite connection that a turn leaves, if it leaves one. Call it on the turn's
   * thread: the loop may lag far behind the workers. False, and the stream is rolled back, if that
   * would take the tenant past its share.
   */
  public boolean tryKeep(FairShare share) {
    boolean fits = hasRoomToKeep(share);
    if (!fits) {
      session.reset();
    }
    keep();
    return fits;
  }

  public boolean hasRoomToKeep(FairShare share) {
    long bytes = session.undrawnBytes();
    return bytes <= keptBeforeTurn || kept.hasRoom(tenant(), bytes - keptBytes, share);
  }

  /** Charges for a connection that cannot be refused. */
  public void keep() {
    setKeptBytes(session.undrawnBytes());
  }

  /** The idle streams' memory counts its connection, until the next {@link #keep}. */
  public void onIdle() {
    setKeptBytes(0);
  }

  private void setKeptBytes(long bytes) {
    if (bytes != keptBytes) {
      kept.add(tenant(), bytes - keptBytes);
      keptBytes = bytes;
    }
  }

  /** Throws away the stream, and all that the turn has done. */
  public void rewind() {
    session.reset();
    setKeptBytes(0);
    session.release();
    answer.clear();
    endTurn();
  }

  /** Lets go of the turn's commits, whether or not they have been published. */
  public void endTurn() {
    if (!published) {
      discard(commits);
    }
    published = false;
    commits.clear();
    chargeUnpublished(-unpublishedBytes);
    loader.clear();
    latest = base;
    snapshot = reading ? snapshot : base;
  }

  /** The newest version that the turn's answer can depend on. */
  public long seenVersion() {
    return seenVersion;
  }

  /** The version that an open transaction reads. Ask it between turns. */
  public long heldVersion() {
    return reading ? snapshot.number : NO_SNAPSHOT;
  }

  /** Whether an open transaction has written. Ask it between turns. */
  public boolean isWriting() {
    return writing;
  }

  /** The damaged page that the connection has met, after which it is good only for closing. */
  public @Nullable DamagedPageException damage() {
    return damage;
  }

  @Override
  public void beginRead() {
    snapshot = latest;
    seenVersion = latest.number;
    reading = true;
  }

  @Override
  public void endRead() {
    reading = false;
  }

  @Override
  public long contentId() {
    return snapshot.contentId;
  }

  @Override
  public SchemaMemo schema() {
    return snapshot.schema;
  }

  @Override
  public int pageCount() {
    return snapshot.pageCount;
  }

  @Override
  public void read(int page, MemorySegment memory, long offset) {
    if (!database.pages.copy(snapshot, newestShared(), page, memory, offset)) {
      WorkingCopy.copy(load(page), memory, offset);
    }
    if (page == 1) {
      Header.addToCounters(memory, offset, snapshot.number);
    }
  }

  @Override
  public byte[] header() {
    byte[] header = snapshot.header;
    if (header == null) {
      header = Arrays.copyOf(read(1), Header.END);
      snapshot.header = header;
    }
    return header;
  }

  @Override
  public Lock beginWrite() {
    seenVersion = latest.number;
    if (snapshot != latest) {
      return Lock.STALE;
    }
    writing =
        mayWrite
            && (mayWait
                ? database.lock.hasRoomAfter(committedBytes)
                : database.lock.hasRoomForBrief(committedBytes))
            && (isDraft || database.lock.tryTake(this, base));
    hasWritten |= writing;
    return writing ? Lock.GRANTED : Lock.BUSY;
  }

  @Override
  public void beforeCommit(boolean grows, boolean isRestricted) {
    nextCommitGrows = grows;
    isNextCommitRestricted = isRestricted;
  }

  @Override
  public void commit(StagedPages written, int pageCount, long rowsWritten, boolean schemaChanged) {
    SchemaMemo schema = schemaChanged ? new SchemaMemo() : latest.schema;
    boolean isUpkeep = rowsWritten == UPKEEP;
    Commit commit =
        new CommitBuilder(
                database.pages,
                latest,
                this::stored,
                this::onProgress,
                nextCommitGrows,
                isNextCommitRestricted && !isUpkeep,
                isUpkeep ? List.of() : keysOfCommit())
            .build(written, pageCount, rowsWritten, schema, database.nextTime());
    if (JobVisit.does(job, JobVisit.Commit.DROPPED) && !isUpkeep) {
      discard(List.of(commit));
      throw SqlFailure.Code.DRY_RUN.because("the transaction would have been committed");
    }
    commits.add(commit);
    writeKey = isUpkeep ? writeKey : null;
    committedBytes += commit.version().weightBytes;
    latest = commit.version();
    beginRead();
  }

  @Override
  public void checkAcceptsPushes() {
    if (!acceptsPushes()) {
      throw SqlFailure.Code.BLOCKED.because(
          ("this database accepts no pushes, so the changes stay in the replica; its owner can set"
                  + " accept_pushes on it or on its organization, as with `flotilla db config %s"
                  + " --accept-pushes`")
              .formatted(database.record.getName()));
    }
  }

  @Override
  public boolean acceptsPushes() {
    return database.usageGate.acceptsPushes(database.record);
  }

  @Override
  public boolean hasListeners() {
    return database.shard.hasListeners(database.record.getRoute().getSequence());
  }

  @Override
  public void afterCommit(TableChanges tables) {
    latest.setTables(tables);
    if (mayWait) {
      chargeUnpublished(commits.getLast().heapBytes());
    }
  }

  /** Workers can make commits far faster than a busy loop hears of them. */
  private void chargeUnpublished(long bytes) {
    if (bytes != 0) {
      database.lock.chargeUnpublished(bytes);
      unpublishedBytes += bytes;
    }
  }

  @Override
  public boolean keepsEmptyCommits() {
    return JobVisit.does(job, JobVisit.Commit.MARKED);
  }

  private List<WriteKey> keysOfCommit() {
    if (writeKey == null && session.writeKeys().isEmpty()) {
      return List.of();
    }
    Map<String, WriteKey> distinct = new LinkedHashMap<>();
    session.writeKeys().forEach(it -> distinct.putIfAbsent(it.getKey(), it));
    if (writeKey != null) {
      distinct.putIfAbsent(writeKey.getKey(), writeKey);
    }
    return List.copyOf(distinct.values());
  }

  @Override
  public @Nullable WriteKey writeKey() {
    return writeKey;
  }

  @Override
  public void endWrite() {
    writing = false;
  }

  @Override
  public void onSlow(String sql, long nanos, long rowsRead) {
    database.shard.onSlow(database.record, sql, nanos, rowsRead);
  }

  @Override
  public boolean isAwaited() {
    return isAwaited;
  }

  @Override
  public boolean wasKeptWaiting() {
    return wasKeptWaiting;
  }

  @Override
  public long transactionsAhead() {
    return transactionsAhead;
  }

  @Override
  public void onProgress() {
    pace.onProgress();
  }

  @Override
  public boolean takeRation(long answerBytes) {
    return pace.takeRation(answerBytes);
  }

  @Override
  public @Nullable Restriction restriction() {
    return database.shard.restriction(database.account);
  }

  @Override
  public long deleteCeiling() {
    return DeleteCeiling.inForce(latest.deleteCeiling, latest.revision.getPagesInUse());
  }

  @Override
  public Store.Room diskRoom() {
    return database.shard.diskRoom();
  }

  @Override
  public boolean areWritesBlocked() {
    return database.record.getConfiguration().getBlockWrites();
  }

  @Override
  public void checkWriteQuota() {
    if (refusalOfWrites != null) {
      wasRefusedWrite = true;
      throw SqlFailure.Code.QUOTA_EXCEEDED.because(refusalOfWrites.getMessage());
    }
  }

  @Override
  public long requestMillis(long ofFleet) {
    return database.usageGate.requestMillis(database.record);
  }

  @Override
  public long sizeLimitBytes() {
    long limit = database.record.getConfiguration().getSizeLimitBytes();
    return limit > 0 ? limit : Long.MAX_VALUE;
  }

  @Override
  public Tenant tenant() {
    return database.tenant;
  }

  @Override
  public long account() {
    return database.account;
  }

  /** Another's commit may get the same number as a draft's, so the cache is not asked for those. */
  private long newestShared() {
    return Math.min(snapshot.number, base.number);
  }

  /** A page of the snapshot as the store keeps it. Its bytes may be {@code scratch}. */
  private Page stored(int number, byte[] scratch) {
    Page page = database.pages.find(snapshot, newestShared(), number, scratch);
    return page != null ? page : load(number);
  }

  private Page load(int number) {
    if (!mayWait) {
      throw NeedsWorker.INSTANCE;
    }
    Page spilled = snapshot.fetchUnstored(number);
    try {
      return spilled != null
          ? spilled
          : loader.load(database.pages, snapshot, number, pace, isAwaited);
    } catch (DamagedPageException found) {
      damage = found;
      throw Failure.Code.UNAVAILABLE.because("a page is damaged");
    }
  }
}
