package dev.flotilla.storage.rocks;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.flotilla.storage.Space;
import dev.flotilla.storage.StoreFailure;
import dev.flotilla.storage.View;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.rocksdb.DirectSlice;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * Scans that pass their iterators on. A new iterator has a part for each file of level 0, and to
 * make and free those is a third of a page's load. An iterator shows the tables as they were when
 * it was made, so whoever changes them must then call {@link #retire}. Thread-safe.
 */
final class KeptIterators {
  private static final int MAX_IDLE = 8;
  private static final int MAX_BOUND_BYTES = 64;

  /** An iterator keeps the files that a compaction has replaced, so none stays idle for long. */
  private static final Executor SOON =
      CompletableFuture.delayedExecutor(250, MILLISECONDS, Runnable::run);

  /** An iterator over one prefix at a time. RocksDB lets its bound change before each seek. */
  private final class Kept {
    final long madeIn;
    final ByteBuffer boundBytes = ByteBuffer.allocateDirect(MAX_BOUND_BYTES);
    final DirectSlice bound = new DirectSlice(boundBytes, 0);
    final ReadOptions options =
        newOptions.get().setIterateUpperBound(bound).setPrefixSameAsStart(true);
    final RocksIterator iterator = rocks.db().newIterator(rocks.family(Space.STATE), options);

    Kept(long madeIn) {
      this.madeIn = madeIn;
    }

    void close() {
      iterator.close();
      options.close();
      bound.close();
    }
  }

  private final Rocks rocks;
  private final Supplier<ReadOptions> newOptions;
  private final Function<RocksDBException, StoreFailure> onError;
  private final Deque<Kept> idle = new ArrayDeque<>();
  private long generation;
  private boolean isTimerSet;

  KeptIterators(
      Rocks rocks,
      Supplier<ReadOptions> newOptions,
      Function<RocksDBException, StoreFailure> onError) {
    this.rocks = rocks;
    this.newOptions = newOptions;
    this.onError = onError;
  }

  View.Scan scan(Space space, byte[] from, byte[] until) {
    if (until.length > MAX_BOUND_BYTES || !RocksScan.staysInOnePrefix(space, from, until)) {
      return RocksScan.open(rocks, newOptions.get(), space, from, until, onError);
    }
    Kept kept = take();
    kept.boundBytes.put(0, until);
    kept.bound.setLength(until.length);
    return new RocksScan(rocks.reads, kept.iterator, from, onError, () -> give(kept));
  }

  /** No iterator that exists now serves a later scan. */
  synchronized void retire() {
    generation++;
    idle.forEach(Kept::close);
    idle.clear();
  }

  private Kept take() {
    long now;
    synchronized (this) {
      if (!idle.isEmpty()) {
        return idle.pop();
      }
      now = generation;
    }
    return new Kept(now);
  }

  private synchronized void give(Kept kept) {
    if (kept.madeIn != generation || idle.size() == MAX_IDLE) {
      kept.close();
      return;
    }
    idle.push(kept);
    if (!isTimerSet) {
      isTimerSet = true;
      SOON.execute(this::onTimer);
    }
  }

  private synchronized void onTimer() {
    isTimerSet = false;
    retire();
  }
}
