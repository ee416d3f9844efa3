package dev.flotilla.object.version;

import dev.flotilla.limits.Charge;
import dev.flotilla.limits.FairPool;
import dev.flotilla.limits.FairShare;
import dev.flotilla.limits.HeapPool;
import dev.flotilla.limits.Tenant;
import org.jspecify.annotations.Nullable;

/**
 * A database's one writer. Any thread may take it. It is held until the loop has published or
 * staged the holder's commits.
 *
 * <p>It is also the brake on writers: nobody gets it while a commit is staged, or the log is far
 * behind, or its tenant has its share of the heap for commits that are not stored yet.
 */
@SuppressWarnings("ReferenceEquality") // A writer is its identity.
public final class WriteLock {

  private static final long NODE_BACKLOG_BYTES = 256L << 20;

  /** A backlog of less than this is part of what its request costs. */
  private static final int BLOCK_BYTES = 32 << 10;

  /** A commit's size is not known as its transaction begins, so it asks for this much room. */
  private static final long EXPECTED_BYTES = 2 << 20;

  private final WorkingCopy pages;
  private final FairPool nodeBacklog;
  private final Tenant tenant;
  private final Charge charge;

  private volatile @Nullable Object holder;

  /** See {@link dev.flotilla.object.CommitStage}. */
  private volatile boolean isStaging;

  /** The size of the commits that are staged or published, and not stored. The loop writes it. */
  private volatile long backlogBytes;

  public WriteLock(WorkingCopy pages, Tenant tenant, FairPool nodeBacklog) {
    this.pages = pages;
    this.tenant = tenant;
    this.nodeBacklog = nodeBacklog;
    this.charge = new Charge(tenant, BLOCK_BYTES, nodeBacklog::overdraw);
  }

  /** For the heap of all of a node's commits that are not stored yet. */
  public static FairPool newNodeBacklog(HeapPool heap) {
    return heap.newChild(NODE_BACKLOG_BYTES, FairShare.HALF);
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
    return hasOwnRoom(unpublishedBytes)
        && (nodeBacklog.totalDrawn() <= HeapPool.MODEST_BYTES
            || nodeBacklog.hasRoomFor(tenant, EXPECTED_BYTES)
            || nodeBacklog.hasReserveFor(tenant));
  }

  /** A brief turn's commit is small, so it need not wait behind its account's large ones. */
  public boolean hasRoomForBrief(long unpublishedBytes) {
    return hasOwnRoom(unpublishedBytes)
        && (nodeBacklog.hasRoomFor(tenant, FairShare.SEVEN_EIGHTHS)
            || nodeBacklog.hasReserveFor(tenant));
  }

  /** Whether a writer that still waits can only be waiting for other databases' commits. */
  public boolean awaitsOthers() {
    return isFree() && !isStaging && backlogBytes == 0 && !hasRoomAfter(0);
  }

  private boolean hasOwnRoom(long unpublishedBytes) {
    return !isStaging && backlogBytes + unpublishedBytes < Version.DATABASE_BACKLOG_BYTES;
  }

  /** For commits that the loop has not heard of yet, and negative once it has. For any thread. */
  public void chargeUnpublished(long heapBytes) {
    nodeBacklog.overdraw(tenant, heapBytes);
  }

  /** The commit is staged or published. */
  public void onSubmitted(Commit commit) {
    addBacklog(commit, 1);
  }

  /** It has been stored, or never will be. */
  public void onSettled(Commit commit) {
    addBacklog(commit, -1);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // It has one writer.
  private void addBacklog(Commit commit, int sign) {
    backlogBytes += sign * commit.version().weightBytes;
    charge.add(sign * commit.heapBytes());
  }
}
