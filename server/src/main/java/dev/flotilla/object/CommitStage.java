package dev.flotilla.object;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.object.port.ShardPort.LargeCommit;
import dev.flotilla.object.session.OpenDatabase;
import dev.flotilla.object.version.Commit;
import dev.flotilla.object.version.Spill;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes the commits of a turn to the log. It belongs to the loop.
 *
 * <p>Nearly all go at once. One that is large, finds no room or turn in the log, has a provisional
 * time or may have lost its client is <em>staged</em>: it waits here, while nobody else sees it or
 * gets the write lock. The rules can change meanwhile, so it may still be refused, and that
 * concerns only its own request.
 */
final class CommitStage {
  /** A listener is told of no outcome from within {@link #submit}. */
  interface Listener {
    /** See {@link ClientWatch#hold}. */
    @Nullable CompletableFuture<?> holdForEdge(Request request);

    /** The last of the request's staged commits has been published. */
    void onPublished(Request request);

    /** The request's staged commits have been thrown away. The log has settled all others. */
    void onRefused(Request request, Failure cause);
  }

  /** Smaller entries go ahead of those that wait for a turn. */
  private static final int LARGE_ENTRY_BYTES = 8 << 10;

  private final NodeContext context;
  private final OpenDatabase database;
  private final CommitLog log;
  private final WritePace pace;
  private final Listener listener;

  /** The staged commits, in order. */
  private final List<Commit> commits = new ArrayList<>(1);

  /** The last entry of each, with its receipt. */
  private final Deque<ByteString> lastEntries = new ArrayDeque<>(1);

  /** The request that made them. */
  private @Nullable Request owner;

  /** How many entries of the first commit the log has. */
  private int sentParts;

  /** The bytes of those that were large. */
  private long largeBytes;

  /** The next entry is being read from its file, or dated, or its edge is being asked. */
  private boolean paused;

  /** Set for the one task in which a commit goes on after that edge's word. */
  private boolean isVouchedFor;

  /** The next entry's, if it is large. */
  private @Nullable CompletableFuture<Void> turn;

  /** The refusal is reported once the log is empty, so that no entry outlasts its request. */
  private @Nullable Failure refusal;

  CommitStage(
      NodeContext context,
      OpenDatabase database,
      CommitLog log,
      WritePace pace,
      Listener listener) {
    this.context = context;
    this.database = database;
    this.log = log;
    this.pace = pace;
    this.listener = listener;
  }

  boolean isEmpty() {
    return commits.isEmpty();
  }

  /**
   * Takes commits that have just been judged, while the write lock is still held for them. Each has
   * a receipt, so that the shard can tell from its log alone whether the request wrote.
   */
  void submit(Request request, List<Commit> made) {
    checkState(isEmpty(), "a commit was made while another was staged");
    for (int i = 0; i < made.size(); i++) {
      Commit commit = made.get(i);
      database.lock.onSubmitted(commit);
      request.onCommitted(commit);
      CommitEntry last = commit.parts().getLast();
      boolean hasAnswer = request.isHeld() && i == made.size() - 1;
      commits.add(commit);
      lastEntries.add(
          request.hasWritten()
              ? ReceiptWriter.attach(last, request, commit.keys(), hasAnswer)
              : last.command());
    }
    send(request);
    if (!isEmpty()) {
      owner = request;
      request.staged = commits.getLast().version();
      database.lock.setStaging(true);
    }
  }

  /** Judges the staged commits again, and sends as much of them as the log has room for. */
  void resume() {
    Request request = owner;
    if (request == null || paused) {
      return;
    }
    if (refusal == null) {
      refusal = request.refusalOf(commits);
    }
    Failure cause = refusal;
    if (cause == null) {
      send(request);
      if (isEmpty() && database.stopped == null) {
        clear();
        listener.onPublished(request);
      }
    } else if (log.isEmpty()) {
      clear();
      listener.onRefused(request, cause);
    }
  }

  /** Throws away what is staged. */
  void clear() {
    commits.forEach(log::release);
    commits.clear();
    lastEntries.clear();
    sentParts = 0;
    largeBytes = 0;
    refusal = null;
    if (turn != null) {
      turn.cancel(/* mayInterruptIfRunning= */ false);
      turn = null;
    }
    if (owner != null) {
      owner.staged = null;
      owner = null;
      database.shard.releaseDisk(this);
    }
  }

  private void send(Request request) {
    while (!paused && !isEmpty() && log.hasRoom()) {
      Commit commit = commits.getFirst();
      Spill spill = commit.version().spill;
      int inMemory = sentParts - (spill == null ? 0 : spill.parts.size());
      int bytes =
          spill != null && inMemory < 0
              ? spill.parts.get(sentParts).length()
              : commit.parts().get(inMemory).command().size();
      if (bytes >= LARGE_ENTRY_BYTES && !hasTurn(request, bytes)) {
        return;
      }
      if (spill != null && inMemory < 0) {
        fetch(commit, spill, spill.parts.get(sentParts));
      } else if (inMemory < commit.parts().size() - 1) {
        sendPart(commit.parts().get(inMemory).command());
      } else if (commit.time().isProvisional()) {
        // Rounded up, as by OpenDatabase.nextTime.
        pauseFor(
            database.shard.settled(commit.time()),
            time -> commits.set(0, commit.at(time.plusMillis(1))));
      } else if (!commit.isTenants() || isWanted(request)) {
        if (spill != null) {
          database.shard.releaseDisk(this);
        }
        if (largeBytes > 0) {
          pace.onCommitted(largeBytes);
        }
        largeBytes = 0;
        sentParts = 0;
        turn = null;
        log.publish(commits.removeFirst(), commit.date(lastEntries.removeFirst()));
      }
    }
  }

  /** Asked just before a commit is published, so that it covers every wait. */
  private boolean isWanted(Request request) {
    CompletableFuture<?> hold = isVouchedFor ? null : listener.holdForEdge(request);
    if (hold != null) {
      pauseFor(hold, _ -> isVouchedFor = true);
    }
    return hold == null;
  }

  private boolean hasTurn(Request request, int bytes) {
    if (turn == null) {
      largeBytes += bytes;
      turn = database.shard.turnForLarge(bytes, () -> pace.canWait(request));
      if (!turn.isDone()) {
        turn.thenRun(() -> context.loop().execute(this::resume));
      }
    }
    return turn.isDone();
  }

  private void sendPart(ByteString entry) {
    turn = null;
    sentParts++;
    log.addPart(entry);
  }

  private void fetch(Commit commit, Spill spill, Spill.Extent part) {
    pauseFor(
        context.offload(() -> spill.readPart(part)),
        entry -> {
          LargeCommit large = new LargeCommit(spill.entryBytes(), part.offset(), commit.grows());
          if (database.shard.claimDisk(this, large)) {
            sendPart(requireNonNull(entry));
          } else {
            refusal =
                Code.UNAVAILABLE.because(
                    "a disk that holds the database is nearly full, so a large commit was dropped");
          }
        });
  }

  private <T> void pauseFor(CompletableFuture<T> step, Consumer<T> onResult) {
    paused = true;
    Futures.on(
        context.loop(),
        step,
        result -> {
          paused = false;
          if (!isEmpty()) {
            onResult.accept(result);
            resume();
            isVouchedFor = false;
          }
        },
        failure -> {
          paused = false;
          refusal = failure;
          resume();
        });
  }
}
