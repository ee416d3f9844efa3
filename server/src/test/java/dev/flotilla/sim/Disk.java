package dev.flotilla.sim;

import dev.flotilla.runtime.Loop;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.EntryLog.Tail;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.log.LogSizes;
import dev.flotilla.storage.log.LoggedStore;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A machine's disk, and its faults. Swap its contents only while the machine is down.
 *
 * <p>The real store runs on its {@link Platter}, with small sizes that differ from disk to disk.
 * The images are only for checkers: nothing is ever recovered from them.
 */
public final class Disk {
  /** All disks have the same format, so that any can take another's backup. */
  private static final int BLOCK_BYTES = 128;

  private static final int SEGMENT_BYTES = 4 << 10;

  public final MemoryShelf shelf = new MemoryShelf();

  private final RandomGenerator random;
  private final Platter platter;
  private final LogSizes sizes;
  private final Marks marks;
  private MemoryStore store;
  private Image visible = Image.EMPTY;
  private Image synced = Image.EMPTY;
  private Consumer<Batch> observer = _ -> {};

  /** See {@link Store#isCrowdedByCorruptCopy}. */
  public boolean isCrowdedByCorruptCopy;

  /** See {@link Store#hasLingeringRead}. */
  public boolean hasHungRead;

  /** The longest that a {@link Store#fetch} takes. With none, the store is not cold. */
  public Duration fetchTime = Duration.ZERO;

  private Store.Room room = new Store.Room(1L << 40, 1L << 40);
  private long syncNanos = 400_000;
  private long syncs;
  private boolean failing;
  private boolean swapped;
  private boolean isUnderLaterMark;

  /** Its tables may then have a key that the log has yet to put. */
  boolean wasTamperedWith;

  Disk(RandomGenerator random) {
    this.random = random;
    this.platter = new Platter(random);
    this.marks = new Marks(platter::step);
    int flushLogBytes = 1 << random.nextInt(13, 19);
    int flushRecordBytes = 1 << random.nextInt(13, 19);
    int checkpointBytes = 1 << random.nextInt(13, 20);
    this.sizes =
        new LogSizes(
            BLOCK_BYTES,
            SEGMENT_BYTES,
            flushLogBytes,
            flushRecordBytes,
            checkpointBytes,
            /* checkpointPeriod= */ Duration.ofMillis(random.nextInt(50, 2_000)),
            /* backlogBytes= */ 6L * checkpointBytes);
  }

  public Marks marks() {
    return marks;
  }

  /** What a reader sees now. It never changes, and it also serves as a backup. */
  public Image copy() {
    store.stageState();
    return visible.backedBy(platter.contents());
  }

  /** What a reader saw when the last completed sync was asked for. It too serves as a backup. */
  public Image synced() {
    return synced.backedBy(platter.contents());
  }

  /** Puts an old copy back, with a reboot that loses the second mark too. */
  public void restore(Image copy) {
    restoreUnderMark(copy);
    forgetIncarnation();
  }

  /** Puts an old copy back on a machine that stays up, and so keeps its mark. */
  public void restoreUnderMark(Image copy) {
    platter.restore(copy.contents);
    visible = copy;
    synced = copy;
    swapped = true;
    isUnderLaterMark = true;
  }

  /**
   * The node, which is down, moves to another machine with a copy of this disk. The result brings
   * it back to the first machine, which has kept its disk and its mark.
   */
  public Runnable moveElsewhere() {
    Runnable moveBack = copyWithMark();
    forgetIncarnation();
    return moveBack;
  }

  /**
   * Copies the disk and the mark, as a virtual machine's snapshot does. The result restores both.
   */
  public Runnable copyWithMark() {
    Image left = synced();
    Runnable restoreMarks = marks.copy();
    return () -> {
      restore(left);
      restoreMarks.run();
    };
  }

  public void wipe() {
    restore(Image.EMPTY.backedBy(Platter.Contents.EMPTY));
  }

