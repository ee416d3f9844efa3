package dev.flotilla.object;

import static java.util.Objects.requireNonNull;

import dev.flotilla.limits.FairShare;
import dev.flotilla.object.RequestState.Parked;
import dev.flotilla.object.RequestState.Ready;
import dev.flotilla.object.port.RequestShares;
import dev.flotilla.object.session.Draft;
import dev.flotilla.object.session.OpenDatabase;
import dev.flotilla.object.version.Version;
import dev.flotilla.object.version.WorkingCopy;
import dev.flotilla.object.version.WriteLock;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait for a database's write lock. It passes the lock from one to the next, or
 * gives it to a {@link WriteBatch} of them. It belongs to the loop.
 */
final class Writers {
  /** Runs the requests. */
  interface Turns {
    boolean mayBeBrief(Request request);

    void run(Request request);

    void runOnWorker(Request request);

    /** Runs a step of the request's, whose exceptions must not stop the node. */
    void serve(Request request, Runnable step);

    void drop(Request request, Failure cause);

    /**
     * Ends a turn that was run as a draft. False if that is thrown away, and the request must run
     * again.
     *
     * @param follows whether the caller has the lock for it, and the head is its base
     */
    boolean endDraft(Request request, Draft draft, boolean follows);
  }

  /** This many writers may always wait. More may while their account has room on the host. */
  private static final int ASSURED_PARKED = 512;

  /** How many waiting writers run in a row, before the loop reads its sockets again. */
  private static final int MAX_GRANTS_IN_A_ROW = 32;

  private final Resources node;
  private final OpenDatabase database;
  private final WorkingCopy pages;
  private final WriteLock lock;
  private final RequestShares shares;
  private final Turns turns;
  private final LockQueue parked = new LockQueue();

  /** Has been given the lock, and has not had its turn yet. */
  private @Nullable Request grantee;

  /** Has the lock, if there is one. */
  private @Nullable WriteBatch batch;

  private boolean grantsDue;

  private boolean stopped;

  Writers(Resources node, RequestShares shares, OpenDatabase database, Turns turns) {
    this.node = node;
    this.database = database;
    this.pages = database.pages;
    this.lock = database.lock;
    this.shares = shares;
    this.turns = turns;
  }

  /** False if the request was not waiting. */
  boolean remove(Request request) {
    return parked.remove(request);
  }

  /** Whether one that waits now would get the lock in a moment, unless it passes to a slow one. */
  boolean isMoving() {
    return lock.hasRoomAfter(0) && (lock.isFree() || grantee != null || batch != null);
  }

  /**
   * If {@code task} passes the lock on, the next writer does not wait behind the loop's other
   * tasks.
   */
  void runThenGrant(Runnable task) {
    boolean wereDue = grantsDue;
    grantsDue = true;
    task.run();
    if (!wereDue) {
      runGrantees();
    }
  }

  /** For any thread. */
  int size() {
    return parked.size();
  }

  /** The requests that wait for the lock. */
  Iterable<Request> waiting() {
    return parked.all();
  }

  void park(Request request) {
    unlock(request.connection);
    Failure refusal = refusalToPark(request);
    if (refusal != null) {
      turns.drop(request, refusal);
      return;
    }
    if (request.connection.heldVersion() < pages.head().number) {
      // The head moved during its turn.
      turns.runOnWorker(request);
      return;
    }
    request.moveTo(new Parked(node.loop.nanoTime()));
    parked.add(request, /* first= */ request.granted);
    request.granted = false;
    if (batch != null) {
      askForGrants();
    }
    grantIfFree();
  }

  /** Call it when the log's backlog may have shrunk. */
  void grantIfFree() {
    if (parked.size() > 0 && lock.isFree() && lock.tryTake(this, pages.head())) {
      unlock(this);
    }
  }

  /** The staged commits have been published or thrown away, so the next writer may go on. */
  void onStagingEnded() {
    lock.setStaging(false);
    failStaleWriters();
    grantIfFree();
  }

