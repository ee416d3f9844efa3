package dev.flotilla.object;

import dev.flotilla.change.TableChanges;
import dev.flotilla.limits.guard.MemoryGuard;
import dev.flotilla.object.client.ClientDoubt.Need;
import dev.flotilla.object.port.Activity;
import dev.flotilla.object.port.DatabaseView;
import dev.flotilla.object.port.RequestShares;
import dev.flotilla.object.port.ShardPort;
import dev.flotilla.object.session.Draft;
import dev.flotilla.object.session.OpenDatabase;
import dev.flotilla.object.session.StoredView;
import dev.flotilla.object.version.Commit;
import dev.flotilla.object.version.WorkingCopy;
import dev.flotilla.pages.DamagedPageException;
import dev.flotilla.pages.PageReader;
import dev.flotilla.protocol.JobVisit;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop.StateInDoubt;
import dev.flotilla.sql.resource.OlderSqliteException;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.pages.Volume;
import dev.flotilla.wire.shard.Attempt;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A database that is awake on its shard's leader. It belongs to the loop.
 *
 * <p>Its engine runs ahead of replication, but commits reach the log only through here. So when the
 * object stops, it knows which requests can have changed nothing, and says so.
 */
public final class DatabaseObject {

  /** Three steps, the end of a generation, and the call that is told that there is no more. */
  private static final int CALLS_IN_SYNC = 5;

  private static final int MAX_OWED_SYNC_CALLS = 8 * CALLS_IN_SYNC;

  /** What all of a node's objects share. */
  record Node(
      Resources resources,
      RequestShares requests,
      StreamShares streams,
      ClientWatch clients,
      Watchdog watchdog,
      Consumer<DatabaseObject> onStopped) {}

  private final Node node;
  private final Consumer<DatabaseObject> onGone;
  final OpenDatabase database;
  final StoredView.Source source;
  private final Engine engine;
  private final CommitStage stage;
  private final CommitLog log;
  private final OutputGate gate;
  private final ActiveRequests requests;
  private final IdleStreams streams;
  private final Replies replies;
  private int owedSyncCalls;

  DatabaseObject(
      Node node,
      ShardPort shard,
      Database record,
      PageReader reader,
      Volume volume,
      Consumer<DatabaseObject> onGone) {
    WorkingCopy pages = new WorkingCopy(reader, volume, node.resources.cache);
    Events events = new Events();
    this.node = node;
    this.onGone = onGone;
    this.database = new OpenDatabase(record, shard, pages, node.resources.backlog);
    this.source = new StoredView.Source(database);
    this.engine = new Engine(node.resources, node.requests, database, events);
    this.log = new CommitLog(node.resources.context.background(), database, events);
    WritePace pace = new WritePace(node.resources.loop, engine.writers.waiting());
    this.stage = new CommitStage(node.resources.context, database, log, pace, events);
    this.requests = new ActiveRequests(node.resources, node.requests, database);
    this.streams = new IdleStreams(node.resources.context, database, node.streams, engine::close);
    this.replies = new Replies(node.resources, node.clients, database, engine, requests, streams);
    this.gate = new OutputGate(database, replies);
  }

  public Database database() {
    return database.record;
  }

  public String id() {
    return database.id();
  }

  public Activity activity() {
    return database.activity;
  }

  public Repeats repeats() {
    return new Repeats(database, requests, streams, replies);
  }

  public RuleChanges ruleChanges() {
    return new RuleChanges(node.resources, database, engine, requests, log);
  }

  public ObjectHandOver handOver() {
    return new ObjectHandOver(node.resources.loop, engine, requests, streams);
  }

  /** The database's last stored version. For any thread. */
  public DatabaseView view() {
    return new StoredView(database);
  }

  /** Tells the lone reads, which may be on other loops. */
  public void setGateShut(boolean isShut) {
    database.isGateShut = isShut;
  }

  /** Ask it while the commit of that version is being applied. */
  public TableChanges tablesChangedBy(long version) {
    return database.pages.tablesChangedBy(version);
  }

  /**
   * libSQL syncs after each statement, and throws the sync's error though the write has committed.
   * So each request that is let in lets one sync pass the rate limits and quotas.
   */
  public boolean takeOwedSyncCall() {
    boolean isOwed = owedSyncCalls > 0;
    owedSyncCalls -= isOwed ? 1 : 0;
    return isOwed;
  }

  /** Runs a pipeline, and ends its call. The caller has checked its grant. */
  public void query(QueryCall call) {
    node.resources.loop.checkOwner();
    try {
      admit(call);
    } catch (RuntimeException bug) {
      call.fail(restartAfter(bug, /* cause= */ null));
    }
  }

  /**
   * Whatever the exception has left half done, such as a lock that is held, goes with this object.
   * The edges send its other requests again, or learn from the log what became of them.
   */
  private Failure restartAfter(RuntimeException bug, @Nullable Request cause) {
    Failure failure = Failure.contain(bug);
    try {
      engine.writers.stop();
      if (cause != null && !cause.hasEnded()) {
        replies.failOrDoubt(cause, failure);
      }
      stop(Code.FENCED.because("the database was restarted after an internal error"));
    } catch (RuntimeException another) {
      throw new StateInDoubt("a database's object could not be stopped", another);
    }
    return failure;
  }

