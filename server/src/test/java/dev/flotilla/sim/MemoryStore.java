package dev.flotilla.sim;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Shelf;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.log.LoggedStore;
import dev.flotilla.storage.log.SyncPoint;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One process's hold on a simulated {@link Disk}: the real store, with simulated threads. It tells
 * the disk of every change, so that checkers can look at it from outside.
 */
public final class MemoryStore extends LoggedStore {
  /** A thread of the store. A task takes effect at the end of its time, or in part at a crash. */
  private static final class Worker implements Executor {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final SimLoop loop;
    private final LongSupplier nanos;
    private final Runnable beforeEach;

    Worker(SimLoop loop, LongSupplier nanos, Runnable beforeEach) {
      this.loop = loop;
      this.nanos = nanos;
      this.beforeEach = beforeEach;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
      if (tasks.size() == 1) {
        loop.executeAfter(nanos.getAsLong(), this::runFirst);
      }
    }

    private void runFirst() {
      beforeEach.run();
      if (loop.isStopped()) {
        return;
      }
      tasks.element().run();
      tasks.remove();
      if (!tasks.isEmpty()) {
        loop.executeAfter(nanos.getAsLong(), this::runFirst);
      }
    }
  }

  /** Runs tasks at once, and timers never. */
  static final class NoLoop implements Loop {
    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public long nanoTime() {
      return 0;
    }

    @Override
    public long wallMillis() {
      return 0;
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      return () -> {};
    }
  }

  private final Disk disk;
  private final Parts parts;
  private final Multiset<Space> directReads = EnumMultiset.create(Space.class);
  private Owner owner;
  private long tableBytes;

  /** A store outside any world. Its syncs complete at once. */
  public MemoryStore() {
    this(new Disk(new SplittableRandom(0)));
  }

  private MemoryStore(Disk disk) {
    this(disk, disk.parts(new NoLoop(), Runnable::run, Runnable::run, Runnable::run));
  }

  MemoryStore(Disk disk, SimLoop loop, Runnable stopNode) {
    this(
        disk,
        disk.parts(
            loop,
            new Worker(loop, disk::drawSyncNanos, () -> disk.onSync(stopNode)),
            new Worker(loop, disk::drawCheckpointNanos, () -> {}),
            new Worker(loop, disk::drawFlushNanos, () -> {})));
  }

  MemoryStore(Disk disk, Parts parts) {
    super(parts, disk.random(), SyncPoint.NONE);
    this.disk = disk;
    this.parts = parts;
    disk.onOpened(this, unclaimedTails());
  }

  /** For a store outside any world: the same disk, after a restart of the process. */
  public MemoryStore reopened() {
    sync();
    return new MemoryStore(disk);
  }

  @Override
  public boolean isCold() {
    return disk.fetchTime.isPositive();
  }

  /** One in four finds all in memory. The others read at once, which gives the oldest values. */
  @Override
  public CompletableFuture<Void> fetch(Space space, List<byte[]> keys) {
    if (keys.isEmpty() || disk.random().nextInt(4) == 0) {
      return CompletableFuture.completedFuture(null);
    }
    keys.forEach(key -> fetchOn(Runnable::run, space, key));
    long nanos = disk.random().nextLong(disk.fetchTime.toNanos());
    return Futures.delay(parts.loop(), Duration.ofNanos(nanos));
  }

  @Override
  public boolean hasLingeringRead() {
    return disk.hasHungRead;
  }

  @Override
  public Shelf shelf() {
    return disk.shelf;
  }

  @Override
  public void write(Batch batch) {
    if (isRunning() && !batch.isEmpty()) {
      disk.onWrite(batch);
      super.write(batch);
    }
  }

  @Override
  public void stage(Batch batch) {
    checkNewKeys(batch);
    if (isRunning() && !batch.isEmpty()) {
      disk.onWrite(batch);
      super.stage(batch);
    }
  }

  @Override
  public long append(int shard, long firstIndex, List<ByteString> entries) {
    if (isRunning()) {
      disk.onAppend(shard, firstIndex + entries.size() - 1);
    }
    return super.append(shard, firstIndex, entries);
  }

  @Override
  public CompletableFuture<Void> sync() {
    Runnable noteSynced = disk.whenSynced();
    return super.sync().thenRun(noteSynced);
  }

  @Override
  public CompletableFuture<Void> syncUnhurried() {
    Runnable noteSynced = disk.whenSynced();
    return super.syncUnhurried().thenRun(noteSynced);
  }

  @Override
  public Map<Integer, Tail> open(Owner owner) {
    this.owner = owner;
    return super.open(owner);
  }

  @Override
  public byte @Nullable [] get(Space space, byte[] key) {
    directReads.add(space);
    return super.get(space, key);
  }

  @Override
  public Scan scan(Space space, byte[] from, byte[] until) {
    directReads.add(space);
    return super.scan(space, from, until);
  }

  /** The reads that went through no snapshot, as those of the loop do. */
  public int directReads(Space space) {
    return directReads.count(space);
  }

  @Override
  public Room room() {
    return disk.room();
  }

  /** What it reports for any keys from now on, until the process ends. The default is 0. */
  public void setTableBytes(long bytes) {
    tableBytes = bytes;
  }

  @Override
  public long tableBytes(Space space, byte[] prefix) {
    return tableBytes;
  }

  @Override
  public void reclaim() {}

  @Override
  public boolean isCrowdedByCorruptCopy() {
    return disk.isCrowdedByCorruptCopy;
  }

  @Override
  public void dropCorruptCopy() {
    disk.isCrowdedByCorruptCopy = false;
  }

  /** Brings the state that is kept in memory into view. */
  void stageState() {
    while (owner != null && isRunning() && !owner.stageSomeState()) {}
  }

  /** Changes what the process sees, with no checker told. */
  void tamper(Batch batch) {
    if (isRunning()) {
      super.stage(batch);
    }
  }

  /** The tasks that its threads were in the middle of. */
  List<Runnable> interrupted() {
    return List.of(parts.syncThread(), parts.checkpointThread(), parts.flushThread()).stream()
        .flatMap(thread -> ((Worker) thread).tasks.stream().limit(1))
        .toList();
  }

  private void checkNewKeys(Batch batch) {
    Set<ByteString> deleted = new HashSet<>();
    for (int i = 0; i < batch.changes().size() && isRunning() && !disk.wasTamperedWith; i++) {
      boolean isNew = batch.putsNewKey(i);
      switch (batch.changes().get(i)) {
        case Batch.Delete delete -> deleted.add(ByteString.copyFrom(delete.key()));
        case Batch.Put put when isNew && super.get(put.space(), put.key()) != null ->
            checkState(deleted.contains(ByteString.copyFrom(put.key())), "the key is not new");
        default -> {}
      }
    }
  }

  private boolean isRunning() {
    return !(parts.loop() instanceof SimLoop loop && loop.isStopped());
  }
}
