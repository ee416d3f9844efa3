package dev.flotilla.object;

import com.google.common.util.concurrent.MoreExecutors;
import dev.flotilla.object.Turn.After;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.DamagedPageException;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.SqlThread;
import dev.flotilla.session.Restriction;
import dev.flotilla.session.Session;
import dev.flotilla.wire.catalog.Configuration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The half of an object that runs SQL. It never blocks a worker: a request that needs the write
 * lock is parked, and other streams go on.
 *
 * <p>The methods in the first group are messages from the loop. They run in order on the workers,
 * and all the state here belongs to whichever worker has the current one.
 */
final class Engine {
  /** Well under the object's limit on requests, so that readers are let in while writers wait. */
  private static final int MAX_PARKED = 512;

  private final Residents node;
  private final DatabaseObject object;
  private final WorkingCopy pages;
  private final OutputGate.Progress progress;
  private final Executor mailbox;

  private final Set<Connection> connections = new LinkedHashSet<>(2);
  private final LockQueue parked = new LockQueue();

  private @Nullable Connection writer;

  /** The head at which the parked requests' snapshots were last looked at. */
  private long checkedVersion;

  // What the current turn has done.
  private Workers.Pace pace = Workers.Pace.FREE;
  private List<CommitEntry> commits = List.of();
  private @Nullable DamagedPageException damage;

  // The loop reads the first of these and writes the second.
  private volatile @Nullable Run running;
  private volatile boolean stopped;

  Engine(Residents node, DatabaseObject object, WorkingCopy pages, OutputGate.Progress progress) {
    this.node = node;
    this.object = object;
    this.pages = pages;
    this.progress = progress;
    this.mailbox = MoreExecutors.newSequentialExecutor(node.workers.of(account()));
  }

  // Messages from the loop.

  void run(Request request) {
    post(() -> takeTurn(request, /* wasParked= */ false));
  }

  /** Rolls back the stream's transaction, and frees its connection. */
  void close(Stream stream) {
    post(() -> release(stream));
  }

  /** Gives up a request, if it is still parked. */
  void drop(Request request, Failure cause) {
    post(() -> {
      if (parked.remove(request)) {
        report(request, abandon(request, cause));
      }
    });
  }

  /** Looks at the parked requests again. */
  void poke() {
    post(() -> {
      long now = node.context.loop().nanoTime();
      resumeToFail(request -> now - request.deadlineNanos >= 0);
    });
  }

  void stop() {
    stopped = true;
    Run run = running;
    if (run != null) {
      run.session.interrupt();
    }
    mailbox.execute(() -> connections.forEach(connection -> connection.session.reset()));
  }

  // Calls from SQLite, through a connection.

  void onProgress() {
    pace.onProgress();
  }

  boolean takeRation(long answerBytes) {
    return pace.takeRation(answerBytes);
  }

  boolean tryLock(Connection connection) {
    if (!mayWrite()) {
      return false;
    }
    writer = connection;
    return true;
  }

  void unlock(Connection connection) {
    if (connection.equals(writer)) {
      writer = null;
    }
  }

  void commit(SortedMap<Integer, byte[]> written, int pageCount, long rows) {
    List<CommitEntry> parts =
        pages.commit(written, pageCount, rows, node.context.loop().wallMillis());
    if (commits.isEmpty()) {
      commits = new ArrayList<>(parts.size());
    }
    commits.addAll(parts);
    parts.forEach(progress::expect);
  }

  Configuration configuration() {
    return object.database().getConfiguration();
  }

  @Nullable Restriction restriction() {
    return object.restriction();
  }

  long account() {
    return object.database().getAccount();
  }

  Failure noteDamage(DamagedPageException found) {
    damage = found;
    return Failure.Code.UNAVAILABLE.because("a page is damaged");
  }

  // The work itself.

