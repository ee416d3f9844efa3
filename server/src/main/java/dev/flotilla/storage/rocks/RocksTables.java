package dev.flotilla.storage.rocks;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.StoreFailure;
import dev.flotilla.storage.Tables;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tables in RocksDB, with its own log switched off and all spaces flushed together. */
final class RocksTables implements Tables {
  private static final Logger LOG = LoggerFactory.getLogger(RocksTables.class);

  /** RocksDB looks this often whether a full disk has room again, and then resumes by itself. */
  private static final Duration RESUME_POLL = Duration.ofSeconds(5);

  private static final int MAX_POLLS = 24;

  private interface Step {
    void run() throws RocksDBException;
  }

  private final Rocks rocks;
  private final Compactor compactor;
  private final CompactionThreads compactionThreads;
  private final DiskReserve reserve;
  private final Faults faults;
  private final KeptIterators iterators;

  RocksTables(Rocks rocks, Compactor compactor, DiskReserve reserve, Faults faults) {
    this.rocks = rocks;
    this.compactor = compactor;
    this.compactionThreads = new CompactionThreads(rocks);
    this.reserve = reserve;
    this.faults = faults;
    this.iterators = new KeptIterators(rocks, ReadOptions::new, this::failedRead);
  }

  @Override
  public void write(Iterable<Batch.Change> batch) {
    Batch deletes = new Batch();
    try (WriteBatch changes = new WriteBatch();
        WriteOptions options = new WriteOptions()) {
      for (Batch.Change change : batch) {
        if (!(change instanceof Batch.Put)) {
          deletes.changes().add(change);
        }
        switch (change) {
          case Batch.Put(Space space, byte[] key, byte[] value) ->
              changes.put(rocks.family(space), key, value);
          case Batch.Delete(Space space, byte[] key) -> changes.delete(rocks.family(space), key);
          case Batch.DeleteRange(Space space, byte[] from, byte[] until) ->
              changes.deleteRange(rocks.family(space), from, until);
        }
      }
      Runnable countGarbage = compactor.measure(deletes);
      options.setDisableWAL(true);
      waitingForRoom(() -> rocks.db().write(options, changes));
      iterators.retire();
      countGarbage.run();
      waitingForRoom(compactor::save);
      compactionThreads.adjust();
    } catch (IOException | RocksDBException e) {
      throw faults.fail("write to", e);
    }
  }

  @Override
  public void flush() {
    try (FlushOptions options = new FlushOptions()) {
      waitingForRoom(() -> rocks.db().flush(options, rocks.families()));
    } catch (IOException | RocksDBException e) {
      throw faults.fail("write to", e);
    }
  }

  @Override
  public byte @Nullable [] get(Space space, byte[] key) {
    try (var _ = rocks.reads.begin()) {
      return rocks.db().get(rocks.family(space), key);
    } catch (RocksDBException e) {
      throw failedRead(e);
    }
  }

  @Override
  public Scan scan(Space space, byte[] from, byte[] until) {
    return iterators.scan(space, from, until);
  }

  @Override
  public Scan stream(Space space, byte[] from, byte[] until) {
    ReadOptions uncached = new ReadOptions().setFillCache(false);
    return RocksScan.open(rocks, uncached, space, from, until, this::failedRead);
  }

  @Override
  public Store.Snapshot snapshot() {
    return new RocksSnapshot();
  }

  @Override
  public StoreFailure onDamage(RuntimeException damage) {
    return faults.fail("read", damage);
  }

  /** Closes RocksDB. No scan or snapshot may be in use. */
  void close() {
    iterators.retire();
    rocks.close();
  }

  /** The log holds everything meanwhile, and reads go on. */
  private void waitingForRoom(Step step) throws IOException, RocksDBException {
    for (int polls = 0; ; polls++) {
      try {
        step.run();
        return;
      } catch (RocksDBException e) {
        if (!Faults.isOutOfSpace(e) || polls == MAX_POLLS) {
          throw e;
        }
        LOG.warn("The store waits for room on its disk: {}", e.getMessage());
        reserve.release();
        Uninterruptibles.sleepUninterruptibly(RESUME_POLL);
      }
    }
  }

  private StoreFailure failedRead(RocksDBException cause) {
    return faults.fail("read", cause);
  }

  private final class RocksSnapshot implements Store.Snapshot {
    private final org.rocksdb.Snapshot snapshot = rocks.db().getSnapshot();
    private final ReadOptions options = new ReadOptions().setSnapshot(snapshot);
    private final KeptIterators ownIterators =
        new KeptIterators(
            rocks, () -> new ReadOptions(openOptions()), RocksTables.this::failedRead);

    @Override
    public byte @Nullable [] get(Space space, byte[] key) {
      try (var _ = rocks.reads.begin()) {
        return rocks.db().get(rocks.family(space), openOptions(), key);
      } catch (RocksDBException e) {
        throw failedRead(e);
      }
    }

    @Override
    public Scan scan(Space space, byte[] from, byte[] until) {
      return ownIterators.scan(space, from, until);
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
        ownIterators.retire();
        options.close();
        rocks.db().releaseSnapshot(snapshot);
      }
    }
  }
}
