package dev.flotilla.object;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.flotilla.object.Turn.After;
import dev.flotilla.pages.DamagedPageException;
import dev.flotilla.pages.PageReader;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.SqlThread;
import dev.flotilla.session.OlderSqliteException;
import dev.flotilla.session.Restriction;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.move.IdleStream;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Query;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A database that is awake on its shard's leader. It belongs to the loop.
 *
 * <p>The engine runs ahead of replication, but its commits reach the log only through here. So when
 * the object stops, it knows which requests can have changed nothing, and says so.
 */
public final class DatabaseObject implements SqlThread.Subject {
  private static final int MAX_REQUESTS = 1_024;

  /** Left for replicating a commit, and for the answer's way back. */
  private static final long REPLY_MILLIS = 2_000;

  private final Residents node;
  private final Home home;
  private final OutputGate gate;
  private final Engine engine;
  private final IdleStreams idleStreams;
  private final ParkedRequests parked;

  /** Admitted, and not yet answered. */
  private final Set<Request> requests = new LinkedHashSet<>(2);

  /** The engine reads it too. */
  private volatile Database database;

  private long spareBytes;
  private @Nullable Failure stopped;

  DatabaseObject(Residents node, Home home, Database database, PageReader reader, Revision head) {
    this.node = node;
    this.home = home;
    this.database = database;
    UnstoredPages unstored = new UnstoredPages(head.getVersion());
    this.gate = new OutputGate(home, unstored, node.backlogBytes);
    this.engine =
        new Engine(
            node, this, new WorkingCopy(reader, head, node.cache, unstored), gate.progress());
    this.parked = new ParkedRequests(node.context, engine);
    this.idleStreams = new IdleStreams(node);
  }

  public Database database() {
    return database;
  }

  /** For any thread. */
  @Nullable Restriction restriction() {
    return home.restriction(database.getAccount());
  }

  /** Takes the database's new configuration, from the next statement on. */
  public void reconfigure(Database changed) {
    database = changed;
  }

  /** Runs a pipeline. The caller has checked its grant. */
  public CompletableFuture<Answer> query(Query query) {
    if (stopped != null) {
      return failedFuture(stopped);
    }
    // A stream that is already open may hold the lock that the others wait for, so it is let in.
    boolean opensStream = query.getBaton().isEmpty();
    if (opensStream && requests.size() >= MAX_REQUESTS) {
      return failedFuture(
          Code.OVERLOADED.because("the database has " + MAX_REQUESTS + " requests waiting"));
    }
    if (opensStream && !node.hasRoomFor(database.getAccount())) {
      return failedFuture(
          Code.OVERLOADED.because("the account has its share of requests on the database's host"));
    }
    Stream stream = opensStream ? new Stream(this) : idleStreams.resume(query.getBaton());
    if (stream == null) {
      return failedFuture(node.streamExpired());
    }
    long runningNanos = Duration.ofMillis(runningMillis(query)).toNanos();
    Request request = new Request(query, stream, node.context.loop().nanoTime() + runningNanos);
    requests.add(request);
    node.onAdmitted(this, request);
    engine.run(request);
    return request.reply;
  }

  /**
   * The reply to a request that is under way here, if one matches. A stopped object's commits may
   * still be in the log, so to any question it answers that the outcome is unknown.
   */
  public Optional<CompletableFuture<Answer>> replyTo(Predicate<Query> matches) {
    if (stopped != null) {
      return Optional.of(failedFuture(unknown(stopped)));
    }
    return requests.stream().filter(it -> matches.test(it.query)).findFirst().map(it -> it.reply);
  }

  /** Whether no request is under way, and no transaction is open. */
  public boolean isQuiet() {
    return requests.isEmpty() && !idleStreams.hasTransaction();
  }

  public boolean hasIdleTransaction() {
    return idleStreams.hasTransaction();
  }

  public boolean isInTransaction(String baton) {
    return idleStreams.isInTransaction(baton);
  }

  /** The idle streams, to go on in another shard's object. Empty if one of them cannot. */
  public Optional<List<IdleStream>> packStreams() {
    return idleStreams.pack();
  }

  /** Those of the idle streams that can go on under another leader. */
  public List<IdleStream> packPortableStreams() {
    return idleStreams.packPortable();
  }

  /** Takes over the streams that another shard's object, or another leader's, packed. */
  public void adoptStreams(List<IdleStream> streams) {
    node.onBusy(this);
    streams.forEach(stream -> idleStreams.adopt(new Stream(this), stream));
  }

  /** The oldest version that any stream is reading, or a number above every version. */
  public long oldestSnapshot() {
    long oldest = idleStreams.oldestSnapshot();
    for (Request request : requests) {
      oldest = Math.min(oldest, request.stream.snapshotVersion);
    }
    return oldest;
  }