  private void admit(QueryCall call) {
    database.used = true;
    database.pages.keepOutOfCache(call.job != null && call.job.keepsOutOfCache());
    Failure refusal = database.stopped;
    if (refusal == null) {
      Stream open = call.baton.isEmpty() ? null : streams.find(call.baton);
      // Any other stream is only the counters that its baton shows.
      refusal =
          open != null && !open.fitsInBaton() && !Batons.isInScope(call)
              ? Code.FORBIDDEN.because("the stream belongs to a token with other rules for tables")
              : requests.refusal(open);
      refusal = refusal != null ? refusal : requests.refusalByLimits(call, open);
    }
    if (refusal != null) {
      call.fail(refusal);
      return;
    }
    Stream stream = call.baton.isEmpty() ? null : streams.resume(call.baton);
    if (stream == null && !call.baton.isEmpty()) {
      replies.refuseBaton(call);
      return;
    }
    owedSyncCalls = Math.min(MAX_OWED_SYNC_CALLS, owedSyncCalls + CALLS_IN_SYNC);
    Draft draft = takeDraft(call, stream);
    Request request = requests.newRequest(call, stream, draft == null ? null : draft.connection);
    try {
      start(request, stream, draft);
    } catch (RuntimeException bug) {
      var _ = restartAfter(bug, request);
    }
  }

  private void start(Request request, @Nullable Stream stream, @Nullable Draft draft) {
    QueryCall call = request.call;
    if (stream == null || !stream.holdsLock) {
      request.refusalOfWrites =
          database.usageGate.refusalOfWrites(database.record, database.activity);
    }
    if (draft != null) {
      engine.runDrafted(request, draft);
    } else if (call.triedOn == Draft.Skipped.CONTENDED) {
      engine.runContended(request);
    } else if (call.triedOn == Draft.Skipped.LEAVES_TRANSACTION) {
      engine.runOnWorker(request);
    } else {
      engine.run(request);
    }
    if (!request.hasEnded()) {
      keep(request, stream == null ? 0 : stream.storedSqlBytes);
    }
  }

  /** The call's draft, if it was made for this object and this stream. It serves one attempt. */
  private @Nullable Draft takeDraft(QueryCall call, @Nullable Stream stream) {
    if (!(call.triedOn instanceof Draft draft)) {
      return null;
    }
    call.triedOn = null;
    boolean isSameStream =
        stream == null || (stream.connection == null && stream.state.equals(draft.carried));
    return draft.database == database && isSameStream ? draft : null;
  }

  /**
   * Whether a commit that is not stored yet is known to keep the schema, and the header's settings.
   */
  public boolean changesOnlyRows(long version) {
    return database.stopped == null && database.pages.changesOnlyRows(version);
  }

  /** If so, any parts of a commit that the store has are those of an abandoned one. */
  public boolean hasNothingInLog() {
    return stage.isEmpty() && database.pages.head().number == database.pages.stored().number;
  }

  /**
   * Whether a job's commit can still come. A stopped object no longer knows whose it has logged.
   */
  public boolean mayYetCommitJob(long job) {
    return database.stopped != null
        || requests.list().stream().anyMatch(it -> JobVisit.isOf(it.job, job));
  }

  /** Whether no request is under way, and no transaction is open. */
  public boolean isQuiet() {
    return requests.isEmpty() && !streams.hasTransaction();
  }

  /** Rolls back the transaction of a baton that has not been used, if there is one. */
  public void endTransaction(String baton) {
    streams.endTransaction(baton);
  }

  /** The oldest version that any stream is reading, or a number above every version. */
  public long oldestSnapshot() {
    long oldest = streams.oldestSnapshot();
    for (Request request : requests.list()) {
      oldest = Math.min(oldest, request.oldestSnapshot());
    }
    return oldest;
  }

  /**
   * An attempt's commit has reached no log, and the object is about to be stopped. If that was its
   * first, it is refused as not applied, which a successor with a short memory could not tell.
   */
  public void onUnlogged(Attempt attempt, long version) {
    for (Request request : requests.list()) {
      if (request.firstCommit == version && request.call.toAttempt().equals(attempt)) {
        request.firstCommit = Request.NO_COMMIT;
      }
    }
  }

  /** Stops, and throws away what is not committed. Any commit in the log may still be applied. */
  public void stop(Failure cause) {
    // The next leader may be too young to tell that a commit which no log got whole was lost.
    stop(cause, database.pages.head().number);
  }

