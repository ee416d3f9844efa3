package dev.flotilla.sqlite.file;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;

/**
 * A file as SQLite sees it. An exception becomes an I/O error, which rolls the transaction back.
 */
public interface VfsFile extends Closeable {
  /** SQLite's five lock levels, of which only three differ when readers have snapshots. */
  enum Access {
    NONE,
    READ,
    WRITE
  }

  /** Fills as much of {@code into} as the file has, and returns how many bytes that was. */
  int read(MemorySegment into, long offset) throws IOException;

  /** The same for a part of {@code memory}, which a file may do without making a slice. */
  default int read(MemorySegment memory, long at, int bytes, long offset) throws IOException {
    return read(memory.asSlice(at, bytes), offset);
  }

  void write(MemorySegment from, long offset) throws IOException;

  void truncate(long bytes) throws IOException;

  long size() throws IOException;

  /** For a further owner, who closes it too. */
  default VfsFile share() {
    return this;
  }

  /** Raises the lock. False makes the statement busy. */
  default boolean lock(Access access) {
    return true;
  }

  /** Lowers the lock. Giving up write access with no {@link #commit} before it is a rollback. */
  default void unlock(Access access) {}

  /** Every write of a transaction has been made. Throwing is the last chance to roll it back. */
  default void commit() {}
}
