package dev.flotilla.sqlite;

import static java.util.Objects.requireNonNull;

import dev.flotilla.sqlite.ffi.Jemalloc;
import dev.flotilla.sqlite.ffi.Memory;
import dev.flotilla.sqlite.ffi.NativeFunction;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.ref.Cleaner;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * What a thread needs while it is inside SQLite. SQLite tells its allocator nothing of who is
 * asking, so callbacks find their connection here.
 */
public final class CallingThread {
  private static final int SCRATCH_BYTES = 16 << 10;

  /**
   * The most stack that SQLite may use while it still allocates. The rest is for the walks over the
   * trees that it has built by then, which nothing can stop.
   */
  private static final long MAX_DEPTH_BYTES = 4 << 20;

  private static final NativeFunction SELF = NativeFunction.libc("pthread_self");
  private static final NativeFunction GET_ATTRIBUTES = NativeFunction.libc("pthread_getattr_np");
  private static final NativeFunction GET_STACK = NativeFunction.libc("pthread_attr_getstack");
  private static final NativeFunction DESTROY = NativeFunction.libc("pthread_attr_destroy");
  private static final NativeFunction EACH_LIBRARY = NativeFunction.libc("dl_iterate_phdr");
  private static final long NOTE_STACK =
      new Upcalls(MethodHandles.lookup()).pointer("noteStack", 1);
  private static final ThreadLocal<CallingThread> CURRENT =
      ThreadLocal.withInitial(CallingThread::new);

  private static final LongAdder ALLOCATED_BY_ALL = new LongAdder();

  private static final Cleaner AFTER_THREADS = Cleaner.create();

  /** What a thread has yet to add to that sum. Threads come and go, so none of it may be lost. */
  private static final class Report {
    private static final long STEP_BYTES = 64 << 10;

    private long bytes;

    void add(long more) {
      bytes += more;
      if (Math.abs(bytes) >= STEP_BYTES) {
        flush();
      }
    }

    void flush() {
      ALLOCATED_BY_ALL.add(bytes);
      bytes = 0;
    }
  }

  /** The connection that last called SQLite on this thread. */
  @Nullable Connection connection;

  /** Room for a call's arguments and results. It holds nothing between calls. */
  final MemorySegment scratch = Arena.ofAuto().allocate(SCRATCH_BYTES, Memory.WORD_BYTES);

  private final long allocatedCounter = Jemalloc.counter("allocated");
  private final long freedCounter = Jemalloc.counter("deallocated");
  private long settledBytes;
  private final Report report = new Report();

  private final long stackFloor;
  private long stackPosition;

  private CallingThread() {
    long lowest = scratch.address();
    long size = lowest + Memory.WORD_BYTES;
    long attributes = size + Memory.WORD_BYTES;
    if ((int) GET_ATTRIBUTES.call(SELF.call(0), attributes) != 0) {
      throw new IllegalStateException("cannot find this thread's stack");
    }
    GET_STACK.call(attributes, lowest, size);
    DESTROY.call(attributes);
    long stackBytes = Memory.getLong(size);
    stackFloor = Memory.getLong(lowest) + stackBytes - Math.min(stackBytes / 4, MAX_DEPTH_BYTES);
    AFTER_THREADS.register(this, report::flush);
  }

  /** About all that SQLite holds in this process. This build of jemalloc keeps no such sum. */
  public static long allocatedByAll() {
    return ALLOCATED_BY_ALL.sum();
  }

  static CallingThread current() {
    return CURRENT.get();
  }

  /** The connection on whose behalf SQLite is calling back. */
  static Connection caller() {
    return requireNonNull(current().connection);
  }

  /**
   * Tells the connection what this thread has allocated and freed since the last time. Its next
   * call may be on another thread, so this must follow every call, or run of calls, that does
   * either.
   */
  void settleMemory() {
    long bytes = Memory.getLong(allocatedCounter) - Memory.getLong(freedCounter);
    if (connection != null && bytes != settledBytes) {
      connection.supervisor().allocated(bytes - settledBytes);
    }
    report.add(bytes - settledBytes);
    settledBytes = bytes;
  }

  /**
   * Whether SQLite has recursed too far. Java cannot read the stack pointer, but {@code
   * dl_iterate_phdr} hands its callback the address of one of its local variables.
   */
  boolean isTooDeep() {
    EACH_LIBRARY.call(NOTE_STACK, Memory.NULL);
    return stackPosition < stackFloor;
  }

  static int noteStack(long local) {
    current().stackPosition = local;
    return 1;
  }
}
