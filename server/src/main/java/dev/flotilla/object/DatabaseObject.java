package dev.flotilla.object;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import dev.flotilla.fleet.Limits;
import dev.flotilla.limits.FairShare;
import dev.flotilla.object.Request.State;
import dev.flotilla.pages.DamagedPageException;
import dev.flotilla.pages.PageReader;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Redirect.Advice;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.sql.resource.OlderSqliteException;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.move.IdleStream;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Attempt;
import dev.flotilla.wire.shard.Grant;
import dev.flotilla.wire.shard.Receipt;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A database that is awake on its shard's leader. It belongs to the loop.
 *
 * <p>Its engine runs ahead of replication, but commits reach the log only through here. So when the
 * object stops, it knows which requests can have changed nothing, and says so.
 */
public final class DatabaseObject {
  /** What all of a node's objects share. */
  record Node(
      Resources resources,
      RequestShares requests,
      StreamShares streams,
      Watchdog watchdog,
      Consumer<DatabaseObject> onStopped) {}

  /** A larger answer is not kept, and a repeat learns only that the request was applied. */
  public static final int REPEATED_ANSWER_BYTES = 64 << 10;

  /** Besides those that wait for the write lock. */
  private static final int MAX_REQUESTS = 1_024;

  private static final long LONG_NANOS = Duration.ofMillis(500).toNanos();

  /** Left for replicating a commit, and for the answer's way back. */
  private static final long REPLY_MILLIS = 2_000;

  /** How long the answer to a change waits for the requests that the change has overtaken. */
  private static final long CHANGE_GRACE_NANOS = Duration.ofMillis(500).toNanos();

  private static final Duration CHANGE_POLL = Duration.ofMillis(5);

  private final Node node;
  private final Consumer<DatabaseObject> onGone;
  final OpenDatabase database;
  private final Engine engine;
  private final OutputGate gate;

  /** Those that are under way. A request that ends within its admission never gets here. */
  private final Set<Request> requests = new LinkedHashSet<>(2);

  private int requestCount;
  private @Nullable IdleStreams idleStreams;
  private @Nullable Failure stopped;

  DatabaseObject(
      Node node,
      ShardPort shard,
      Database record,
      PageReader reader,
      Revision head,
      Consumer<DatabaseObject> onGone) {
    WorkingCopy pages = new WorkingCopy(reader, head, node.resources.cache);
    Events events = new Events();
    this.node = node;
    this.onGone = onGone;
    this.database =
        new OpenDatabase(record, shard, pages, new WriteLock(pages, node.resources.backlogBytes));
    this.engine =
        new Engine(node.resources, node.requests, node.watchdog::checkClient, database, events);
    this.gate = new OutputGate(node.resources.context, database, events);
  }

  public Database database() {
    return database.record;
  }

  /** Its last stored version. For any thread. */
  public DatabaseView view() {
    return new StoredView(database);
  }

  /**
   * Takes the database's new configuration, from the next statement on. A request that has not
   * finished is dropped if {@code checkAccess} now throws a failure for it.
   */
  public void reconfigure(Database changed, BiConsumer<Grant, Database> checkAccess) {
    database.record = changed;
    for (Request request : List.copyOf(requests)) {
      if (request.state != State.ENDED) {
        try {
          checkAccess.accept(request.call.grant, changed);
        } catch (Failure refusal) {
          request.permit.withdraw(refusal);
          if (request.state != State.HELD) {
            engine.drop(request, refusal);
          }
        }
      }
    }
  }

  /**
   * Completes once no commit that the configuration now forbids can yet be stored. The requests
   * that are under way have a moment to store what they committed before it changed, and lose the
   * rest.
   */
  public CompletableFuture<Void> enforceConfiguration() {
    List<Request> earlier = List.copyOf(requests);
    long sinceNanos = node.resources.loop.nanoTime();
    return waitWhile(() ->
            node.resources.loop.nanoTime() - sinceNanos < CHANGE_GRACE_NANOS
                && earlier.stream()
                    .anyMatch(it ->
                        it.state == State.ON_WORKER
                            || (it.state != State.ENDED && it.permit.unsentCommits > 0)))
        .thenCompose(_ -> {
          earlier.forEach(it -> it.permit.enforce());
          long sent = gate.lastSentVersion();
          return waitWhile(() -> !gate.hasSettled(sent));
        });
  }

