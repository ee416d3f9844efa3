package dev.flotilla.storage.rocks;

import static com.google.common.base.Preconditions.checkState;
import static dev.flotilla.storage.rocks.RocksOptions.PREFIX_BYTES;

import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.StoreFailure;
import dev.flotilla.storage.View;
import java.util.Arrays;
import java.util.function.Function;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** A scan of RocksDB. One that stays within a prefix skips the files that lack the prefix. */
final class RocksScan implements View.Scan {
  private final ReadWatch reads;
  private final byte[] from;
  private final RocksIterator iterator;
  private final Function<RocksDBException, StoreFailure> onError;
  private final Runnable release;
  private boolean started;
  private boolean valid;
  private boolean closed;

  RocksScan(
      ReadWatch reads,
      RocksIterator iterator,
      byte[] from,
      Function<RocksDBException, StoreFailure> onError,
      Runnable release) {
    this.reads = reads;
    this.iterator = iterator;
    this.from = from;
    this.onError = onError;
    this.release = release;
  }

  /** A scan with an iterator of its own. It takes over the options, and closes them. */
  static RocksScan open(
      Rocks rocks,
      ReadOptions options,
      Space space,
      byte[] from,
      byte[] until,
      Function<RocksDBException, StoreFailure> onError) {
    Slice upperBound = new Slice(until);
    options.setIterateUpperBound(upperBound);
    if (staysInOnePrefix(space, from, until)) {
      options.setPrefixSameAsStart(true);
    } else {
      options.setTotalOrderSeek(true);
    }
    RocksIterator iterator = rocks.db().newIterator(rocks.family(space), options);
    return new RocksScan(
        rocks.reads,
        iterator,
        from,
        onError,
        () -> {
          iterator.close();
          options.close();
          upperBound.close();
        });
  }

  static boolean staysInOnePrefix(Space space, byte[] from, byte[] until) {
    if (space != Space.STATE || from.length < PREFIX_BYTES) {
      return false;
    }
    boolean shared =
        until.length >= PREFIX_BYTES
            && Arrays.equals(from, 0, PREFIX_BYTES, until, 0, PREFIX_BYTES);
    return shared || Arrays.equals(until, Key.after(Arrays.copyOf(from, PREFIX_BYTES)));
  }

  @Override
  public boolean next() {
    if (!started) {
      return seek(from);
    }
    if (!valid) {
      return false;
    }
    try (var _ = reads.begin()) {
      iterator.next();
    }
    return settle();
  }

  @Override
  public boolean seek(byte[] key) {
    checkState(!closed, "the scan has been closed");
    started = true;
    try (var _ = reads.begin()) {
      iterator.seek(key);
    }
    return settle();
  }

  /** An iterator ends in the same way at the end of its range and at an error. */
  private boolean settle() {
    valid = iterator.isValid();
    if (!valid) {
      try {
        iterator.status();
      } catch (RocksDBException e) {
        throw onError.apply(e);
      }
    }
    return valid;
  }

  @Override
  public byte[] key() {
    return positioned().key();
  }

  @Override
  public byte[] value() {
    return positioned().value();
  }

  /** Native code would crash the process without a word. */
  private RocksIterator positioned() {
    if (!valid) {
      throw new IllegalStateException("the scan is not at a key");
    }
    return iterator;
  }

  @Override
  public void close() {
    valid = false;
    if (!closed) {
      closed = true;
      release.run();
    }
  }
}