  /**
   * Stops. A request fails with {@code cause} unless one of its commits can have been applied.
   *
   * @param lastVersion no commit above this version has been applied, or ever will be
   */
  public void stop(Failure cause, long lastVersion) {
    node.resources.loop.checkOwner();
    if (database.stopped != null) {
      return;
    }
    database.stopped = cause;
    engine.writers.stop();
    streams.clear();
    node.onStopped.accept(this);
    gate.close();
    stage.clear();
    log.close();
    for (Request request : requests.list()) {
      replies.fail(request, request.firstCommit <= lastVersion ? Replies.unknown(cause) : cause);
    }
  }

  /** Frees what the node has cached for this database alone. */
  public void onDeleted() {
    database.pages.stored().schema.onDatabaseDeleted();
  }

  boolean isBarred() {
    return node.resources.memoryGuard.bars(database.namedTenant);
  }

  /**
   * Frees what it can without putting a write in doubt: its transactions and other streams with a
   * connection, the requests that have committed nothing, and then itself.
   */
  void shed() {
    for (Request request : requests.list().reversed()) {
      if (!request.hasEnded() && !request.isHeld() && !request.hasWritten()) {
        engine.drop(request, MemoryGuard.REFUSAL);
      }
    }
    streams.endThoseWithConnections();
    sleepIfIdle();
  }

  /** Sleeps now, unless it has a request or a stream. */
  public void sleepIfIdle() {
    database.used = false;
    var _ = sleepIfUnused();
  }

  /** Sleeps, unless it is busy or has been used since it was last asked. */
  boolean sleepIfUnused() {
    boolean sleeps = !database.used && requests.isEmpty() && streams.isEmpty();
    database.used = false;
    if (sleeps) {
      stop(Code.UNAVAILABLE.because("the database is going to sleep"));
    }
    return sleeps;
  }

  private void keep(Request request, long storedSqlBytes) {
    requests.add(request, storedSqlBytes);
    Failure stopped = database.stopped;
    if (stopped != null) {
      replies.failOrDoubt(request, stopped);
    } else if (!request.isHeld() || request.staged != null) {
      node.watchdog.watch(request, engine, () -> abandon(request), () -> freeLockOf(request));
    }
  }

  /** Leaves a worker that cannot be interrupted to itself. */
  private void abandon(Request overdue) {
    replies.failOrDoubt(
        overdue,
        Code.SQLITE_INTERRUPT.because(
            ("out of time; the limit on a request's running time is %s ms, and since its"
                    + " statement could not be interrupted, the request and its stream were"
                    + " dropped")
                .formatted(database.usageGate.requestMillis(database.record))));
  }

  /** The next request wakes a new object, which has a lock of its own. */
  private void freeLockOf(Request abandoned) {
    if (database.lock.isHeldBy(abandoned.connection)) {
      stop(Code.UNAVAILABLE.because("the database was restarted, to end a runaway statement"));
    }
  }

  private final class Events implements Engine.Listener, CommitStage.Listener, CommitLog.Listener {
    @Override
    public void onTurnKept(Request request) {
      Stream left = request.stream();
      if (left != null) {
        replies.issueBaton(request, left);
      }
      if (!request.connection.commits.isEmpty()) {
        request.connection.onPublished();
        stage.submit(request, request.connection.commits);
      }
    }

    @Override
    public void onCommitted(Request request, List<Commit> commits) {
      stage.submit(request, commits);
    }

    @Override
    public void onOutcome(Request request) {
      // A request with staged commits would keep the replies behind it waiting, so it comes later.
      if (request.staged == null) {
        gate.hold(request);
      }
    }

    @Override
    public void onBroken(Throwable cause) {
      stop(
          switch (cause) {
            case DamagedPageException damage -> database.shard.reportDamage(damage);
            case OlderSqliteException older -> database.shard.reportOutdated(older);
            default -> Failure.of(cause);
          });
    }

    @Override
    public void onBug(Request request, RuntimeException bug) {
      var _ = restartAfter(bug, request);
    }

    @Override
    public boolean repeatsKey(Commit commit) {
      return log.repeatsKey(commit);
    }

    @Override
    public @Nullable CompletableFuture<?> holdForEdge(Request request) {
      Need need = engine.hasPublished(request) ? Need.TOKEN : Need.CLIENT;
      return node.clients.hold(request, engine, need);
    }

    @Override
    public void onPublished(Request request) {
      if (request.isHeld()) {
        gate.hold(request);
      }
      engine.writers.onStagingEnded();
    }

    @Override
    public void onRefused(Request request, Failure cause) {
      request.forgetCommitsAfter(database.pages.head().number);
      if (request.isHeld()) {
        replies.failOrDoubt(request, cause);
      } else {
        engine.drop(request, cause);
      }
      // The next commits have the same numbers, and its worker must not read a mix of both.
      var _ = node.resources.waitWhile(request::isOnWorker).thenRun(engine.writers::onStagingEnded);
    }

    @Override
    public void onStored() {
      node.resources.countPages(database);
      engine.writers.grantIfFree();
      gate.releaseDue();
      stage.resume();
    }

    @Override
    public void onDrained() {
      onGone.accept(DatabaseObject.this);
    }
  }
}
