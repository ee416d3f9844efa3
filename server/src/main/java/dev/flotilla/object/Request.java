package dev.flotilla.object;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.sql.pipeline.Session;
import dev.flotilla.wire.move.StreamState;
import dev.flotilla.wire.shard.WriteKey;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One pipeline, from its admission to its reply. It belongs to the loop, but for its turns. */
final class Request {
  static final long NO_COMMIT = Long.MAX_VALUE;

  /** How long an edge has to say whether a request's client still waits. */
  static final Duration ASK_TIMEOUT = Duration.ofSeconds(2);

  /** Reads that took longer are not run again under the write lock. */
  private static final long MAX_RERUN_NANOS = Duration.ofMillis(200).toNanos();

  /** A hang-up need not be noticed sooner. */
  private static final long UNCHECKED_NANOS = Duration.ofMillis(100).toNanos();

  enum State {
    /** The loop has it in hand, or will in a moment. */
    READY,
    ON_WORKER,
    /** It waits for the write lock. */
    PARKED,
    /** It has its outcome, which waits at the output gate or for a quorum. */
    HELD,
    ENDED
  }

  /** The caller's, and so not to be looked at once the request has ended. */
  final QueryCall call;

  final SessionView connection;
  final Permit permit;
  final long admittedNanos;
  final long deadlineNanos;
  final boolean readOnly;
  private final @Nullable WriteKey writeKey;

  /** The call's, until a worker needs them: a request can end while its worker still runs. */
  Buffer requests;

  /** What its stream had, for a session that has none of it yet. */
  @Nullable StreamState carried;

  /** Of its baton, if its stream came with no connection. */
  @Nullable Turn turn;

  State state = State.READY;

  /** How many small requests it counts as, once it has outlasted its admission. */
  int weight;

  /** Whether it came with no connection and has published nothing, so that it can run afresh. */
  boolean restartable;

  /** Whether a wait on its way here, or an earlier attempt, has taken some of its running time. */
  boolean isShortOfTime;

  /** It is such a request on its last run, which cannot begin afresh, and has published nothing. */
  boolean staysWhole;

  boolean started;

  /** Whether its edge has said that its client could hang up unnoticed. */
  boolean isClientUnsure;

  boolean wasClientChecked;

  /** Whether a repeat waits for its answer too. */
  boolean hasTwin;

  /** Whether it has been given the lock, and has committed nothing under it. */
  boolean granted;

  /** How long it has run on workers since it last started afresh. */
  volatile long workedNanos;

  /** When it last began to wait for the lock. */
  long parkedNanos;

  /** Whether it has waited for the lock for longer than it then had left. */
  boolean wasKeptWaiting;

  /** How many requests that may keep the lock have got it while this one waited. */
  long transactionsAhead;

  /** The {@link LockQueue}'s count of those when it last began to wait. */
  long transactionsAtParking;

  /** The version of its first commit that was handed to the log. */
  long firstCommit = NO_COMMIT;

  long lastCommit;

  /** The version that its last turn began with. */
  long turnVersion;

  /** The oldest version that its worker may be reading. */
  long pinnedVersion = SessionView.NO_SNAPSHOT;

  /** Its answer may leave once this version is stored. */
  long awaitedVersion;

  boolean committedInLastTurn;
  long rowsRead;

  /** What it leaves for its stream's next request. */
  @Nullable Stream stream;

  /** Set if it is to fail, and by then has lost its connection or will at the end of its turn. */
  volatile @Nullable Failure dropped;

  /** The thread that is running its turn, unless that is the loop. */
  volatile @Nullable Thread worker;

  private @Nullable CompletableFuture<ByteString> outcome;
  private @Nullable Boolean closesStream;

  Request(
      QueryCall call,
      SessionView connection,
      Permit permit,
      long admittedNanos,
      long deadlineNanos) {
    this.permit = permit;
    this.admittedNanos = admittedNanos;
    this.call = call;
    this.connection = connection;
    this.deadlineNanos = deadlineNanos;
    this.readOnly = call.grant.getReadOnly();
    this.requests = call.requests;
    this.writeKey =
        call.idempotencyKey.isEmpty()
            ? null
            : WriteKey.newBuilder()
                .setKey(call.idempotencyKey)
                .setContext(Batons.contextOf(call.baton))
                .build();
  }

  Session.Progress advance(boolean brief) {
    Session session = connection.session;
    if (!started) {
      started = true;
      if (carried != null) {
        session.unpack(carried);
      }
      connection.writeKey = writeKey;
      session.start(requests, connection.answer.clear(), readOnly, deadlineNanos);
      if (dropped != null) {
        session.interrupt();
      }
    }
    return session.advance(brief);
  }

  /** Its answer holds the results of every turn that was kept, and not only of the last. */
  void dependOn(long version) {
    awaitedVersion = Math.max(awaitedVersion, version);
  }

  /** Whether it has made or seen this version or a later one, or its worker may be seeing one. */
  boolean restsOn(long version) {
    boolean reads =
        state == State.ON_WORKER
            ? turnVersion >= version
            : heldVersion() >= version && heldVersion() != SessionView.NO_SNAPSHOT;
    return reads || lastCommit >= version || awaitedVersion >= version;
  }

  void onUnparked(long nowNanos) {
    wasKeptWaiting |= nowNanos - parkedNanos > deadlineNanos - nowNanos;
  }

  /** Whether its edge should look for its client before it uses the lock. */
  boolean needsClientCheck(long nowNanos) {
    return isClientUnsure
        && !wasClientChecked
        && firstCommit == NO_COMMIT
        && nowNanos - admittedNanos > UNCHECKED_NANOS
        && deadlineNanos - nowNanos > ASK_TIMEOUT.toNanos();
  }

  /**
   * Whether it should wait for the lock with nothing done, and start again once it has it. That
   * frees its SQLite connection, and spares a transaction that has read from failing as stale.
   */
  boolean shouldWaitAfresh(long nowNanos) {
    boolean hasSnapshot = connection.heldVersion() != SessionView.NO_SNAPSHOT;
    return restartable
        && connection.commits.isEmpty()
        && (workedNanos < MAX_RERUN_NANOS
            || (hasSnapshot && workedNanos < deadlineNanos - nowNanos));
  }

  /**
   * Whether it is to be applied whole or not at all. Running out of time could be no fault of its
   * own, and must not leave half of a script.
   */
  boolean keepsCommitsToItself() {
    return staysWhole || (isShortOfTime && restartable);
  }

  /** Throws away all that it has done. */
  void rewind() {
    checkState(restartable, "the request has left a trace");
    connection.session.reset();
    connection.session.release();
    connection.answer.clear();
    connection.endTurn();
    started = false;
    workedNanos = 0;
  }

  /** Whether its stream needs the connection for its next request. */
  boolean keepsConnection() {
    return stream != null && stream.connection != null;
  }

  /** The oldest version that it may yet read. */
  long oldestSnapshot() {
    return state == State.ON_WORKER ? pinnedVersion : heldVersion();
  }

  private long heldVersion() {
    return dropped == null ? connection.heldVersion() : SessionView.NO_SNAPSHOT;
  }

  /** If so, it cannot keep the write lock past its turn. */
  boolean closesStream() {
    if (closesStream == null) {
      closesStream = new PipelinePeek().closesStream(requests);
    }
    return closesStream;
  }

  /** Its encoded answer, for whoever else wants it. */
  CompletableFuture<ByteString> outcome() {
    if (outcome == null) {
      outcome = new CompletableFuture<>();
    }
    return outcome;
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

  private void end() {
    checkState(state != State.ENDED, "a request ends once");
    state = State.ENDED;
  }
}
