package dev.flotilla.object;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.CommitTime;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.shard.WriteKey;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

    /**
     * A commit cannot be sent whole, so neither it nor a later one will ever be applied. The log
     * has settled all earlier ones, and gets nothing more until {@link #resume}.
     */
    void onUnsendable(Request request, Version version, Failure cause);

    /** The same, for a commit that has lost its permit. */
    void onRefused(Request request, Version version, Failure cause);

    /** The gate has been closed, and the log has settled all that it was given. */
    void onDrained();
  }

  /**
   * What one object may have in the log, so that a large commit takes turns with its neighbours'.
   */
  private static final int WINDOW_BYTES = 2 << 20;

  /** A disk's reserve has room for this much of one commit, but may have none for the rest. */
  private static final long UNCHECKED_BYTES = 16 << 20;

  private sealed interface Unsent {
    Request request();

    Commit commit();
  }

  private record Part(Request request, Commit commit, ByteString command, boolean isLast)
      implements Unsent {}

  private record OnDisk(Request request, Commit commit, Spill spill, Spill.Extent extent)
      implements Unsent {}

  private final NodeContext context;
  private final OpenDatabase database;
  private final Listener listener;
  private final Deque<Unsent> unsent = new ArrayDeque<>(1);
  private final Deque<Request> held = new ArrayDeque<>(1);
  private final Set<String> unstoredKeys = new HashSet<>(0);

  private long bytesInLog;
  private long lastSentVersion;

  /** The first unsent part is being fetched, dated or refused. */
  private boolean paused;

  private boolean closed;

  OutputGate(NodeContext context, OpenDatabase database, Listener listener) {
    this.context = context;
    this.database = database;
    this.listener = listener;
  }

  /**
   * Publishes the commits of a request's turn. Each has a receipt, so that the shard can tell from
   * its log alone whether the request wrote.
   */
  void submit(Request request, List<Commit> commits) {
    for (int i = 0; i < commits.size(); i++) {
      Commit commit = commits.get(i);
      Version version = commit.version();
      request.permit.unsentCommits++;
      database.pages.publish(version);
      commit.keys().forEach(it -> unstoredKeys.add(it.getKey()));
      database.lock.addBacklog(version.weightBytes);
      // Upkeep ahead of the request's first write must not say that the request has written.
      boolean hasReceipt = commit.isTenants() || request.firstCommit != Request.NO_COMMIT;
      if (hasReceipt) {
        request.firstCommit = Math.min(request.firstCommit, version.number);
      }
      request.lastCommit = version.number;
      boolean hasAnswer = request.isHeld() && i == commits.size() - 1;
      Spill spill = version.spill;
      if (spill != null) {
        spill.parts.forEach(extent -> unsent.addLast(new OnDisk(request, commit, spill, extent)));
      }
      for (CommitEntry part : commit.parts()) {
        ByteString command =
            part.hasMore() || !hasReceipt
                ? part.command()
                : ReceiptWriter.attach(part, request, commit.keys(), hasAnswer);
        unsent.addLast(new Part(request, commit, command, !part.hasMore()));
      }
    }
    send();
  }

  /** Whether an earlier commit, stored or on its way, has one of this one's idempotency keys. */
  boolean repeatsKey(Commit commit) {
    long sequence = database.record.getRoute().getSequence();
    for (WriteKey key : commit.keys()) {
      if (unstoredKeys.contains(key.getKey())
          || database.shard.hasReceipt(sequence, key.getKey())) {
        return true;
      }
    }
    return false;
  }

  /** Releases a request once the version that it awaits is stored. */
  void hold(Request request) {
    if (mayLeave(request)) {
      listener.onReleased(request);
    } else {
      held.addLast(request);
    }
  }

  /** The last commit that the log has been given whole, which nothing can call back. */
  long lastSentVersion() {
    return lastSentVersion;
  }

  /** Whether the log has stored or lost all commits up to one that it has been given. */
  boolean hasSettled(long version) {
    return bytesInLog == 0 || version <= database.pages.stored().number;
  }

  /** Drops what is held or unsent. */
  void close() {
    closed = true;
    held.clear();
    dropUnsent();
    if (bytesInLog == 0) {
      listener.onDrained();
    }
  }

  /**
   * Drops what is unsent, and the requests that await it. Others may have been held behind those.
   */
  void dropUnsent() {
    held.removeIf(request -> !mayLeave(request));
    for (Unsent each : unsent) {
      if (each instanceof Part part) {
        leaveBacklog(part);
      }
    }
    unsent.clear();
    database.shard.releaseDisk(this);
  }

  /**
   * Call it after {@link #dropUnsent}, once those that rested on the dropped commits have ended.
   */
  void releaseRest() {
    held.removeIf(request -> request.hasEnded());
    releaseDue();
  }

  private void releaseDue() {
    while (!held.isEmpty() && mayLeave(held.getFirst())) {
      listener.onReleased(held.removeFirst());
    }
  }

  /** Goes on after a commit has been dropped. */
  void resume() {
    paused = false;
    send();
  }

  /** Whether a commit is published that may yet be dropped. */
  boolean hasUnsent() {
    return !unsent.isEmpty();
  }

  private boolean mayLeave(Request request) {
    return request.awaitedVersion <= database.pages.stored().number;
  }

  private void send() {
    while (!paused && !unsent.isEmpty() && bytesInLog < WINDOW_BYTES) {
      Unsent first = unsent.getFirst();
      Failure refusal = first.request().permit.refusal(first.commit());
      if (refusal != null) {
        dropOnceDrained(
            () -> listener.onRefused(first.request(), first.commit().version(), refusal));
        return;
      }
      if (!(first instanceof Part part)) {
        fetch((OnDisk) first);
        return;
      }
      if (part.isLast && part.commit.time().isProvisional()) {
        settleTime(part);
        return;
      }
      unsent.removeFirst();
      ByteString command = part.isLast ? dated(part) : part.command;
      if (part.isLast) {
        part.request.permit.unsentCommits--;
        lastSentVersion = part.commit.version().number;
        if (part.commit.version().spill != null) {
          database.shard.releaseDisk(this);
        }
      }
      bytesInLog += part.command().size();
      database.shard.replicate(command).whenComplete((_, lost) -> onSettled(part, lost == null));
    }
  }

  /** Waits for a time that the first unsent commit can be logged with, and goes on. */
  private void settleTime(Part part) {
    paused = true;
    Futures.on(
        context.loop(),
        database.shard.settled(part.commit.time()),
        time -> {
          if (!closed) {
            // Rounded up, as by OpenDatabase.nextTime.
            Commit commit = part.commit.at(time.plusMillis(1));
            unsent.removeFirst();
            unsent.addFirst(new Part(part.request, commit, part.command, /* isLast= */ true));
            resume();
          }
        });
  }

  /** A commit is put later if its time, or an earlier commit's, was settled after it was made. */
  private static ByteString dated(Part last) {
    Version version = last.commit.version();
    CommitTime time = last.commit.time();
    Version previous = requireNonNull(version.changes).previous();
    long millis = Math.max(time.latestMillis(), previous.revision.getTimeMillis());
    if (millis <= version.revision.getTimeMillis()) {
      return last.command;
    }
    version.revision = version.revision.toBuilder().setTimeMillis(millis).build();
    return new CommitEntry(last.command).commandAt(millis, time.earliestMillis());
  }

  /** The listener drops requests, so it is not called from within a turn's end. */
  private void dropOnceDrained(Runnable report) {
    if (bytesInLog == 0) {
      paused = true;
      context.loop().execute(report);
    }
  }

  /** Brings the first unsent part into memory, and goes on. */
  private void fetch(OnDisk part) {
    paused = true;
    context
        .offload(() -> part.spill.readPart(part.extent))
        .whenCompleteAsync((command, thrown) -> onFetched(part, command, thrown), context.loop());
  }

  private void onFetched(OnDisk part, @Nullable ByteString command, @Nullable Throwable thrown) {
    paused = false;
    if (closed) {
      return;
    }
    if (command == null) {
      giveUp(part, Failure.of(requireNonNull(thrown)));
    } else if (!claimRoomFor(part)) {
      giveUp(
          part,
          Code.UNAVAILABLE.because(
              "a disk that holds the database is nearly full, so a large commit was dropped"));
    } else {
      unsent.removeFirst();
      unsent.addFirst(new Part(part.request, part.commit, command, /* isLast= */ false));
      send();
    }
  }

  /**
   * Commits that are no growth, such as deletes, may together take as much as they will leave free.
   */
  private boolean claimRoomFor(OnDisk part) {
    long bytes = part.spill.parts.getLast().offset() + part.spill.parts.getLast().length();
    long unsentBytes = bytes - part.extent.offset();
    ShardPort.DiskClaim claim = database.shard.claimDisk(this, bytes + unsentBytes);
    if (!database.shard.isOutOfDisk()) {
      return true;
    }
    return part.extent.offset() <= UNCHECKED_BYTES
        ? claim.isAlone() || claim.isCovered()
        : claim.isCovered() && !part.commit.grows();
  }

  private void giveUp(OnDisk part, Failure cause) {
    database.shard.releaseDisk(this);
    dropOnceDrained(() -> listener.onUnsendable(part.request, part.commit.version(), cause));
  }

  /**
   * A commit that is lost needs nothing here: the shard has been deposed, and stops its objects.
   */
  private void onSettled(Part part, boolean stored) {
    bytesInLog -= part.command().size();
    if (stored && !closed && part.isLast) {
      database.pages.markStored(part.commit.version());
    }
    leaveBacklog(part);
    if (closed) {
      if (bytesInLog == 0) {
        listener.onDrained();
      }
    } else if (stored) {
      if (part.isLast) {
        listener.onStored();
      }
      releaseDue();
      send();
    }
  }

  private void leaveBacklog(Part part) {
    if (part.isLast) {
      Version version = part.commit.version();
      database.lock.addBacklog(-version.weightBytes);
      part.commit.keys().forEach(it -> unstoredKeys.remove(it.getKey()));
      if (version.spill != null) {
        context.background().execute(version.spill::close);
      }
    }
  }
}