  private CompletableFuture<Void> waitWhile(BooleanSupplier condition) {
    return Futures.whileTrue(condition, () -> Futures.delay(node.resources.loop, CHANGE_POLL));
  }

  /** Runs a pipeline, and ends its call. The caller has checked its grant. */
  public void query(QueryCall call) {
    database.used = true;
    Failure refusal = stopped != null ? stopped : overload(call.baton);
    Stream stream = refusal != null || call.baton.isEmpty() ? null : streams().resume(call.baton);
    if (refusal != null) {
      call.fail(refusal);
      return;
    }
    if (stream == null && !call.baton.isEmpty()) {
      refuseBaton(call);
      return;
    }
    Request request = newRequest(call, stream);
    engine.run(request);
    if (request.state != State.ENDED) {
      keep(request, stream == null ? 0 : stream.storedSqlBytes);
    }
  }

  /**
   * The encoded answer to a request that is under way here, if one matches. A stopped object's
   * commits may still be in the log, so to any question it answers that the outcome is unknown.
   */
  public Optional<CompletableFuture<ByteString>> replyTo(Predicate<QueryCall> matches) {
    if (stopped != null) {
      return Optional.of(failedFuture(unknown(stopped)));
    }
    return requests.stream().filter(it -> matches.test(it.call)).findFirst().map(Request::outcome);
  }

  /**
   * Whether a request with the same baton and key is under way. The repeat may then get the baton
   * that it leaves, so its stream outlives the loss of its own answer.
   */
  public boolean joinTwin(QueryCall repeat) {
    Optional<Request> twin =
        requests.stream()
            .filter(it ->
                !repeat.baton.isEmpty()
                    && it.call.baton.equals(repeat.baton)
                    && it.call.idempotencyKey.equals(repeat.idempotencyKey))
            .findFirst();
    twin.ifPresent(it -> it.hasTwin = true);
    return twin.isPresent();
  }

  /**
   * An attempt's answer was lost, and with it the only baton of the stream that it left. That
   * stream may have the write lock, which it would keep until the idle limit.
   */
  public void endStreamLeftBy(Attempt attempt) {
    if (idleStreams != null) {
      idleStreams.endLeftBy(attempt);
    }
  }

  /** The request that came with a baton wrote nothing and gave no answer, so it may come again. */
  public void restoreBaton(String baton) {
    if (stopped == null && !baton.isEmpty()) {
      streams().restore(baton);
    }
  }

  public boolean hasNothingInLog() {
    return database.pages.head().number == database.pages.stored().number;
  }

  /** Whether no request is under way, and no transaction is open. */
  public boolean isQuiet() {
    return requestCount == 0 && (idleStreams == null || !idleStreams.hasTransaction());
  }

  /** Whether a transaction is open, or a request is under way that cannot simply be resent. */
  public boolean hasBusyStream() {
    return (idleStreams != null && idleStreams.hasTransaction())
        || requests.stream().anyMatch(it -> !isSimple(it.call));
  }

  /** Whether it is a whole stream by itself, and looks as if it would commit once at most. */
  public static boolean isSimple(QueryCall call) {
    return call.baton.isEmpty() && new PipelinePeek().isSimple(call.requests);
  }

  /** Whether a change of leader could leave a request with only some of its commits. */
  public boolean hasHalfDoneRequest() {
    return requests.stream().anyMatch(DatabaseObject::isHalfDone);
  }

  /** The same, of a request that will not be over in a moment. */
  public boolean hasLongHalfDoneRequest() {
    long nowNanos = node.resources.loop.nanoTime();
    return requests.stream()
        .anyMatch(it -> nowNanos - it.admittedNanos >= LONG_NANOS && isHalfDone(it));
  }

  /** Whether a simple request has run for so long that a second run could lack the time. */
  public boolean hasLongSimpleRequest() {
    return requests.stream().anyMatch(it -> it.workedNanos >= 2 * LONG_NANOS && isSimple(it.call));
  }

