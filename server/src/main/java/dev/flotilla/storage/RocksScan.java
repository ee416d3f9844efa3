package dev.flotilla.storage;

import static dev.flotilla.storage.RocksOptions.PREFIX_BYTES;

import java.util.Arrays;
import java.util.function.Function;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** A scan of RocksDB. One that stays within a prefix skips the files that lack the prefix. */
final class RocksScan implements View.Scan {
  private final byte[] from;
  private final Slice upperBound;
  private final ReadOptions options;
  private final RocksIterator iterator;
  private final Function<RocksDBException, StoreFailure> onError;
  private boolean started;
  private boolean valid;

  /** It takes over the options, and closes them. */
  RocksScan(
      Rocks rocks,
      ReadOptions options,
      Space space,
      byte[] from,
      byte[] until,
      Function<RocksDBException, StoreFailure> onError) {
    this.options = options;
    this.from = from;
    this.onError = onError;
    this.upperBound = new Slice(until);
    options.setIterateUpperBound(upperBound);
    if (space == Space.STATE && staysInOnePrefix(from, until)) {
      options.setPrefixSameAsStart(true);
    } else {
      options.setTotalOrderSeek(true);
    }
    this.iterator = rocks.db().newIterator(rocks.family(space), options);
  }

  private static boolean staysInOnePrefix(byte[] from, byte[] until) {
    if (from.length < PREFIX_BYTES) {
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
    iterator.next();
    return settle();
  }

  @Override
  public boolean seek(byte[] key) {
    started = true;
    iterator.seek(key);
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
    iterator.close();
    options.close();
    upperBound.close();
  }
}
