package dev.flotilla.object;

import static com.google.common.util.concurrent.MoreExecutors.newSequentialExecutor;

import dev.flotilla.object.port.BriefPace;
import dev.flotilla.object.session.Draft;
import dev.flotilla.object.session.OpenDatabase;
import dev.flotilla.object.version.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/**
 * Has one worker run a database's waiting writers back to back, under one hold of the write lock.
 * Each is a {@link Draft} on the last one's commit, and keeps its own commit, answer and receipt.
 *
 * <p>The loop adds writers in parts, and publishes one part while the worker runs the next. If a
 * draft does not stand, those behind it have read what will never be. So the batch is then broken,
 * and they all run again. It belongs to the loop.
 */
final class WriteBatch {
  /** Fewer writers are left to the loop, since a worker may have to wait for a core. */
  static final int MIN_WRITERS = 8;

  static final int MIN_PART = 4;

  static final int MAX_PART = 16;

  /** The worker must not run dry while the loop is in a long turn. */
  private static final int MAX_UNDER_WAY = 128;

  private final Resources node;
  private final OpenDatabase database;
  private final BiConsumer<List<Request>, List<Draft>> onPartDone;
  private final Executor worker;
  private int underWay;

  /** Whether a draft that had committed has failed to stand. */
  boolean isBroken;

  // The worker's.
  private final BriefPace pace;
  private Version last;

  /** {@code onPartDone} gets each part's requests and their drafts, in order and on the loop. */
  WriteBatch(
      Resources node, OpenDatabase database, BiConsumer<List<Request>, List<Draft>> onPartDone) {
    this.node = node;
    this.database = database;
    this.onPartDone = onPartDone;
    this.worker = newSequentialExecutor(node.workers.of(database.tenant));
    this.pace = new BriefPace(node.loop, node.workers);
    this.last = database.pages.head();
  }

  /** A writer that found the log full would run in vain, so those under way count as the last. */
  boolean hasRoom() {
    return !isBroken
        && underWay < MAX_UNDER_WAY
        && database.lock.hasRoomAfter(underWay * database.pages.head().weightBytes);
  }

  boolean isIdle() {
    return underWay == 0;
  }

  void add(List<Request> part) {
    underWay += part.size();
    part.forEach(request -> request.moveToWorker(database.pages.stored().number));
    worker.execute(() -> work(part));
  }

  private void work(List<Request> part) {
    List<Draft> drafts = new ArrayList<>(part.size());
    for (Request request : part) {
      Draft draft = new Draft(database, request.connection, last, request.carried);
      request.connection.setQueueing(
          /* isAwaited= */ true, request.wasKeptWaiting, request.transactionsAhead);
      request.start();
      draft.run(pace.start(/* isAwaited= */ true));
      last = draft.result();
      drafts.add(draft);
    }
    node.loop.execute(() -> {
      underWay -= part.size();
      onPartDone.accept(part, drafts);
    });
  }
}
