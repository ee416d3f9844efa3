package dev.flotilla.object;

import com.google.protobuf.ByteString;
import dev.flotilla.object.session.OpenDatabase;
import dev.flotilla.object.version.Commit;
import dev.flotilla.object.version.Version;
import dev.flotilla.runtime.Loop.StateInDoubt;
import dev.flotilla.wire.shard.WriteKey;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * What an object has in its shard's log, and not yet in the store. It belongs to the loop.
 *
 * <p>Invariant: a commit becomes the head just as the log gets its last entry. So what other
 * requests have read is never taken back. It is stored, or the object ends with its leader.
 */
final class CommitLog {
  interface Listener {
    /** An entry has been stored, so there is more room, and perhaps a new stored version. */
    void onStored();

    /** This has been closed, and the shard's log has stored or lost all that it was given. */
    void onDrained();
  }

  /**
   * What one object may have in the log, so that a large commit takes turns with its neighbours'.
   */
  private static final int WINDOW_BYTES = 2 << 20;

  private final Executor background;
  private final OpenDatabase database;
  private final Listener listener;
  private final Set<String> unstoredKeys = new HashSet<>(0);

  private long bytesInLog;
  private boolean closed;

  CommitLog(Executor background, OpenDatabase database, Listener listener) {
    this.background = background;
    this.database = database;
    this.listener = listener;
  }

  boolean hasRoom() {
    return bytesInLog < WINDOW_BYTES;
  }

  boolean isEmpty() {
    return bytesInLog == 0;
  }

  /** Whether the log has stored or lost all commits up to a published one. */
  boolean hasSettled(long version) {
    return isEmpty() || version <= database.pages.stored().number;
  }

  /** Whether a published commit, stored or on its way, has one of this one's idempotency keys. */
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

  /** Logs an entry that changes nothing unless its commit's last entry follows. */
  void addPart(ByteString entry) {
    replicate(entry, null);
  }

  /** Logs a commit's last entry, and shows the commit to the other requests. */
  void publish(Commit commit, ByteString lastEntry) {
    database.pages.publish(commit.version());
    commit.keys().forEach(it -> unstoredKeys.add(it.getKey()));
    replicate(lastEntry, commit);
  }

  /** Frees what a commit holds, once it has been stored or never will be. */
  void release(Commit commit) {
    Version version = commit.version();
    database.lock.onSettled(commit);
    if (version.spill != null) {
      background.execute(version.spill::close);
    }
  }

  void close() {
    closed = true;
    if (isEmpty()) {
      listener.onDrained();
    }
  }

  private void replicate(ByteString entry, @Nullable Commit ended) {
    int bytes = entry.size();
    bytesInLog += bytes;
    try {
      database
          .shard
          .replicate(entry)
          .whenComplete((_, lost) -> onSettled(bytes, ended, lost == null));
    } catch (RuntimeException bug) {
      throw new StateInDoubt("an entry may be only partly in the log", bug);
    }
  }

  /**
   * An entry that is lost needs nothing here: the shard has been deposed, and stops its objects.
   */
  private void onSettled(int bytes, @Nullable Commit ended, boolean stored) {
    bytesInLog -= bytes;
    if (ended != null) {
      if (stored && !closed) {
        database.pages.markStored(ended.version());
      }
      ended.keys().forEach(it -> unstoredKeys.remove(it.getKey()));
      release(ended);
    }
    if (stored && !closed) {
      listener.onStored();
    } else if (closed && isEmpty()) {
      listener.onDrained();
    }
  }
}
