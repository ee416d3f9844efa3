package dev.flotilla.object;

import com.google.protobuf.ByteString;
import dev.flotilla.pages.CommitEntry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Feeds an object's commits to the log, and holds each reply until all that it could have seen is
 * on a majority's disks. It belongs to the loop.
 */
final class OutputGate {
  interface Listener {
    void onReleased(Request request);

    /** A commit has been stored, so the backlog is shorter. */
    void onStored();

    /** The gate has been closed, and the log has settled all that it was given. */
    void onDrained();
  }

  /**
   * What one object may have in the log, so that a large commit takes turns with its neighbours'.
   */
  private static final int WINDOW_BYTES = 2 << 20;

  /** {@code completes} is set for the last part of a commit. */
  private record Part(ByteString command, @Nullable Version completes) {}

  private final OpenDatabase database;
  private final Listener listener;
  private final Deque<Part> unsent = new ArrayDeque<>(1);
  private final Deque<Request> held = new ArrayDeque<>(1);

  private long bytesInLog;
  private boolean closed;

  OutputGate(OpenDatabase database, Listener listener) {
    this.database = database;
    this.listener = listener;
  }

  /**
   * Publishes the commits of a request's turn. Each has a receipt, so that the shard can tell from
   * its log alone whether the request wrote.
   */
  void submit(Request request) {
    List<Commit> commits = request.connection.commits;
    for (int i = 0; i < commits.size(); i++) {
      Version version = commits.get(i).version();
      database.pages.publish(version);
      database.lock.addBacklog(version.weightBytes());
      request.firstCommit = Math.min(request.firstCommit, version.number);
      boolean hasAnswer = request.state == Request.State.HELD && i == commits.size() - 1;
      for (CommitEntry part : commits.get(i).parts()) {
        unsent.addLast(
            part.hasMore()
                ? new Part(part.command(), null)
                : new Part(ReceiptWriter.attach(part, request, hasAnswer), version));
      }
    }
    send();
  }

  /** Releases a request once the version that it awaits is stored. */
  void hold(Request request) {
    if (mayLeave(request)) {
      listener.onReleased(request);
    } else {
      held.addLast(request);
    }
  }

  /** Drops what is held or unsent. */
  void close() {
    closed = true;
    held.clear();
    unsent.forEach(this::leaveBacklog);
    unsent.clear();
    if (bytesInLog == 0) {
      listener.onDrained();
    }
  }

  private boolean mayLeave(Request request) {
    return request.awaitedVersion <= database.pages.stored().number;
  }

  private void send() {
    while (!unsent.isEmpty() && bytesInLog < WINDOW_BYTES) {
      Part part = unsent.removeFirst();
      bytesInLog += part.command().size();
      database
          .shard
          .replicate(part.command())
          .whenComplete((_, lost) -> onSettled(part, lost == null));
    }
  }

  /**
   * A commit that is lost needs nothing here: the shard has been deposed, and stops its objects.
   */
  private void onSettled(Part part, boolean stored) {
    bytesInLog -= part.command().size();
    leaveBacklog(part);
    if (closed) {
      if (bytesInLog == 0) {
        listener.onDrained();
      }
    } else if (stored) {
      if (part.completes() != null) {
        database.pages.markStored(part.completes());
        listener.onStored();
      }
      while (!held.isEmpty() && mayLeave(held.getFirst())) {
        listener.onReleased(held.removeFirst());
      }
      send();
    }
  }

  private void leaveBacklog(Part part) {
    if (part.completes() != null) {
      database.lock.addBacklog(-part.completes().weightBytes());
    }
  }
}
