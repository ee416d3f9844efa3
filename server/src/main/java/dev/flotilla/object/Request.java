package dev.flotilla.object;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.flotilla.limits.FairShare;
import dev.flotilla.limits.guard.MemoryGuard;
import dev.flotilla.limits.guard.MemoryTab;
import dev.flotilla.object.RequestState.Ended;
import dev.flotilla.object.RequestState.Finished;
import dev.flotilla.object.RequestState.OnWorker;
import dev.flotilla.object.RequestState.Parked;
import dev.flotilla.object.RequestState.Ready;
import dev.flotilla.object.client.ClientDoubt;
import dev.flotilla.object.port.PipelinePeek;
import dev.flotilla.object.port.Turn;
import dev.flotilla.object.session.ReadWriteSession;
import dev.flotilla.object.version.Commit;
import dev.flotilla.object.version.Version;
import dev.flotilla.protocol.JobVisit;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Redirect.Advice;
import dev.flotilla.sql.pipeline.Session.Progress;
import dev.flotilla.wire.move.StreamState;
import dev.flotilla.wire.shard.Grant;
import dev.flotilla.wire.shard.WriteKey;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One pipeline, from its admission to its reply. It belongs to the loop, but for its turns. */
final class Request {
  static final long NO_COMMIT = Long.MAX_VALUE;

  /** Reads that took longer are not run again under the write lock. */
  private static final long MAX_RERUN_NANOS = Duration.ofMillis(200).toNanos();

  /** What may still become of the work that it has done. */
  enum Mode {
    /** The request came with no connection and has published nothing, so it can run afresh. */
    RESTARTABLE,
    /**
     * Like {@link #RESTARTABLE}, but a wait or an earlier attempt has taken some of its running
     * time. It publishes no commit until it finishes, because a timeout must not apply half of a
     * script.
     */
    RESTARTABLE_WHOLE,
    /** It is such a request on its last run, which cannot begin afresh. */
    WHOLE,
    /** The request's stream or its commits outlast a turn, so it can only go on. */
    PIECEMEAL
  }

  /** The caller's, and so not to be looked at once the request has ended. */
  final QueryCall call;

  final ReadWriteSession connection;
  final Permit permit;
  final ClientDoubt client;
  final long admittedNanos;
  final long deadlineNanos;
  final Grant grant;
  private final @Nullable WriteKey writeKey;
  private final boolean isOvertaken;
  final @Nullable JobVisit job;

  /** The call's, until a worker needs them: a request can end while its worker still runs. */
  Buffer requests;

  /** What its stream had, for a session that has none of it yet. */
  @Nullable StreamState carried;

  /** The baton's place in its stream. Null if the stream kept a connection. */
  @Nullable Turn turn;

  /** Its worker and the loop both use it, under its own lock. */
  private final MemoryTab tab;

  private RequestState state = new Ready();
  private Mode mode;

  /** How many small requests it counts as, while {@link ActiveRequests} keeps it. */
  int weight;

  // Its neighbours there.
  @Nullable Request older;
  @Nullable Request newer;

  /** Whether its session has begun the pipeline, and has not been rewound since. */
  boolean started;

  /** Whether it is a write that met another on its way from a client loop. */
  boolean isContended;

  /** Whether a brief turn has been too little for it. */
  boolean hasOverrun;

  /** Its worker's, which cannot ask {@link #hasWritten}: whether any commit has left it. */
  boolean hasHandedOver;

  /** Whether a repeat waits for its answer too. */
  boolean hasTwin;

  /** Whether it has been given the lock, and has committed nothing under it. */
  boolean granted;

  /** How long it has run on workers since it last started afresh. */
  volatile long workedNanos;

  /** The processor time of its last turn, if that was on the loop. It is billed with its answer. */
  long unbilledNanos;

  /** Set if a quota lets it only read. */
  @Nullable Failure refusalOfWrites;

  /** Whether it has waited for the lock for longer than it then had left. */
  boolean wasKeptWaiting;

  /** How many requests that may keep the lock have got it while this one waited. */
  long transactionsAhead;

  /** The {@link LockQueue}'s count of those when it last began to wait. */
  long transactionsAtParking;

  /** The version of its first commit that is staged or published. */
  long firstCommit = NO_COMMIT;

  long lastCommit;

  /**
   * The request's last commit, while the {@link CommitStage} has that. No other request sees it.
   */
  @Nullable Version staged;

  /** The request's answer may leave once this version is stored. */
  long awaitedVersion;