  /** One that has run for long may have published nothing, but would not have time to run again. */
  private static boolean isHalfDone(Request request) {
    if (request.state == State.HELD) {
      // Only its last turn's last commit has its answer.
      return request.lastCommit > request.firstCommit
          || (request.firstCommit != Request.NO_COMMIT && !request.committedInLastTurn);
    }
    return request.firstCommit != Request.NO_COMMIT
        || (request.workedNanos >= LONG_NANOS && !isSimple(request.call));
  }

  /**
   * Has their edges resend the requests that are not simple, have left no trace, and wait for the
   * lock or are running. Their streams are then idle again. False while one has yet to stop.
   */
  public boolean sendBack(boolean runningToo) {
    for (Request request : List.copyOf(requests)) {
      boolean isDue =
          request.state == State.PARKED
              || (runningToo && (request.state == State.ON_WORKER || request.state == State.READY));
      if (isDue && request.restartable && !isSimple(request.call) && !isHalfDone(request)) {
        engine.drop(request, leaderChanges());
      }
    }
    return areStreamsBack();
  }

  /** The same, however long they have run, for a leader that is about to go in any case. */
  public boolean sendBackLongOnes() {
    for (Request request : List.copyOf(requests)) {
      if ((request.state == State.ON_WORKER || request.state == State.PARKED)
          && request.restartable
          && !isSimple(request.call)) {
        engine.drop(request, leaderChanges());
      }
    }
    return areStreamsBack();
  }

  /** Rolls back the idle transactions, for the sake of the requests that wait behind them. */
  public void endTransactions() {
    if (idleStreams != null) {
      idleStreams.endTransactions();
    }
  }

  /** Has the requests that have committed answer now, or nobody could tell what they have done. */
  public void cutShortHalfDone() {
    for (Request request : List.copyOf(requests)) {
      if (request.firstCommit != Request.NO_COMMIT
          && (request.state == State.PARKED || request.state == State.ON_WORKER)) {
        engine.cutShort(request, "interrupted: the database's leader is being stopped");
      }
    }
  }

  /** Only an idle stream is sent on, and one whose request has its answer is about to be idle. */
  private boolean areStreamsBack() {
    return requests.stream()
        .noneMatch(it ->
            (it.dropped != null && it.carried != null)
                || (it.stream != null && it.stream.needsSending()));
  }

  private static Failure leaderChanges() {
    return Code.FENCED.because("the database's leader is about to change");
  }

  /** A baton's turn, unless this object alone can tell whether it has been used. */
  public Optional<Turn> doubtfulTurn(String baton) {
    Stream idle = idleStreams == null ? null : idleStreams.find(baton);
    return baton.isEmpty() || (idle != null && !idle.adopted)
        ? Optional.empty()
        : Optional.of(Batons.turnOf(baton));
  }

  /** A hash of a baton's stored SQL and of what its transaction has been asked to do, or 0. */
  public static long contextOf(String baton) {
    return Batons.contextOf(baton);
  }

  /** Rolls back the transaction of a baton that has not been used, if there is one. */
  public void endTransaction(String baton) {
    if (idleStreams != null) {
      idleStreams.endTransaction(baton);
    }
  }

  /** See {@link IdleStreams#batonForRepeat}. */
  public String batonForRepeat(QueryCall repeat, Receipt first, String left) {
    return streams().batonForRepeat(repeat, first, left);
  }

  public boolean isInUse(String baton) {
    return requests.stream().anyMatch(it -> it.call.baton.equals(baton));
  }

  public boolean isInTransaction(String baton) {
    return idleStreams != null && idleStreams.isInTransaction(baton);
  }

  /** What another shard's object needs for the idle streams. Empty if one cannot go on there. */
  public Optional<List<IdleStream>> packStreams() {
    return idleStreams == null ? Optional.of(List.of()) : idleStreams.pack();
  }

  /** The idle streams that can go on under another leader only if they are sent there. */
  public List<IdleStream> packPortableStreams() {
    return idleStreams == null ? List.of() : idleStreams.packPortable();
  }

  /** Takes over the streams that another shard's object, or another leader's, packed. */
  public void adoptStreams(List<IdleStream> packed) {
    packed.forEach(streams()::adopt);
  }

