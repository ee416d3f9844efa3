package dev.flotilla.sqlite;

import static dev.flotilla.sqlite.ffi.Memory.WORD_BYTES;

import dev.flotilla.sqlite.ffi.Memory;
import dev.flotilla.sqlite.ffi.NativeFunction;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;

/**
 * Stands in front of {@code Jemalloc}, so that the connection that asks for a block may refuse it.
 * SQLite's own heap limit is shared by all connections, and takes a global mutex.
 *
 * <p>A call into Java costs several times what the allocator does, so freeing makes none. A
 * connection learns of it from jemalloc's counts, in {@link CallingThread#settleMemory}.
 */
public record Allocator(
    NativeFunction ownAllocate, NativeFunction ownReallocate, NativeFunction size) {
  /** The fields of a {@code sqlite3_mem_methods}. */
  public static final int FIELDS = 8;

  private static final int ALLOCATE = 0;
  private static final int REALLOCATE = 2 * WORD_BYTES;
  private static final int SIZE = 3 * WORD_BYTES;

  /** Changes the library's {@code sqlite3_mem_methods} so that they come through here. */
  static void intercept(long methods) {
    Allocator allocator =
        new Allocator(at(methods + ALLOCATE), at(methods + REALLOCATE), at(methods + SIZE));
    Upcalls upcalls = new Upcalls(MethodHandles.lookup());
    Memory.putLong(methods + ALLOCATE, upcalls.pointer(allocator, "allocate"));
    Memory.putLong(methods + REALLOCATE, upcalls.pointer(allocator, "reallocate"));
  }

  private static NativeFunction at(long field) {
    return new NativeFunction(MemorySegment.ofAddress(Memory.getLong(field)));
  }

  long allocate(int bytes) {
    beforeAllocating(bytes, bytes);
    return ownAllocate.callLeaf(bytes, 0);
  }

  long reallocate(long block, int bytes) {
    beforeAllocating(bytes - size.callLeaf(block, 0), bytes);
    return ownReallocate.call(block, bytes);
  }

  private static void beforeAllocating(long bytes, long blockBytes) {
    CallingThread thread = CallingThread.current();
    Connection connection = thread.connection;
    if (connection != null) {
      thread.settleMemory();
      connection.beforeBlock(blockBytes);
      connection.beforeAllocating(bytes);
    }
  }
}
