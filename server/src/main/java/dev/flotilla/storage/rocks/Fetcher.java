package dev.flotilla.storage.rocks;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.flotilla.runtime.Libc;
import dev.flotilla.storage.Space;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor.DiscardPolicy;
import org.rocksdb.Holder;

/** The threads that read records for the loop, and what tells when the loop would have to wait. */
final class Fetcher implements AutoCloseable {
  /** They only wait. At 5 ms for a record on a network disk, that makes 3,200 a second. */
  private static final int THREADS = 16;

  /** A store that turns cold goes unnoticed for this long. A look takes some microseconds. */
  private static final long LOOK_PERIOD_NANOS = MILLISECONDS.toNanos(20);

  /** The store stays cold for this long after the last read from the disk. */
  private static final long COLD_NANOS = SECONDS.toNanos(10);

  private static final MethodHandle GET_USAGE =
      Libc.function("getrusage", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));

  private static final int USAGE_OF_PROCESS = 0;
  private static final int USAGE_OF_THREAD = 1;

  // Of the kernel's struct rusage.
  private static final int USAGE_FIELDS = 18;
  private static final int BLOCKS_READ_FIELD = 11;
  private static final int BLOCK_BYTES = 512;

  private final Rocks rocks;
  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          THREADS,
          THREADS,
          60,
          SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("fetch-", 1).daemon().factory(),
          new DiscardPolicy());

  private long blocksRead;
  private long lookedNanos = System.nanoTime();
  private long coldUntilNanos = lookedNanos;
  private volatile long loopBlocksRead;

  Fetcher(Rocks rocks) {
    this.rocks = rocks;
    threads.allowCoreThreadTimeOut(true);
  }

  /**
   * RocksDB cannot tell what the kernel has cached, but the kernel counts what the process has had
   * to read. For the loop.
   */
  boolean isCold() {
    long nowNanos = System.nanoTime();
    if (nowNanos - lookedNanos >= LOOK_PERIOD_NANOS) {
      lookedNanos = nowNanos;
      long before = blocksRead;
      blocksRead = blocksRead(USAGE_OF_PROCESS);
      if (blocksRead != before) {
        coldUntilNanos = nowNanos + COLD_NANOS;
        loopBlocksRead = blocksRead(USAGE_OF_THREAD);
      }
    }
    return nowNanos - coldUntilNanos < 0;
  }

  /** What the loop has had to read from the disk itself, by the last look. */
  long loopBytesRead() {
    return loopBlocksRead * BLOCK_BYTES;
  }

  private static long blocksRead(int who) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment usage = arena.allocate(JAVA_LONG, USAGE_FIELDS);
      Libc.call(GET_USAGE, who, usage);
      return usage.getAtIndex(JAVA_LONG, BLOCKS_READ_FIELD);
    }
  }

  Executor threads() {
    return threads;
  }

  /**
   * RocksDB looks only in its memory. If that does not settle it, it gives no value, or an empty
   * one if it is an index that is missing.
   */
  boolean needsDisk(Space space, byte[] key) {
    Holder<byte[]> value = new Holder<>();
    return rocks.db().keyMayExist(rocks.family(space), key, value)
        && (value.getValue() == null || value.getValue().length == 0);
  }

  @Override
  public void close() {
    threads.close();
  }
}