  /** A write from a snapshot that is no longer the head can only fail, so it does so now. */
  void failStaleWriters() {
    parked.removeStale(pages.head().number).forEach(turns::runOnWorker);
  }

  /** If {@code holder} has the lock, passes it to the request that is next, or to nobody. */
  void unlock(Object holder) {
    if (!lock.isHeldBy(holder)) {
      return;
    }
    if (stopped || parked.size() == 0 || !lock.hasRoomAfter(0)) {
      lock.passTo(null);
      return;
    }
    Request next = parked.removeNext();
    lock.passTo(next.connection);
    next.onUnparked(node.loop.nanoTime());
    next.granted = true;
    next.moveTo(new Ready());
    grantee = next;
    askForGrants();
  }

  /** From now on the lock is given to nobody. */
  void stop() {
    stopped = true;
  }

  /**
   * The requests that may keep the lock are refused first, and then those that pass them, while
   * readers still have room. One that is half done is never refused.
   */
  private @Nullable Failure refusalToPark(Request request) {
    if (parked.size() < ASSURED_PARKED || request.hasWritten()) {
      return null;
    }
    FairShare share = request.closesStream() ? FairShare.TWO_FIFTHS : FairShare.THIRD;
    return shares.hasRoom(database.tenant, share)
        ? null
        : Code.OVERLOADED.because("the database has " + parked.size() + " writes waiting");
  }

  private void askForGrants() {
    if (!grantsDue) {
      grantsDue = true;
      node.loop.execute(this::runGrantees);
    }
  }

  /**
   * Brief writers pass the lock on within one task, and so share a round of the log. With a task
   * each, the lock would lie unused between them for as long as a busy loop's other work takes.
   */
  private void runGrantees() {
    if (batch != null) {
      feed(batch);
    }
    for (int granted = 0; grantee != null && granted < MAX_GRANTS_IN_A_ROW; granted++) {
      Request next = grantee;
      grantee = null;
      if (next.dropped != null) {
        continue;
      }
      if (next.isContended
          && fitsBatch(next)
          && parked.startsWith(WriteBatch.MIN_WRITERS - 1, this::fitsBatch)
          && node.workers.isFreeFor(database.tenant)) {
        WriteBatch begun = new WriteBatch(node, database, this::onPartDone);
        batch = begun;
        lock.passTo(begun);
        next.granted = false;
        begun.add(List.of(next));
        feed(begun);
      } else {
        turns.serve(next, () -> turns.run(next));
      }
    }
    grantsDue = grantee != null;
    if (grantsDue) {
      // Unlike a task, a timer waits until the sockets have been read.
      node.loop.schedule(Duration.ZERO, this::runGrantees);
    }
  }

  private boolean fitsBatch(Request request) {
    return (request.isContended || request.closesStream())
        && request.refusalOfWrites == null
        && turns.mayBeBrief(request);
  }

  /** Gives the batch the writers that are next, and ends it if it has none. */
  private void feed(WriteBatch fed) {
    while (!stopped && fed.hasRoom() && parked.startsWith(WriteBatch.MIN_PART, this::fitsBatch)) {
      List<Request> part = parked.removeFirst(WriteBatch.MAX_PART, this::fitsBatch);
      part.forEach(it -> it.onUnparked(node.loop.nanoTime()));
      fed.add(part);
    }
    if (fed.isIdle()) {
      batch = null;
      unlock(fed);
    }
  }

  private void onPartDone(List<Request> part, List<Draft> drafts) {
    WriteBatch fed = requireNonNull(batch);
    for (int i = 0; i < part.size(); i++) {
      Request request = part.get(i);
      Draft draft = drafts.get(i);
      Version result = draft.result();
      if (!request.hasEnded()) {
        request.moveTo(new Ready());
      }
      turns.serve(request, () -> endDraft(request, draft, /* follows= */ !fed.isBroken));
      fed.isBroken |= pages.head() != result;
    }
    feed(fed);
  }

  private void endDraft(Request request, Draft draft, boolean follows) {
    if (!turns.endDraft(request, draft, follows)) {
      request.granted = true;
      park(request);
    }
  }
}