  /** Set if it is to fail, and by then has lost its connection or will at the end of its turn. */
  volatile @Nullable Failure dropped;

  /** The thread that is running its turn, unless that is the loop. */
  volatile @Nullable Thread worker;

  private @Nullable CompletableFuture<ByteString> outcome;
  private @Nullable Boolean closesStream;

  Request(
      QueryCall call,
      ReadWriteSession connection,
      Permit permit,
      MemoryTab tab,
      ClientDoubt client,
      Mode mode,
      long admittedNanos,
      long deadlineNanos) {
    this.permit = permit;
    this.tab = tab;
    this.mode = mode;
    this.client = client;
    this.admittedNanos = admittedNanos;
    this.call = call;
    this.connection = connection;
    this.deadlineNanos = deadlineNanos;
    this.grant = call.grant;
    this.job = call.job;
    this.requests = call.requests;
    this.writeKey = writeKeyOf(call);
    this.isOvertaken = call.isOvertaken;
  }

  static @Nullable WriteKey writeKeyOf(QueryCall call) {
    return call.idempotencyKey.isEmpty()
        ? null
        : WriteKey.newBuilder()
            .setKey(call.idempotencyKey)
            .setContext(Batons.contextOf(call.baton))
            .build();
  }

  RequestState state() {
    return state;
  }

  /** See {@link RequestState} for the moves that there are. */
  void moveTo(RequestState next) {
    checkState(next.mayFollow(state), "a request cannot go from %s to %s", state, next);
    state = next;
  }

  boolean isOnWorker() {
    return state instanceof OnWorker;
  }

  boolean isWaitingForLock() {
    return state.isWaitingForLock();
  }

  boolean isHeld() {
    return state.isHeld();
  }

  boolean hasEnded() {
    return state instanceof Ended;
  }

  boolean isRestartable() {
    return mode == Mode.RESTARTABLE || mode == Mode.RESTARTABLE_WHOLE;
  }

  /** Whether it is to be applied whole or not at all. */
  boolean keepsCommitsToItself() {
    return mode == Mode.RESTARTABLE_WHOLE || mode == Mode.WHOLE;
  }

  /**
   * How much its tenant may hold in connections that wait, if this request's is to grow. Others may
   * be waiting for a transaction, so that has room when new ones have none. So has a request that
   * is half done, since it cannot be refused cleanly.
   */
  FairShare shareOfConnections() {
    if (isRestartable()) {
      return FairShare.HALF;
    }
    return connection.isWriting() || hasWritten() ? FairShare.THREE_QUARTERS : FairShare.TWO_THIRDS;
  }

  /** The request has no time left to begin afresh. */
  void onLastRun() {
    mode = keepsCommitsToItself() ? Mode.WHOLE : Mode.PIECEMEAL;
  }

  /** The request has published commits before its end. */
  void onPublishedPart() {
    mode = Mode.PIECEMEAL;
    granted = false;
  }

  /** Whether it has finished with a turn that committed. */
  boolean committedInLastTurn() {
    return state instanceof Finished finished && finished.committed();
  }

  /** What it leaves for its stream's next request, once it has finished. */
  @Nullable Stream stream() {
    return state instanceof Finished finished ? finished.stream() : null;
  }

  /** Has its session begin the pipeline, unless it has. Call it on the thread of its turn. */
  void start() {
    if (!started) {
      started = true;
      connection.setRequest(writeKey, job, refusalOfWrites);
      connection.start(requests, grant, carried, deadlineNanos);
      if (dropped != null) {
        connection.session.interrupt();
      }
    }
  }

  /** Runs a turn, on that turn's thread, and puts what it takes on the request's tab. */
  Progress advance(boolean brief) {
    long mark = tab.mark();
    start();
    Progress progress = connection.session.advance(brief);
    long sqliteBytes = connection.session.memoryBytes();
    synchronized (tab) {
      if (brief) {
        tab.addSince(mark);
      } else {
        tab.addWithinWork(mark);
      }
      tab.setSqliteBytes(sqliteBytes);
    }
    return progress;
  }

  /**
   * For its worker. Throws, and frees what the turn has made, if the node is short of memory on its
   * account. The loop sheds too, but it may lag, while the workers would go on filling the heap.
   */
  void failIfBarred() {
    boolean isBarred;
    synchronized (tab) {
      isBarred = tab.isBarred();
    }
    if (isBarred && !hasHandedOver) {
      connection.rewind();
      throw MemoryGuard.REFUSAL;
    }
  }

