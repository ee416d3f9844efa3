package dev.flotilla.object.version;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A database's one writer. Any thread may take it. It is held until the loop has published or
 * staged the holder's commits.
 *
 * <p>It is also the brake on writers: nobody gets it while a commit is staged, or the log is far
 * behind.
 */
@SuppressWarnings("ReferenceEquality")
public // A writer is its identity.
final class WriteLock {

  /** Past this, a database has one commit in the log at a time. Those that have none go on. */
  private static final long NODE_BACKLOG_BYTES = 256L << 20;

  private final WorkingCopy pages;
  private final AtomicLong nodeBacklogBytes;

  private volatile @Nullable Object holder;

  /** See {@link dev.flotilla.object.CommitStage}. */
  private volatile boolean isStaging;

  /** The size of the commits that are staged or published, and not stored. The loop writes it. */
  private volatile long backlogBytes;

  public WriteLock(WorkingCopy pages, AtomicLong nodeBacklogBytes) {
    this.pages = pages;
    this.nodeBacklogBytes = nodeBacklogBytes;
  }

  /** Takes it, unless another has it or has committed since {@code seen}. */
  public synchronized boolean tryTake(Object writer, Version seen) {
    if (holder == null && !isStaging && pages.head() == seen) {
      holder = writer;
    }
    return holder == writer;
  }

  /** Staging begins while the lock is held, and ends after the head has moved. */
  public synchronized void setStaging(boolean now) {
    isStaging = now;
  }

  public boolean isHeldBy(Object writer) {
    return holder == writer;
  }

  public boolean isFree() {
    return holder == null;
  }

  /** The holder's to give, with no moment between in which a newcomer could take it. */
  public void passTo(@Nullable Object next) {
    holder = next;
  }

  /** Whether a transaction may start to write, after commits of this weight in its own turn. */
  public boolean hasRoomAfter(long unpublishedBytes) {
    if (isStaging) {
      return false;
    }
    long own = backlogBytes + unpublishedBytes;
    return own == 0
        || (own < Version.DATABASE_BACKLOG_BYTES && nodeBacklogBytes.get() < NODE_BACKLOG_BYTES);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate")
  public // It has one writer.
  void addBacklog(long bytes) {
    backlogBytes += bytes;
    nodeBacklogBytes.addAndGet(bytes);
  }
}