  /** The oldest version that any stream is reading, or a number above every version. */
  public long oldestSnapshot() {
    long oldest = idleStreams == null ? SessionView.NO_SNAPSHOT : idleStreams.oldestSnapshot();
    for (Request request : requests) {
      oldest = Math.min(oldest, request.oldestSnapshot());
    }
    return oldest;
  }

  /**
   * An attempt's commit has reached no log, and the object is about to be stopped. If that was its
   * first, it is refused as not applied, which a successor with a short memory could not tell.
   */
  public void onUnlogged(Attempt attempt, long version) {
    for (Request request : requests) {
      if (request.firstCommit == version && request.call.toAttempt().equals(attempt)) {
        request.firstCommit = Request.NO_COMMIT;
      }
    }
  }

  /** Stops, and throws away what is not committed. Any commit in the log may still be applied. */
  public void stop(Failure cause) {
    // The next leader may be too young to tell that a commit which no log got whole was lost.
    stop(cause, cause.code() == Code.NOT_LEADER ? gate.lastSentVersion() : Request.NO_COMMIT - 1);
  }

  /**
   * Stops. A request fails with {@code cause} unless one of its commits can have been applied.
   *
   * @param lastVersion no commit above this version has been applied, or ever will be
   */
  public void stop(Failure cause, long lastVersion) {
    if (stopped != null) {
      return;
    }
    stopped = cause;
    database.stopped = true;
    engine.stop();
    if (idleStreams != null) {
      idleStreams.clear();
    }
    node.onStopped.accept(this);
    gate.close();
    for (Request request : List.copyOf(requests)) {
      fail(request, request.firstCommit <= lastVersion ? unknown(cause) : cause);
    }
  }

  /** Sleeps, unless it is busy or has been used since it was last asked. */
  boolean sleepIfUnused() {
    boolean sleeps =
        !database.used && requestCount == 0 && (idleStreams == null || idleStreams.isEmpty());
    database.used = false;
    if (sleeps) {
      stop(Code.UNAVAILABLE.because("the database is going to sleep"));
    }
    return sleeps;
  }

  /** A transaction may be what the others wait for, so it has room when they have none. */
  private @Nullable Failure overload(String baton) {
    Stream open = idleStreams == null ? null : idleStreams.find(baton);
    if (open != null && open.inTransaction) {
      return node.requests.refusal(
          database.account, open.holdsLock ? FairShare.THREE_QUARTERS : FairShare.TWO_THIRDS);
    }
    if (requestCount - engine.waitingWriters() >= MAX_REQUESTS) {
      return Code.OVERLOADED.because("the database has " + MAX_REQUESTS + " requests waiting");
    }
    return node.requests.refusal(database.account, FairShare.HALF);
  }

  private Request newRequest(QueryCall call, @Nullable Stream stream) {
    // A request that was sent again ends before its edge gives up, or it could keep the lock.
    long patience = call.patienceMillis - Math.min(REPLY_MILLIS, call.patienceMillis / 2);
    long runningMillis = Math.min(node.resources.context.limits().requestMillis(), patience);
    long nowNanos = node.resources.loop.nanoTime();
    long deadlineNanos = nowNanos + MILLISECONDS.toNanos(runningMillis);
    Permit permit = new Permit(database, node.resources.loop);
    if (stream != null && stream.connection != null) {
      Request request = new Request(call, stream.connection, permit, nowNanos, deadlineNanos);
      request.dependOn(stream.unshownVersion);
      return request;
    }
    Request request =
        new Request(
            call, node.resources.connections.take(database), permit, nowNanos, deadlineNanos);
    request.restartable = true;
    request.isShortOfTime = runningMillis < node.resources.context.limits().requestMillis();
    if (stream != null) {
      request.carried = stream.state;
      request.turn = Batons.turnOf(call.baton);
    }
    return request;
  }

  /** Its stream is no longer among the idle ones, which were charged for its stored SQL. */
  private void keep(Request request, long storedSqlBytes) {
    request.weight = node.requests.draw(database.account, request.requests.size() + storedSqlBytes);
    requests.add(request);
    requestCount++;

    if (stopped != null) {
      fail(request, orUnknown(request, stopped));
    } else if (request.state != State.HELD || request.permit.unsentCommits > 0) {
      node.watchdog.watch(request, engine, () -> abandon(request));
    }
  }

