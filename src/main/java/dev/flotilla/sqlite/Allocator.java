package dev.flotilla.sqlite;

import static dev.flotilla.sqlite.Memory.NULL;

import java.lang.invoke.MethodHandles;

/**
 * SQLite's allocator: the C library's, with each block charged to the connection that asked for it.
 * SQLite's own heap limit is shared by all connections, and takes a global mutex.
 */
final class Allocator {
  private static final NativeFunction MALLOC = NativeFunction.libc("malloc");
  private static final NativeFunction REALLOC = NativeFunction.libc("realloc");
  private static final NativeFunction FREE = NativeFunction.libc("free");
  private static final NativeFunction SIZE = NativeFunction.libc("malloc_usable_size");

  /** A {@code sqlite3_mem_methods}. */
  static final long METHODS = methods();

  private Allocator() {}

  private static long methods() {
    Upcalls upcalls = new Upcalls(MethodHandles.lookup());
    long nothingToDo = upcalls.pointer("initialize");
    // Sizes are not rounded up, and abs is the identity on them that costs no upcall.
    long roundUp = NativeFunction.libc("abs").address().address();
    return Memory.constant(
        upcalls.pointer("allocate"),
        upcalls.pointer("free"),
        upcalls.pointer("reallocate"),
        SIZE.address().address(),
        roundUp,
        nothingToDo,
        nothingToDo,
        NULL);
  }

  static int initialize() {
    return ResultCode.OK;
  }

  static long allocate(int bytes) {
    Connection connection = CallingThread.current().connection;
    if (connection == null) {
      return MALLOC.callLeaf(bytes, 0);
    }
    connection.beforeAllocating(bytes);
    long block = MALLOC.callLeaf(bytes, 0);
    connection.supervisor().allocated(SIZE.callLeaf(block, 0));
    return block;
  }

  static long reallocate(long block, int bytes) {
    Connection connection = CallingThread.current().connection;
    if (connection == null) {
      return REALLOC.call(block, bytes);
    }
    long before = SIZE.callLeaf(block, 0);
    connection.beforeAllocating(bytes - before);
    long moved = REALLOC.call(block, bytes);
    if (moved != NULL) {
      connection.supervisor().allocated(SIZE.callLeaf(moved, 0) - before);
    }
    return moved;
  }

  static void free(long block) {
    long bytes = SIZE.callLeaf(block, 0);
    FREE.callLeaf(block, 0);
    Connection connection = CallingThread.current().connection;
    if (connection != null) {
      connection.supervisor().allocated(-bytes);
    }
  }
}