  private void post(Runnable task) {
    mailbox.execute(() -> {
      if (stopped) {
        return;
      }
      try {

        task.run();
        resumeParked();
        resumeStale();
      } catch (RuntimeException | OutOfMemoryError | StackOverflowError bug) {
        // The working copy can no longer be trusted, but the node's other objects can.
        stopped = true;
        DamagedPageException found = damage;
        node.context.loop().execute(() -> object.onBroken(bug, found));
      }
    });
  }

  private void resumeParked() {
    // Each gets at most one turn, because the log's backlog can park it again.
    for (int left = parked.size(); left > 0 && mayWrite(); left--) {
      takeTurn(parked.removeNext(), /* wasParked= */ true);
    }
  }

  /** A write from a snapshot that is no longer the head can only fail, so it does so now. */
  private void resumeStale() {
    long head = pages.head().getVersion();
    if (head != checkedVersion && parked.size() > 0) {
      checkedVersion = head;
      resumeToFail(request -> request.stream.snapshotVersion < head);
    }
  }

  /** Gives a turn, without the lock, to the parked requests that can no longer succeed. */
  private void resumeToFail(Predicate<Request> doomed) {
    parked.removeAll(doomed).forEach(request -> takeTurn(request, /* wasParked= */ true));
  }

  private boolean mayWrite() {
    return writer == null && progress.hasRoom();
  }

  private void takeTurn(Request request, boolean wasParked) {
    Run run = request.run != null ? request.run : start(request);
    running = run;
    if (stopped) {
      return;
    }
    boolean finished = advance(run);
    running = null;

    Turn.Outcome outcome;
    if (finished) {
      outcome = finish(request.stream, run);
    } else if (parked.size() >= MAX_PARKED) {
      outcome =
          abandon(
              request,
              Failure.Code.OVERLOADED.because(
                  "the database has " + MAX_PARKED + " writes waiting"));
    } else {
      outcome = new Turn.Parked();
      if (wasParked && commits.isEmpty()) {
        parked.addFirst(request);
      } else {
        parked.add(request);
      }
    }
    report(request, outcome);
  }

  private boolean advance(Run run) {
    SqlThread thread = SqlThread.current();
    thread.enter(object);
    try (Workers.Pace started = node.workers.pace()) {
      pace = started;
      return run.advance();
    } finally {
      pace = Workers.Pace.FREE;
      thread.leave();
    }
  }

  private Turn.Dropped abandon(Request request, Failure cause) {
    release(request.stream);
    return new Turn.Dropped(cause);
  }

  private void report(Request request, Turn.Outcome outcome) {
    Turn turn = new Turn(request, commits, pages.head().getVersion(), outcome, damage);
    commits = List.of();
    damage = null;
    node.context.loop().execute(() -> object.onTurn(turn));
  }

  private Run start(Request request) {
    Connection connection = request.stream.connection;
    if (connection == null) {
      connection = new Connection(this, pages, node.sessions);
      connections.add(connection);
      request.stream.connection = connection;
      if (request.stream.carried != null) {
        connection.session.unpack(request.stream.carried);
      }
    }
    connection.serve(request.stream);
    request.run = new Run(connection.session, request);
    return request.run;
  }

  private Turn.Finished finish(Stream stream, Run run) {
    Session session = run.session;
    if (!session.closedStream()) {
      After after = session.inTransaction() ? After.IN_TRANSACTION : After.IDLE;
      return new Turn.Finished(run.results(), after, session.rowsRead(), session.memoryBytes());
    }
    long rowsRead = session.rowsRead();
    long connectionBytes = session.memoryBytes();
    release(stream);
    return new Turn.Finished(run.results(), After.CLOSED, rowsRead, connectionBytes);
  }

  private void release(Stream stream) {
    Connection connection = stream.connection;
    if (connection == null) {
      // It came from another shard, and was never used here.
      return;
    }
    connection.session.reset();
    connections.remove(connection);
    connection.serve(null);
    stream.connection = null;
  }
}