  /** Leaves a worker that cannot be interrupted to itself. The next request wakes a new object. */
  private void abandon(Request overdue) {
    fail(
        overdue,
        orUnknown(
            overdue,
            Code.BAD_REQUEST.because(
                ("out of time; the limit on a request's running time is %s ms, and since its"
                        + " statement could not be interrupted, the request and its stream were"
                        + " dropped")
                    .formatted(node.resources.context.limits().requestMillis()))));
    stop(Code.UNAVAILABLE.because("the database was restarted, to end a runaway statement"));
  }

  /**
   * Takes back the commits from {@code first} on, which is {@code owner}'s, and ends the requests
   * and streams that rest on them. Their edges send again what has changed nothing.
   */
  private void dropCommits(long first, Request owner, Failure cause) {
    Failure again = Code.FENCED.because(cause.getMessage());
    if (stopped != null || database.pages.stored().number != first - 1) {
      // The log has lost an earlier commit, or this leader, so that one may yet be applied.
      stop(again, first - 1);
      return;
    }
    List<Request> lost = requests.stream().filter(it -> it.restsOn(first)).toList();
    gate.dropUnsent();
    database.pages.dropUnstored();
    streams().endThoseReading(first);
    for (Request request : lost) {
      if (request.firstCommit >= first) {
        request.firstCommit = Request.NO_COMMIT;
      }
    }
    for (Request request : lost) {
      Failure failure = request.equals(owner) ? cause : again;
      if (request.state == State.ON_WORKER) {
        engine.drop(request, failure);
      } else if (request.state != State.ENDED) {
        fail(request, orUnknown(request, failure));
      }
    }
    gate.releaseRest();
    engine.grantIfFree();
    // The next commits have the same numbers, and a worker must not read a mix of both.
    var _ =
        waitWhile(() -> lost.stream().anyMatch(it -> it.state == State.ON_WORKER))
            .thenRun(gate::resume);
  }

  /** See {@link OpenDatabase#nextTime}. */
  private void confirmInTime(Request request) {
    if (request.firstCommit == Request.NO_COMMIT
        || database.pages.stored().revision.getTimeMillis() != database.nextTime().latestMillis()) {
      confirm(request);
      return;
    }
    node.resources.loop.schedule(
        Duration.ofMillis(1),
        () -> {
          if (request.state != State.ENDED) {
            confirm(request);
          }
        });
  }

  /**
   * A turn that committed has shown that this node led until then, and a follower that sent the
   * request may have shown that it led after the client asked. Any other turn may have missed a new
   * leader's write, so a quorum is asked now.
   */
  private void confirm(Request request) {
    if (request.committedInLastTurn
        || database.shard.leadsAlone()
        || database.shard.isConfirmedBy(request.call)) {
      answer(request);
      return;
    }
    answerAfter(request, database.shard.confirmLeadership());
  }

  private void answerAfter(Request request, CompletableFuture<Void> proofOfLeadership) {
    Futures.on(
        node.resources.loop,
        proofOfLeadership,
        _ -> {
          if (request.state != State.ENDED) {
            answer(request);
          }
        },
        failure -> {
          if (request.state != State.ENDED) {
            fail(request, orUnknown(request, failure));
          }
        });
  }

  private void answer(Request request) {
    if (request.stream != null) {
      WireWriter.string(request.connection.answer, Answer.BATON_FIELD_NUMBER, request.stream.baton);
      if (!request.hasTwin) {
        request.stream.leftByEdge = request.call.edge;
        request.stream.leftByAttempt = request.call.attempt;
      }
      streams().suspend(request.stream);
      if (request.stream.holdsLock && request.call.endsWithEdge) {
        request.stream.edgeWatch =
            new EdgeWatch(
                node.resources.context,
                request.call,
                engine::waitingWriters,
                request.stream.expire);
      }
    }
    database.activity.onAnswer(request.rowsRead);
    retire(request);
    request.succeed();
    if (!request.keepsConnection()) {
      node.resources.connections.recycle(request.connection);
    }
  }

