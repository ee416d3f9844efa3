package dev.flotilla.storage.rocks;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.io.Closer;
import dev.flotilla.limits.Loan;
import dev.flotilla.limits.TablesLoan;
import dev.flotilla.runtime.Loop;
import dev.flotilla.storage.DiskUse;
import dev.flotilla.storage.FolderLevel;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Shelf;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.StoreFailure;
import dev.flotilla.storage.log.Checkpoint;
import dev.flotilla.storage.log.LogRecovery;
import dev.flotilla.storage.log.LogSizes;
import dev.flotilla.storage.log.LoggedStore;
import dev.flotilla.storage.log.SecondMark;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor.DiscardPolicy;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The production store: a log in {@link DirectFiles}, tables in RocksDB, and their threads. */
public final class RocksStore extends LoggedStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RocksStore.class);
  private static final Duration SWEEP_PERIOD = Duration.ofSeconds(20);
  private static final long MARK_PERIOD_MILLIS = 500;
  private static final String TABLE_BYTES = "rocksdb.total-sst-files-size";

  /**
   * After a failed flush RocksDB resumes only once it is idle, and it takes a second to refuse each
   * further one. A compaction starts with a flush, so eager sweeps would keep it from ever
   * resuming.
   */
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(15);

  /**
   * Where a store is, and whose.
   *
   * @param owner names the node and its fleet; a store that has another owner is refused
   * @param onlyCopy no peer could refill this store, so a corrupt one must not be replaced; a note
   *     in the folder overrules it
   * @param sharedMemory a folder for the mark, usually {@code /dev/shm}
   * @param markDir a folder for the {@link SecondMark}, best on another disk than the store
   */
  public record Settings(
      Path dataDir, String owner, boolean onlyCopy, Path sharedMemory, Path markDir) {}

  /** What one attempt to open a folder holds. */
  private static final class Resources implements AutoCloseable {
    final ExecutorService syncThread = thread("sync");
    final ExecutorService checkpointThread = thread("checkpoint");
    final ExecutorService flushThread = thread("flush");
    final ScheduledExecutorService sweepThread =
        Executors.newSingleThreadScheduledExecutor(named("compactor"));
    final ScheduledExecutorService markThread =
        Executors.newSingleThreadScheduledExecutor(named("second-mark"));
    final StoreFolder folder;
    final CorruptCopies corrupt;
    final Shelf shelf;
    final Rocks rocks;
    final DiskReserve reserve;
    final DirectFiles files;
    final Compactor compactor;
    final RocksTables tables;
    final Fetcher fetcher;

    Resources(StoreFolder folder, Rocks rocks, DiskReserve reserve, Faults faults)
        throws IOException, RocksDBException {
      this.folder = folder;
      this.corrupt = new CorruptCopies(folder.dataDir());
      this.shelf = new FolderShelf(folder.dataDir());
      this.rocks = rocks;
      this.reserve = reserve;
      this.files = new DirectFiles(folder.logFolder(), reserve, faults);
      this.compactor = new Compactor(rocks);
      this.tables = new RocksTables(rocks, compactor, reserve, faults);
      this.fetcher = new Fetcher(rocks);
    }

    /** Each hands work to the next. */
    void endWriters() {
      syncThread.close();
      checkpointThread.close();
      flushThread.close();
    }

    @Override
    public void close() throws IOException {
      endWriters();
      sweepThread.close();
      markThread.close();
      fetcher.close();
      files.close();
      tables.close();
    }

    /** A timer of the loop may still hand it work once the store has been closed. */
    private static ExecutorService thread(String name) {
      ThreadPoolExecutor executor =
          new ThreadPoolExecutor(
              1, 1, 0, SECONDS, new LinkedBlockingQueue<>(), named(name), new DiscardPolicy());
      executor.prestartCoreThread(); // BulkThreads looks for it when the node starts.
      return executor;
    }

    private static ThreadFactory named(String name) {
      return Thread.ofPlatform().name(name).daemon().factory();
    }
  }

  private final Resources resources;
  private final Loop loop;
  private final Closer locks;
  private final DiskReserve reserve;
  private final AtomicBoolean reclaiming = new AtomicBoolean();
  private final AtomicReference<@Nullable Boolean> notedOnlyCopy = new AtomicReference<>();

  /** For the compactor's thread. */
  private long nextSweepNanos = System.nanoTime();

  /**
   * Opens or makes a store, or throws a {@link StoreFailure}.
   *
   * @param halt stops the node when the open store fails; it is called from any thread
   */
  public static RocksStore open(
      Settings settings, Loop loop, MeterRegistry metrics, Consumer<? super StoreFailure> halt) {
    StoreFolder folder = new StoreFolder(settings.dataDir(), settings.onlyCopy());
    Faults faults = new Faults(folder);
    Closer held = Closer.create();
    try {
      try {
        SharedMark mark = SharedMark.open(settings.sharedMemory(), settings.owner());
        held.register(mark::close);
        held.register(folder.lock());
        SecondMark second =
            new SecondMark(
                new MarkFile(
                    settings.markDir().resolve(SharedMark.fileName(settings.owner()) + ".mark")));
        second.passOnTo(mark);
        DiskReserve reserve = new DiskReserve(settings.dataDir());
        LogSizes sizes = LogSizes.forDisk(reserve.room().capacityBytes(), new SecureRandom());
        RocksStore store =
            folder.open(
                mark.read(),
                new StoreFolder.Opener<>() {
                  @Override
                  public void check(Rocks rocks) throws IOException, RocksDBException {
                    try (Resources read = new Resources(folder, rocks, reserve, faults)) {
                      LogRecovery.check(read.files, sizes, Checkpoint.of(read.tables), mark.read());
                    }
                  }

                  @Override
                  public RocksStore open(Rocks rocks) throws IOException, RocksDBException {
                    Resources resources = new Resources(folder, rocks, reserve, faults);
                    try {
                      claim(rocks, settings);
                      return new RocksStore(resources, sizes, mark, held, loop, metrics);
                    } catch (RocksDBException | RuntimeException e) {
                      resources.close();
                      throw e;
                    }
                  }
                });
        faults.haltWith(halt);
        second.save(mark);
        store.resources.markThread.scheduleWithFixedDelay(
            () -> second.save(mark), MARK_PERIOD_MILLIS, MARK_PERIOD_MILLIS, MILLISECONDS);
        return store;
      } catch (IOException | RocksDBException | RuntimeException e) {
        held.close();
        throw e;
      }
    } catch (IOException | RocksDBException | LogRecovery.CorruptLog e) {
      throw folder.failure("open", e);
    }
  }

  private RocksStore(
      Resources resources,
      LogSizes sizes,
      SharedMark mark,
      Closer locks,
      Loop loop,
      MeterRegistry metrics)
      throws RocksDBException {
    Timer syncTimer = metrics.timer("flotilla.store.sync");
    Parts parts =
        new Parts(
            loop,
            resources.tables,
            resources.files,
            mark,
            sizes,
            task -> resources.syncThread.execute(() -> syncTimer.record(task)),
            resources.checkpointThread,
            resources.flushThread);
    super(parts, new SecureRandom(), Format1.syncPoint(resources.rocks));
    this.resources = resources;
    this.loop = loop;
    this.locks = locks;
    this.reserve = resources.reserve;
    watch(resources.folder::isOnlyCopy);
    long period = SWEEP_PERIOD.toSeconds();
    resources.sweepThread.scheduleWithFixedDelay(() -> sweep(false), period, period, SECONDS);
    FunctionCounter.builder(
            "flotilla.store.loop.read.bytes", resources.fetcher, Fetcher::loopBytesRead)
        .register(metrics);
    gauge(metrics, "flotilla.store.table.bytes", TABLE_BYTES);
    gauge(metrics, "flotilla.store.cache.bytes", "rocksdb.block-cache-capacity");
    gauge(metrics, "flotilla.store.memtable.bytes", "rocksdb.size-all-mem-tables");
    gauge(
        metrics,
        "flotilla.store.compaction.debt.bytes",
        "rocksdb.estimate-pending-compaction-bytes");
  }

  private static void claim(Rocks rocks, Settings settings) throws RocksDBException {
    String owner = rocks.owner();
    if (owner == null) {
      rocks.setOwner(settings.owner());
    } else if (!owner.equals(settings.owner())) {
      throw new StoreFailure(
          "%s holds the data of %s, not of %s"
              .formatted(settings.dataDir(), owner, settings.owner()));
    }
  }

  @Override
  public Shelf shelf() {
    return resources.shelf;
  }

  @Override
  public boolean isCold() {
    loop.checkOwner();
    return resources.fetcher.isCold();
  }

  /** A read that fails has stopped the node. */
  @Override
  public CompletableFuture<Void> fetch(Space space, List<byte[]> keys) {
    Fetcher fetcher = resources.fetcher;
    CompletableFuture<Void> reads =
        CompletableFuture.allOf(
            keys.stream()
                .filter(key -> fetcher.needsDisk(space, key))
                .map(key -> fetchOn(fetcher.threads(), space, key))
                .toArray(CompletableFuture<?>[]::new));
    return reads.isDone() ? reads : reads.whenCompleteAsync((_, _) -> {}, loop);
  }

  @Override
  public boolean hasLingeringRead() {
    return resources.rocks.reads.hasLingering();
  }

  @Override
  public Room room() {
    return reserve.room();
  }

  @Override
  public long tableBytes(Space space, byte[] prefix) {
    return resources.compactor.size(space, prefix, Key.after(prefix));
  }

  @Override
  public void reclaim() {
    if (reclaiming.compareAndSet(false, true)) {
      resources.sweepThread.execute(() -> {
        sweep(true);
        reclaiming.set(false);
      });
    }
  }

  /** Lets its cache grow with its tables, and gives the lender of what is left. Call it once. */
  public Loan.Lender borrowFrom(Loan.Lender lender) {
    TablesLoan loan = new TablesLoan(lender, resources.rocks.cache()::borrow);
    resources.sweepThread.scheduleWithFixedDelay(
        () -> loan.want(BlockCache.shortfall((long) ofAllSpaces(TABLE_BYTES))),
        0,
        SWEEP_PERIOD.toSeconds(),
        SECONDS);
    return loan;
  }

  /** The level that the folder had when the store was opened. */
  public int levelAtStart() {
    return resources.folder.level();
  }

  /** From now on, only a release that runs this level opens the folder. It waits for the disk. */
  public void markLevel(int level) {
    try {
      FolderLevel.write(resources.folder.dataDir(), level);
    } catch (IOException e) {
      throw resources.folder.failure("raise the level of", e);
    }
  }

  @Override
  public void noteOnlyCopy(boolean isOnlyCopy) {
    if (!Objects.equals(notedOnlyCopy.getAndSet(isOnlyCopy), isOnlyCopy)) {
      resources.sweepThread.execute(() -> {
        try {
          resources.folder.noteOnlyCopy(isOnlyCopy);
        } catch (IOException e) {
          notedOnlyCopy.set(null);
          LOG.warn("Cannot note whether peers could refill the store yet: {}", e.getMessage());
        }
      });
    }
  }

  @Override
  public boolean hasCorruptCopy() {
    return resources.corrupt.exist();
  }

  @Override
  public boolean isCrowdedByCorruptCopy() {
    return !room().allows(DiskUse.CORRUPT_COPY) && hasCorruptCopy();
  }

  @Override
  public void dropCorruptCopy() {
    resources.sweepThread.execute(() -> {
      try {
        resources.corrupt.delete();
      } catch (IOException e) {
        LOG.warn("Cannot delete a corrupt store yet: {}", e.getMessage());
      }
    });
  }

  /**
   * Makes every write durable and ends compactions, so that the process can exit. Call it once the
   * loop has ended. Unlike {@link #close}, it is safe while other threads still read.
   */
  public void quiesce() {
    resources.syncThread.close();
    syncNow();
    resources.endWriters();
    resources.tables.flush(); // The next start then has little to apply again.
    resources.rocks.db().cancelAllBackgroundWork(/* wait= */ true);
  }

  /** No thread may use the store, or a scan or snapshot of it, any more. */
  @Override
  public void close() throws IOException {
    resources.close();
    locks.close();
  }

  private void sweep(boolean isUrgent) {
    try {
      reserve.adjust();
      if (System.nanoTime() - nextSweepNanos >= 0) {
        resources.compactor.sweep(isUrgent);
        resources.compactor.save();
      }
    } catch (IOException | RocksDBException e) {
      nextSweepNanos = System.nanoTime() + PAUSE_AFTER_FAILURE.toNanos();
      LOG.warn("Cannot free the space of deleted records yet: {}", e.getMessage());
    }
  }

  private void gauge(MeterRegistry metrics, String name, String property) {
    Gauge.builder(name, () -> ofAllSpaces(property)).register(metrics);
  }

  private double ofAllSpaces(String property) {
    try {
      return resources.rocks.db().getAggregatedLongProperty(property);
    } catch (RocksDBException e) {
      return Double.NaN;
    }
  }
}