  /** Stops, and throws away what is not committed. Any commit in the log may still be applied. */
  public void stop(Failure cause) {
    stop(cause, Request.NO_COMMIT - 1);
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
    engine.stop();
    idleStreams.clear();
    parked.clear();
    requests.forEach(request -> node.onAnswered(this, request));
    node.onStopped(this, spareBytes);
    gate.close(() -> home.forget(this));
    List<Request> unanswered = List.copyOf(requests);
    requests.clear();
    for (Request request : unanswered) {
      request.fail(request.firstCommit <= lastVersion ? unknown(cause) : cause);
    }
  }

  void sleep() {
    stop(Code.UNAVAILABLE.because("the database is going to sleep"));
  }

  /** Leaves a worker that cannot be interrupted to itself. The next request wakes a new object. */
  void abandon(Request overdue) {
    if (stopped != null) {
      return;
    }
    fail(
        overdue,
        Code.BAD_REQUEST.because(
            ("out of time; the limit on a request's running time is %d ms, and since its statement"
                    + " could not be interrupted, the request and its stream were dropped")
                .formatted(node.context.limits().requestMillis())));
    stop(Code.UNAVAILABLE.because("the database was restarted, to end a runaway statement"));
  }

  @Override
  public String id() {
    return database.getRoute().getId();
  }

  @Override
  public String name() {
    return database.getName();
  }

  @Override
  public List<String> replicas() {
    return home.replicas();
  }

  void onTurn(Turn turn) {
    if (turn.damage() != null && stopped == null) {
      stop(home.reportDamage(turn.damage()));
    }
    if (stopped != null) {
      return;
    }
    Request request = turn.request();
    if (!turn.commits().isEmpty()) {
      long first = turn.commits().getFirst().version();
      request.firstCommit = Math.min(request.firstCommit, first);
      gate.submit(Proposal.of(turn));
    }
    parked.remove(request);
    switch (turn.outcome()) {
      case Turn.Parked _ -> parked.add(request);
      case Turn.Dropped(Failure cause) -> gate.hold(turn.headVersion(), () -> fail(request, cause));
      case Turn.Finished finished -> gate.hold(turn.headVersion(), () -> confirm(turn, finished));
    }
  }

  void onBroken(Throwable bug, @Nullable DamagedPageException damage) {
    if (stopped != null) {
      return;
    }
    if (damage != null) {
      stop(home.reportDamage(damage));
    } else {
      stop(
          bug instanceof OlderSqliteException older ? home.reportOutdated(older) : Failure.of(bug));
    }
  }

  /** Ends an idle stream that has timed out, or whose memory is wanted. */
  void expire(Stream stream) {
    idleStreams.resume(stream.baton);
    engine.close(stream);
    sleepIfWanted();
  }

  /**
   * A turn that committed has shown that this node led until then. Any other turn may have read
   * after a new leader wrote, so the lease is checked now, after the read.
   */
  private void confirm(Turn turn, Turn.Finished finished) {
    Request request = turn.request();
    if (!turn.commits().isEmpty()) {
      answer(request, finished);
      return;
    }
    home.confirmLeadership()
        .whenComplete((_, thrown) -> {
          if (stopped != null) {
            return;
          }
          if (thrown == null) {
            answer(request, finished);
            return;
          }
          if (finished.after() != After.CLOSED) {
            engine.close(request.stream);
          }
          fail(request, Failure.of(thrown));
        });
  }

  private void answer(Request request, Turn.Finished finished) {
    Answer.Builder answer = Answer.newBuilder().addAllResults(finished.results());
    if (finished.after() == After.CLOSED) {
      node.addObjectBytes(finished.sessionBytes() - spareBytes);
      spareBytes = finished.sessionBytes();
    } else {
      boolean inTransaction = finished.after() == After.IN_TRANSACTION;
      answer.setBaton(idleStreams.suspend(request.stream, inTransaction, finished.sessionBytes()));
    }
    home.countRowsRead(database, finished.rowsRead());
    retire(request);
    request.succeed(answer.build());
  }

  private void fail(Request request, Failure cause) {
    retire(request);
    request.fail(request.firstCommit == Request.NO_COMMIT ? cause : unknown(cause));
  }

  private void retire(Request request) {
    requests.remove(request);
    node.onAnswered(this, request);
    sleepIfWanted();
  }

  /** A request that was sent again ends before its edge gives up, or it could keep the lock. */
  private long runningMillis(Query query) {
    long limit = node.context.limits().requestMillis();
    long patience = query.getPatienceMillis();
    return query.hasPatienceMillis()
        ? Math.min(limit, patience - Math.min(REPLY_MILLIS, patience / 2))
        : limit;
  }

  private void sleepIfWanted() {
    if (requests.isEmpty() && idleStreams.isEmpty()) {
      node.onQuiet(this);
    }
  }

  private static Failure unknown(Failure cause) {
    return Code.OUTCOME_UNKNOWN.because("a write may have been applied: " + cause.getMessage());
  }
}
