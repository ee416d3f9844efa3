package dev.flotilla.sqlite;

import static dev.flotilla.sqlite.Memory.NULL;
import static dev.flotilla.sqlite.Memory.WORD_BYTES;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;

/**
 * Stands in front of {@link Jemalloc}, and charges each block to the connection that asked for it.
 * SQLite's own heap limit is shared by all connections, and takes a global mutex.
 */
record Allocator(
    NativeFunction ownAllocate,
    NativeFunction ownFree,
    NativeFunction ownReallocate,
    NativeFunction size) {
  /** The fields of a {@code sqlite3_mem_methods}, whose first are this record's. */
  static final int FIELDS = 8;

  /** Changes the library's {@code sqlite3_mem_methods} so that they come through here. */
  static void intercept(long methods) {
    Allocator allocator =
        new Allocator(field(methods, 0), field(methods, 1), field(methods, 2), field(methods, 3));
    Upcalls upcalls = new Upcalls(MethodHandles.lookup());
    Memory.putLong(methods, upcalls.pointer(allocator, "allocate"));
    Memory.putLong(methods + WORD_BYTES, upcalls.pointer(allocator, "free"));
    Memory.putLong(methods + 2L * WORD_BYTES, upcalls.pointer(allocator, "reallocate"));
  }

  private static NativeFunction field(long methods, long index) {
    return new NativeFunction(
        MemorySegment.ofAddress(Memory.getLong(methods + index * WORD_BYTES)));
  }

  long allocate(int bytes) {
    CallingThread thread = CallingThread.current();
    Connection connection = thread.connection;
    if (connection != null) {
      connection.beforeAllocating(bytes);
    }
    long block = ownAllocate.callLeaf(bytes, 0);
    if (thread.firstBlock == NULL) {
      thread.firstBlock = block;
    }
    if (connection != null) {
      connection.supervisor().allocated(bytesOf(block));
    }
    return block;
  }

  long reallocate(long block, int bytes) {
    Connection connection = CallingThread.current().connection;
    if (connection == null) {
      return ownReallocate.call(block, bytes);
    }
    long before = bytesOf(block);
    connection.beforeAllocating(bytes - before);
    long moved = ownReallocate.call(block, bytes);
    if (moved != NULL) {
      connection.supervisor().allocated(bytesOf(moved) - before);
    }
    return moved;
  }

  void free(long block) {
    long bytes = bytesOf(block);
    ownFree.callLeaf(block, 0);
    Connection connection = CallingThread.current().connection;
    if (connection != null) {
      connection.supervisor().allocated(-bytes);
    }
  }

  private long bytesOf(long block) {
    return block == NULL ? 0 : size.callLeaf(block, 0);
  }
}
