package dev.flotilla.storage;

import dev.flotilla.runtime.Loop;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The production store. A write goes to the memtables and the log's buffer, and a thread of the
 * store's own writes that buffer out and syncs it.
 *
 * <p>Each sync takes four steps in order: log a {@link SyncPoint}, fsync, copy the point to the
 * {@link Mark}, and complete the futures. So wherever the process dies, a store whose point is at
 * or past the mark holds everything that was ever reported durable.
 */
public final class RocksStore implements Store, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RocksStore.class);

  /**
   * Where a store is, and whose.
   *
   * @param owner names the node and its fleet; a store that has another owner is refused
   * @param onlyCopy no peer could refill this store, so a corrupt one must not be replaced
   * @param sharedMemory a folder for the mark, usually {@code /dev/shm}
   */
  public record Settings(Path dataDir, String owner, boolean onlyCopy, Path sharedMemory) {}

  private static final Duration SWEEP_PERIOD = Duration.ofSeconds(20);

  private final StoreFolder folder;
  private final DiskReserve reserve;
  private final Compactor compactor;
  private final ScheduledExecutorService sweepThread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("compactor").daemon().factory());
  private final AtomicBoolean reclaiming = new AtomicBoolean();
  private final Mark mark;
  private final Rocks rocks;
  private final Consumer<? super StoreFailure> halt;
  private final ExecutorService syncThread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("sync").daemon().factory());
  private final GroupCommit groupCommit;
  private final Timer syncTimer;
  private final WriteOptions writeOptions = new WriteOptions();
  private final WriteBatch writeBatch = new WriteBatch();
  private final long incarnation;
  private SyncPoint lastLogged;

  /**
   * Opens or makes a store, or throws a {@link StoreFailure}.
   *
   * @param halt stops the node when the open store fails; it is called from any thread
   */
  public static RocksStore open(
      Settings settings, Loop loop, MeterRegistry metrics, Consumer<? super StoreFailure> halt) {
    StoreFolder folder = new StoreFolder(settings.dataDir(), settings.onlyCopy());
    Mark mark = null;
    Rocks rocks = null;
    try {
      try {
        mark = Mark.open(settings.sharedMemory(), settings.owner());
        DiskReserve reserve = new DiskReserve(PrivateFiles.createFolder(settings.dataDir()));
        rocks = folder.open(mark.read());
        SyncPoint first = claim(rocks, mark, settings);
        reserve.adjust();
        return new RocksStore(folder, reserve, mark, rocks, first, loop, metrics, halt);
      } catch (IOException | RocksDBException | StoreFailure e) {
        release(rocks, mark);
        throw e;
      }
    } catch (IOException | RocksDBException e) {
      throw folder.failure("open", e);
    }
  }

  /** Settles the incarnation, and makes it durable before anything can be promised under it. */
  private static SyncPoint claim(Rocks rocks, Mark mark, Settings settings)
      throws IOException, RocksDBException {
    String owner = rocks.owner();
    if (owner != null && !owner.equals(settings.owner())) {
      throw new StoreFailure(
          "%s holds the data of %s, not of %s"
              .formatted(settings.dataDir(), owner, settings.owner()));
    }
    SyncPoint stored = rocks.syncPoint();
    // A mark lives within one boot, and so does this clock. Counting on from it puts this run past
    // every copy that an earlier run left, even a copy that is ahead of the one opened here.
    long now = System.nanoTime();
    SyncPoint first;
    if (stored.covers(mark.read())) {
      first = new SyncPoint(stored.incarnation(), Math.max(now, stored.counter() + 1));
    } else {
      LOG.info(owner == null ? "The store is empty" : "The store may be missing recent writes");
      first = new SyncPoint(new SecureRandom().nextLong() | 1, now);
    }
    rocks.setOwner(settings.owner());
    rocks.setSyncPoint(first);
    rocks.db().flushWal(/* sync= */ true);
    mark.write(first);
    return first;
  }

  private RocksStore(
      StoreFolder folder,
      DiskReserve reserve,
      Mark mark,
      Rocks rocks,
      SyncPoint first,
      Loop loop,
      MeterRegistry metrics,
      Consumer<? super StoreFailure> halt) {
    this.folder = folder;
    this.reserve = reserve;
    this.compactor = new Compactor(rocks);
    long period = SWEEP_PERIOD.toSeconds();
    sweepThread.scheduleWithFixedDelay(() -> sweep(false), period, period, TimeUnit.SECONDS);
    this.mark = mark;
    this.rocks = rocks;
    this.halt = halt;
    this.incarnation = first.incarnation();
    this.lastLogged = first;
    this.groupCommit = new GroupCommit(loop, syncThread, this::prepareSync);
    this.syncTimer = metrics.timer("flotilla.store.sync");
    gauge(metrics, "flotilla.store.table.bytes", "rocksdb.total-sst-files-size");
    gauge(metrics, "flotilla.store.memtable.bytes", "rocksdb.size-all-mem-tables");
    gauge(
        metrics,
        "flotilla.store.compaction.debt.bytes",
        "rocksdb.estimate-pending-compaction-bytes");
  }

  @Override
  public void write(Batch batch) {
    if (batch.isEmpty()) {
      return;
    }
    try {
      writeBatch.clear();
      for (Batch.Change change : batch.changes()) {
        compactor.note(change);
        switch (change) {
          case Batch.Put(Space space, byte[] key, byte[] value) ->
              writeBatch.put(rocks.family(space), key, value);
          case Batch.Delete(Space space, byte[] key) -> writeBatch.delete(rocks.family(space), key);
          case Batch.DeleteRange(Space space, byte[] from, byte[] until) ->
              writeBatch.deleteRange(rocks.family(space), from, until);
        }
      }
      rocks.db().write(writeOptions, writeBatch);
    } catch (RocksDBException e) {
      throw fail("write to", e);
    }
    groupCommit.onWrite();
  }

  @Override
  public CompletableFuture<Void> sync() {
    return groupCommit.sync();
  }

  private Runnable prepareSync() {
    SyncPoint point = lastLogged.next();
    try {
      rocks.setSyncPoint(point);
    } catch (RocksDBException e) {
      throw fail("write to", e);
    }
    lastLogged = point;
    return () -> syncTimer.record(() -> makeDurable(point));
  }

  private void makeDurable(SyncPoint point) {
    try {
      reserve.adjust();
      rocks.db().flushWal(/* sync= */ true);
      mark.write(point);
    } catch (IOException | RocksDBException e) {
      throw fail("sync", e);
    }
  }

  @Override
  public byte @Nullable [] get(Space space, byte[] key) {
    try {
      return rocks.db().get(rocks.family(space), key);
    } catch (RocksDBException e) {
      throw failedRead(e);
    }
  }

  @Override
  public Scan scan(Space space, byte[] from, byte[] until) {
    return new RocksScan(rocks, null, space, from, until, this::failedRead);
  }

  @Override
  public Snapshot snapshot() {
    return new RocksSnapshot();
  }

  @Override
  public Room room() {
    return reserve.room();
  }

  @Override
  public void reclaim() {
    if (reclaiming.compareAndSet(false, true)) {
      sweepThread.execute(() -> {
        sweep(true);
        reclaiming.set(false);
      });
    }
  }

  private void sweep(boolean isUrgent) {
    try {
      reserve.adjust();
      compactor.sweep(isUrgent);
    } catch (IOException | RocksDBException e) {
      LOG.warn("Cannot free the space of deleted records yet: {}", e.getMessage());
    }
  }

  @Override
  public long incarnation() {
    return incarnation;
  }

  /**
   * Makes every write durable and ends compactions, so that the process can exit. Call it once the
   * loop has ended. Unlike {@link #close}, it is safe while other threads still read.
   */
  public void quiesce() {
    syncThread.close();
    makeDurable(lastLogged);
    rocks.db().cancelAllBackgroundWork(/* wait= */ true);
  }

  /** No thread may use the store, or a scan or snapshot of it, any more. */
  @Override
  public void close() throws IOException {
    syncThread.close();
    sweepThread.close();
    writeBatch.close();
    writeOptions.close();
    release(rocks, mark);
  }

  private static void release(@Nullable Rocks rocks, @Nullable Mark mark) throws IOException {
    if (rocks != null) {
      rocks.close();
    }
    if (mark != null) {
      mark.close();
    }
  }

  private void gauge(MeterRegistry metrics, String name, String property) {
    Gauge.builder(
            name,
            () -> {
              try {
                return rocks.db().getAggregatedLongProperty(property);
              } catch (RocksDBException e) {
                return Double.NaN;
              }
            })
        .register(metrics);
  }

  private StoreFailure failedRead(RocksDBException cause) {
    return fail("read", cause);
  }

  private StoreFailure fail(String step, Exception cause) {
    StoreFailure failure = folder.failure(step, cause);
    halt.accept(failure);
    return failure;
  }

  private final class RocksSnapshot implements Snapshot {
    private final org.rocksdb.Snapshot snapshot = rocks.db().getSnapshot();
    private final ReadOptions options = new ReadOptions().setSnapshot(snapshot);

    @Override
    public byte @Nullable [] get(Space space, byte[] key) {
      try {
        return rocks.db().get(rocks.family(space), openOptions(), key);
      } catch (RocksDBException e) {
        throw failedRead(e);
      }
    }

    @Override
    public Scan scan(Space space, byte[] from, byte[] until) {
      openOptions();
      return new RocksScan(rocks, snapshot, space, from, until, RocksStore.this::failedRead);
    }

    /** Native code would crash the process without a word. */
    private ReadOptions openOptions() {
      if (!options.isOwningHandle()) {
        throw new IllegalStateException("the snapshot has been closed");
      }
      return options;
    }

    @Override
    public void close() {
      if (options.isOwningHandle()) {
        options.close();
        rocks.db().releaseSnapshot(snapshot);
      }
    }
  }
}
