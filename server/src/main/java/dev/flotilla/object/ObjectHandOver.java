package dev.flotilla.object;

import dev.flotilla.object.port.PipelinePeek;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.move.IdleStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * What a change of leader, or a move, needs of an object: which of its requests are in the way, the
 * means to end those, and its idle streams. Use it on the loop.
 */
public final class ObjectHandOver {
  private static final long LONG_NANOS = Duration.ofMillis(500).toNanos();

  private final Loop clock;
  private final Engine engine;
  private final ActiveRequests requests;
  private final IdleStreams streams;

  ObjectHandOver(Loop clock, Engine engine, ActiveRequests requests, IdleStreams streams) {
    this.clock = clock;
    this.engine = engine;
    this.requests = requests;
    this.streams = streams;
  }

  /** Whether it is a whole stream by itself, and looks as if it would commit once at most. */
  public static boolean isSimple(QueryCall call) {
    return call.baton.isEmpty() && new PipelinePeek().isSimple(call.requests);
  }

  /** Whether a transaction is open, or a request is under way that cannot simply be resent. */
  public boolean hasBusyStream() {
    return streams.hasTransaction() || requests.anyMatch(it -> !isSimple(it.call));
  }

  public boolean isInTransaction(String baton) {
    return streams.isInTransaction(baton);
  }

  /** Whether a change of leader could leave a request with only some of its commits. */
  public boolean hasHalfDoneRequest() {
    return requests.anyMatch(ObjectHandOver::isHalfDone);
  }

  /** Like {@link #hasHalfDoneRequest}, of a request that will not be over in a moment. */
  public boolean hasLongHalfDoneRequest() {
    long nowNanos = clock.nanoTime();
    return requests.anyMatch(it -> nowNanos - it.admittedNanos >= LONG_NANOS && isHalfDone(it));
  }

  /** Whether a simple request has run for so long that a second run could lack the time. */
  public boolean hasLongSimpleRequest() {
    return requests.anyMatch(it -> it.workedNanos >= 2 * LONG_NANOS && isSimple(it.call));
  }

  /**
   * Has their edges resend the requests that are not simple, have left no trace, and wait for the
   * lock or are running. Their streams are then idle again. False while one has yet to stop.
   */
  public boolean sendBack(boolean runningToo) {
    for (Request request : requests.list()) {
      boolean isDue =
          request.isWaitingForLock() || (runningToo && !request.isHeld() && !request.hasEnded());
      if (isDue && request.isRestartable() && !isSimple(request.call) && !isHalfDone(request)) {
        engine.drop(request, leaderChanges());
      }
    }
    return areStreamsBack();
  }

  /** The same, however long they have run, for a leader that is about to go in any case. */
  public boolean sendBackLongOnes() {
    for (Request request : requests.list()) {
      if ((request.isOnWorker() || request.isWaitingForLock())
          && request.isRestartable()
          && !isSimple(request.call)) {
        engine.drop(request, leaderChanges());
      }
    }
    return areStreamsBack();
  }

  /** Rolls back the idle transactions, for the sake of the requests that wait behind them. */
  public void endTransactions() {
    streams.endTransactions();
  }

  /** Has the requests that have committed answer now, or nobody could tell what they have done. */
  public void cutShortHalfDone() {
    for (Request request : requests.list()) {
      if (request.hasWritten() && (request.isWaitingForLock() || request.isOnWorker())) {
        engine.cutShort(request, "interrupted: the database's leader is being stopped");
      }
    }
  }

  /** What another shard's object needs for the idle streams. Empty if one cannot go on there. */
  public Optional<List<IdleStream>> packStreams() {
    return streams.pack();
  }

  /** The idle streams that can go on under another leader only if they are sent there. */
  public List<IdleStream> packPortableStreams() {
    return streams.packPortable();
  }

  /** Takes over the streams that another shard's object, or another leader's, packed. */
  public void adoptStreams(List<IdleStream> packed) {
    packed.forEach(streams::adopt);
  }

  /**
   * A request that has run for long may have published nothing, but would not have time to run
   * again.
   */
  private static boolean isHalfDone(Request request) {
    if (request.isHeld()) {
      // Only its last turn's last commit has its answer.
      return request.lastCommit > request.firstCommit
          || (request.hasWritten() && !request.committedInLastTurn());
    }
    return request.hasWritten() || (request.workedNanos >= LONG_NANOS && !isSimple(request.call));
  }

  /** Only an idle stream is sent on, and one whose request has its answer is about to be idle. */
  private boolean areStreamsBack() {
    return !requests.anyMatch(ObjectHandOver::hasStreamToReturn);
  }

  private static boolean hasStreamToReturn(Request request) {
    Stream left = request.stream();
    return (request.dropped != null && request.carried != null)
        || (left != null && left.needsSending());
  }

  private static Failure leaderChanges() {
    return Code.FENCED.because("the database's leader is about to change");
  }
}
