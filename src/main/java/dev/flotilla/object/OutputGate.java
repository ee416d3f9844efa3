package dev.flotilla.object;

import dev.flotilla.pages.CommitEntry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Feeds an object's commits to the log, and holds each reply until all that it could have seen is
 * on a majority's disks. It belongs to the loop.
 */
final class OutputGate {
  /**
   * What one object may have in the log, so that a large commit takes turns with its neighbours'.
   */
  private static final int WINDOW_BYTES = 2 << 20;

  /** Past these, no transaction starts to write until the log has caught up. */
  private static final long OBJECT_BACKLOG_BYTES = 16L << 20;

  private static final long NODE_BACKLOG_BYTES = 256L << 20;

  /** How far replication has come. The engine reads it from the workers. */
  static final class Progress {
    private final AtomicLong backlog = new AtomicLong();
    private final AtomicLong nodeBacklog;

    private Progress(AtomicLong nodeBacklog) {
      this.nodeBacklog = nodeBacklog;
    }

    /** Whether to take another write. */
    boolean hasRoom() {
      return backlog.get() < OBJECT_BACKLOG_BYTES && nodeBacklog.get() < NODE_BACKLOG_BYTES;
    }

    /** The engine counts its own commits, as it may ask for room before the loop has seen them. */
    void expect(CommitEntry commit) {
      backlog.addAndGet(weight(commit));
    }

    private void remove(CommitEntry commit) {
      backlog.addAndGet(-weight(commit));
      nodeBacklog.addAndGet(-weight(commit));
    }
  }

  private record Held(long version, Runnable release) {}

  private final Home home;
  private final UnstoredPages unstored;
  private final Progress progress;
  private final Deque<Proposal> unsent = new ArrayDeque<>(1);
  private final Deque<Held> held = new ArrayDeque<>(1);
  private long bytesInLog;
  private boolean closed;
  private Runnable whenDrained = () -> {};

  OutputGate(Home home, UnstoredPages unstored, AtomicLong nodeBacklog) {
    this.home = home;
    this.unstored = unstored;
    this.progress = new Progress(nodeBacklog);
  }

  Progress progress() {
    return progress;
  }

  void submit(List<Proposal> proposals) {
    for (Proposal proposal : proposals) {
      progress.nodeBacklog.addAndGet(weight(proposal.commit()));
      unsent.addLast(proposal);
    }
    send();
  }

  /** Runs {@code release} once {@code version} is stored. Versions must come in rising order. */
  void hold(long version, Runnable release) {
    if (version <= unstored.storedVersion()) {
      release.run();
    } else {
      held.addLast(new Held(version, release));
    }
  }

  /** Drops what is held or unsent, and says when the log has settled the rest. */
  void close(Runnable whenDrained) {
    closed = true;
    held.clear();
    unsent.forEach(proposal -> progress.remove(proposal.commit()));
    unsent.clear();
    if (bytesInLog == 0) {
      whenDrained.run();
    } else {
      this.whenDrained = whenDrained;
    }
  }

  private void send() {
    while (!unsent.isEmpty() && bytesInLog < WINDOW_BYTES) {
      Proposal proposal = unsent.removeFirst();
      CommitEntry commit = proposal.commit();
      bytesInLog += commit.size();
      home.replicate(proposal).whenComplete((_, lost) -> onSettled(commit, lost == null));
    }
  }

  /**
   * A commit that is lost needs nothing here: the shard has been deposed, and stops its objects.
   */
  private void onSettled(CommitEntry commit, boolean stored) {
    bytesInLog -= commit.size();
    progress.remove(commit);
    if (closed) {
      if (bytesInLog == 0) {
        whenDrained.run();
      }
    } else if (stored) {
      if (!commit.hasMore()) {
        unstored.markStored(commit.version());
      }
      while (!held.isEmpty() && held.getFirst().version() <= unstored.storedVersion()) {
        held.removeFirst().release().run();
      }
      send();
    }
  }

  /**
   * The working copy holds whole pages until their commit is stored, however small the deltas. A
   * commit that changes rows but no page still takes a log entry, so it weighs as one page.
   */
  private static long weight(CommitEntry commit) {
    return (long) Math.max(1, commit.pages()) * Connection.PAGE_BYTES;
  }
}
