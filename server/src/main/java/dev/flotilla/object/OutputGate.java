package dev.flotilla.object;

import dev.flotilla.object.session.OpenDatabase;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Holds each of an object's replies until all that it could have seen is on a majority's disks. It
 * belongs to the loop.
 */
final class OutputGate {
  private final OpenDatabase database;
  private final Replies replies;
  private final Deque<Request> held = new ArrayDeque<>(1);

  OutputGate(OpenDatabase database, Replies replies) {
    this.database = database;
    this.replies = replies;
  }

  /** Releases a request once the version that it awaits is stored. */
  void hold(Request request) {
    if (mayLeave(request)) {
      replies.onReleased(request);
    } else {
      held.addLast(request);
    }
  }

  /** Call it when a commit has been stored. */
  void releaseDue() {
    while (!held.isEmpty() && mayLeave(held.getFirst())) {
      replies.onReleased(held.removeFirst());
    }
  }

  /** Forgets the requests that it holds. */
  void close() {
    held.clear();
  }

  private boolean mayLeave(Request request) {
    return request.awaitedVersion <= database.pages.stored().number;
  }
}