  /**
   * The request can end while a worker still reads its requests, and its caller then reuses them.
   */
  void moveToWorker(long pinnedVersion) {
    if (requests == call.requests) {
      requests = requests.share();
    }
    hasHandedOver = hasWritten();
    permit.watchRestriction();
    moveTo(new OnWorker(pinnedVersion));
  }

  /**
   * The request's answer holds the results of every turn that was kept, and not only of the last.
   */
  void dependOn(long version) {
    awaitedVersion = Math.max(awaitedVersion, version);
  }

  /** Whether a commit of its own is staged or published. */
  boolean hasWritten() {
    return firstCommit != NO_COMMIT;
  }

  void onCommitted(Commit commit) {
    lastCommit = commit.version().number;
    // Upkeep ahead of its first write must not say that it has written.
    if (commit.isTenants()) {
      firstCommit = Math.min(firstCommit, lastCommit);
    }
  }

  void forgetCommitsAfter(long version) {
    lastCommit = Math.min(lastCommit, version);
    if (firstCommit > version) {
      firstCommit = NO_COMMIT;
    }
  }

  /**
   * Whether it is to be thrown away for a write that its quota has refused. A stream's temporary
   * tables and settings cannot be set back, so outside a transaction only that statement fails. So
   * it does on a WebSocket, whose stream ends with any call that fails.
   */
  boolean failsWithRefusedWrite() {
    return connection.wasRefusedWrite
        && ((isRestartable() && !call.endsWithEdge) || connection.session.inTransaction());
  }

  /**
   * Why its permit refuses these commits, or null. If it has left no trace it is sent again, so
   * that each statement gets its own verdict.
   */
  @Nullable Failure refusalOf(List<Commit> unpublished) {
    if (isOvertaken && Iterables.any(unpublished, Commit::isTenants)) {
      return Code.UNAVAILABLE.because(
          "a later request with this Idempotency-Key has been answered, so this one changed"
              + " nothing",
          Advice.DO_NOT_RESEND);
    }
    Failure refusal = permit.refusal(unpublished);
    return refusal != null && isRestartable() ? Code.FENCED.because(refusal.getMessage()) : refusal;
  }

  void onUnparked(long nowNanos) {
    wasKeptWaiting |=
        state instanceof Parked parked && nowNanos - parked.sinceNanos() > deadlineNanos - nowNanos;
  }

  /**
   * Whether it should wait for the lock with nothing done, and start again once it has it. That
   * frees its SQLite connection, and spares a transaction that has read from failing as stale.
   */
  boolean shouldWaitAfresh(long nowNanos) {
    boolean hasSnapshot = connection.heldVersion() != ReadWriteSession.NO_SNAPSHOT;
    return isRestartable()
        && connection.commits.isEmpty()
        && (workedNanos < MAX_RERUN_NANOS
            || (hasSnapshot && workedNanos < deadlineNanos - nowNanos));
  }

  /** Throws away all that it has done. */
  void rewind() {
    checkState(isRestartable(), "the request has left a trace");
    connection.rewind();
    started = false;
    workedNanos = 0;
  }

  /** The oldest version that it may yet read. */
  long oldestSnapshot() {
    return state instanceof OnWorker running ? running.pinnedVersion() : heldVersion();
  }

  private long heldVersion() {
    return dropped == null ? connection.heldVersion() : ReadWriteSession.NO_SNAPSHOT;
  }

  /** If so, it cannot keep the write lock past its turn. */
  boolean closesStream() {
    if (closesStream == null) {
      closesStream = new PipelinePeek().closesStream(requests);
    }
    return closesStream;
  }

  /** The request's encoded answer, for whoever else wants it. */
  CompletableFuture<ByteString> outcome() {
    if (outcome == null) {
      outcome = new CompletableFuture<>();
    }
    return outcome;
  }

  private void end() {
    moveTo(new Ended());
    synchronized (tab) {
      tab.clear();
    }
  }

  void succeed() {
    end();
    ByteString copy = outcome == null ? ByteString.EMPTY : connection.answer.toByteString();
    call.succeed(connection.answer);
    connection.answer.clear();
    connection.session.release();
    if (outcome != null) {
      outcome.complete(copy);
    }
  }

  void fail(Failure cause) {
    end();
    connection.session.release();
    call.fail(cause);
    if (outcome != null) {
      outcome.completeExceptionally(cause);
    }
  }
}