  /** Within half a second, the state as it is now is durable, and no longer made from the log. */
  public void flushSoon() {
    store.flushSoon();
  }

  /** Whether it has ever been wiped or restored. */
  public boolean wasSwapped() {
    return swapped;
  }

  /** Changes the disk behind the node's back, in a way that the store's checksums do not see. */
  public void tamper(Batch batch) {
    wasTamperedWith = true;
    platter.tamper(batch);
    store.tamper(batch);
    visible = visible.with(batch);
    synced = synced.with(batch);
  }

  /** Each sync takes between half of this and all of it. The default is 400 microseconds. */
  public void setSyncTime(Duration most) {
    syncNanos = most.toNanos();
  }

  /** While it is full or broken, a sync stops the node and never completes. */
  public void setFailing(boolean failing) {
    this.failing = failing;
  }

  /** What the store reports from now on. The default is an empty terabyte. */
  public void setRoom(long freeBytes, long capacityBytes) {
    room = new Store.Room(freeBytes, capacityBytes);
  }

  /** How many syncs have completed. Calls that wait together share one. */
  public long syncs() {
    return syncs;
  }

  /** Shows {@code observer} each batch as it is written, in place of any earlier observer. */
  public void observe(Consumer<Batch> observer) {
    this.observer = observer;
  }

  Store.Room room() {
    return room;
  }

  RandomGenerator random() {
    return random;
  }

  LoggedStore.Parts parts(Loop loop, Executor sync, Executor checkpoint, Executor flush) {
    return new LoggedStore.Parts(loop, platter, platter, marks, sizes, sync, checkpoint, flush);
  }

  long drawSyncNanos() {
    return random.nextLong(syncNanos / 2, syncNanos + 1);
  }

  long drawCheckpointNanos() {
    return random.nextLong(1_000_000);
  }

  long drawFlushNanos() {
    return random.nextLong(200_000_000);
  }

  /**
   * An old copy that ends in a torn frame looks damaged under a later mark, and a node then starts
   * empty. Any other disk that the store refuses shows a bug.
   */
  MemoryStore open(SimLoop loop, Runnable stopNode) {
    marks.beforeOpening();
    try {
      return new MemoryStore(this, loop, stopNode);
    } catch (RuntimeException e) {
      if (!isUnderLaterMark || !String.valueOf(e.getMessage()).endsWith("more had been synced")) {
        throw e;
      }
      restoreUnderMark(Image.EMPTY.backedBy(Platter.Contents.EMPTY));
      return new MemoryStore(this, loop, stopNode);
    }
  }

  void onOpened(MemoryStore opened, Map<Integer, Tail> tails) {
    isUnderLaterMark = false;
    marks.saveSecond();
    store = opened;
    visible = platter.contents().tables();
    tails.forEach((shard, tail) ->
        visible = visible.withLogEnd(shard, tail.firstIndex() + tail.entries().size() - 1));
    synced = visible;
  }

  void onWrite(Batch batch) {
    observer.accept(batch);
    visible = visible.with(batch);
  }

  void onAppend(int shard, long lastIndex) {
    visible = visible.withLogEnd(shard, lastIndex);
  }

  /** Run the result once a sync that is asked for now has completed. */
  Runnable whenSynced() {
    Image covered = visible;
    return () -> synced = covered;
  }

  void onSync(Runnable stopNode) {
    if (failing) {
      stopNode.run();
    } else {
      syncs++;
    }
  }

  /** Tears what was being written, and loses some of what was not flushed. */
  void onCrash() {
    marks.saveSecond();
    store.interrupted().forEach(platter::runUntilKilled);
    platter.dropUnflushed();
    visible = synced;
  }

  /** The mark is lost, but not the second one. */
  void reboot() {
    marks.loseFirst();
    isUnderLaterMark = false;
  }

  private void forgetIncarnation() {
    marks.loseBoth();
    isUnderLaterMark = false;
  }
}