  private void fail(Request request, Failure cause) {
    engine.abort(request, cause);
    retire(request);
    if (request.firstCommit == Request.NO_COMMIT && request.carried != null && stopped == null) {
      streams()
          .adopt(
              IdleStream.newBuilder()
                  .setBaton(request.call.baton)
                  .setState(request.carried)
                  .build());
    }
    request.fail(cause);
  }

  private void retire(Request request) {
    if (request.weight > 0) {
      requests.remove(request);
      requestCount--;
      node.requests.giveBack(database.account, request.weight);
    }
  }

  private void issueBaton(Request request, Stream stream) {
    if (stream.inTransaction) {
      stream.context = Batons.contextAfter(request.call.baton, request.requests);
    } else if (stream.state.getStoredSqlCount() > 0) {
      stream.context = Batons.contextOf(stream.state.getStoredSqlMap());
    }
    stream.markFor(node.resources.peek.asksAutocommit(request.requests));
    streams().issueBaton(stream, request.turn);
  }

  private IdleStreams streams() {
    if (idleStreams == null) {
      idleStreams = new IdleStreams(node.resources.context, database, node.streams, engine::close);
    }
    return idleStreams;
  }

  /** A leader that was deposed unawares knows neither its successor's streams nor its receipts. */
  private void refuseBaton(QueryCall call) {
    Futures.on(
        node.resources.loop,
        database.shard.confirmLeadership(),
        _ -> call.fail(streamExpired()),
        call::fail);
  }

  /** The answer to a baton that nothing here knows. What became of its stream is not known. */
  public Failure streamExpired() {
    Limits limits = node.resources.context.limits();
    return Code.STREAM_EXPIRED.because(
        ("the stream has expired, so this request was not run. If it repeats one whose answer was"
                + " lost, the outcome of that one is unknown, and its COMMIT may have been applied."
                + " A stream ends after %s ms idle in a transaction, after %s ms idle with other"
                + " state, or with its leader, and each baton works once")
            .formatted(limits.idleTransactionMillis(), limits.idleStreamMillis()));
  }

  private static Failure orUnknown(Request request, Failure cause) {
    return request.firstCommit == Request.NO_COMMIT ? cause : unknown(cause);
  }

  private static Failure unknown(Failure cause) {
    return Code.OUTCOME_UNKNOWN.because(
        "a write may have been applied: " + cause.getMessage(),
        cause.code() == Code.NOT_LEADER ? Advice.LEADER_LIVES : Advice.NONE);
  }

  private final class Events implements Engine.Listener, OutputGate.Listener {
    @Override
    public void onTurnKept(Request request) {
      if (request.stream != null) {
        issueBaton(request, request.stream);
      }
      if (!request.connection.commits.isEmpty()) {
        request.connection.onPublished();
        gate.submit(request, request.connection.commits);
      }
    }

    @Override
    public void onCommitted(Request request, List<Commit> commits) {
      gate.submit(request, commits);
    }

    @Override
    public void onOutcome(Request request) {
      gate.hold(request);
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
    public void onReleased(Request request) {
      Failure dropped = request.dropped;
      if (dropped != null) {
        fail(request, orUnknown(request, dropped));
      } else if (ReceiptWriter.lacksAnswer(request)) {
        answerAfter(
            request, database.shard.replicate(ReceiptWriter.lateAnswer(request, database.record)));
      } else {
        confirmInTime(request);
      }
    }

    @Override
    public void onStored() {
      engine.grantIfFree();
    }

    @Override
    public boolean repeatsKey(Commit commit) {
      return gate.repeatsKey(commit);
    }

    @Override
    public boolean mayLoseHead() {
      return gate.hasUnsent();
    }

    @Override
    public void onUnsendable(Request request, Version version, Failure cause) {
      dropCommits(version.number, request, cause);
    }

    @Override
    public void onRefused(Request request, Version version, Failure cause) {
      dropCommits(
          version.number,
          request,
          request.restartable ? Code.FENCED.because(cause.getMessage()) : cause);
    }

    @Override
    public void onDrained() {
      onGone.accept(DatabaseObject.this);
    }
  }
}
