package dev.flotilla.storage;

import org.jspecify.annotations.Nullable;

/** Reads of a store, from any thread. Keys sort as unsigned bytes. */
public interface View {
  /** Steps through the keys of a range, as they were when it was opened. For one thread. */
  interface Scan extends AutoCloseable {
    /** Moves to the next key, at first the lowest. False at the end of the range. */
    boolean next();

    /** Moves to the first key at or after {@code key}, which must be in the range. */
    boolean seek(byte[] key);

    byte[] key();

    byte[] value();

    @Override
    void close();
  }

  byte @Nullable [] get(Space space, byte[] key);

  /** Scans from {@code from} up to, and without, {@code until}. */
  Scan scan(Space space, byte[] from, byte[] until);

  /** A scan of what will not be read again soon, and so should not take a place in any cache. */
  default Scan stream(Space space, byte[] from, byte[] until) {
    return scan(space, from, until);
  }

  default Scan scanPrefix(Space space, byte[] prefix) {
    return scan(space, prefix, Key.after(prefix));
  }
}
