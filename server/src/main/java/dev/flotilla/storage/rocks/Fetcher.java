package dev.flotilla.storage.rocks;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.flotilla.runtime.Libc;
import dev.flotilla.runtime.Loop;
import dev.flotilla.storage.Space;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor.DiscardPolicy;
import org.rocksdb.Holder;

/** Brings records into RocksDB's cache on threads of its own, so that the loop need not wait. */
final class Fetcher implements AutoCloseable {
  /** They only wait. At 5 ms for a record on a network disk, that makes 3,200 a second. */
  private static final int THREADS = 16;

  /** The store stays cold for this many looks after the last read from the disk. */
  private static final int COLD_LOOKS = 20;

  private static final MethodHandle GET_USAGE =
      Libc.function("getrusage", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));

  // Of the kernel's struct rusage.
  private static final int USAGE_FIELDS = 18;
  private static final int BLOCKS_READ_FIELD = 11;

  private final Rocks rocks;
  private final RocksTables tables;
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
  private int quietLooks = COLD_LOOKS;
  private volatile boolean isCold;

  Fetcher(Rocks rocks, RocksTables tables) {
    this.rocks = rocks;
    this.tables = tables;
    threads.allowCoreThreadTimeOut(true);
  }

  boolean isCold() {
    return isCold;
  }

  /**
   * RocksDB cannot tell what the kernel has cached, but the kernel counts what the process has had
   * to read. For one thread at a time.
   */
  void look() {
    long before = blocksRead;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment usage = arena.allocate(JAVA_LONG, USAGE_FIELDS);
      Libc.call(GET_USAGE, /* RUSAGE_SELF */ 0, usage);
      blocksRead = usage.getAtIndex(JAVA_LONG, BLOCKS_READ_FIELD);
    }
    quietLooks = blocksRead == before ? Math.min(quietLooks + 1, COLD_LOOKS) : 0;
    isCold = quietLooks < COLD_LOOKS;
  }

  /** A read that fails has stopped the node. */
  CompletableFuture<Void> fetch(Space space, List<byte[]> keys, Loop loop) {
    CompletableFuture<?>[] reads =
        keys.stream()
            .filter(key -> needsDisk(space, key))
            .map(key -> CompletableFuture.supplyAsync(() -> tables.get(space, key), threads))
            .toArray(CompletableFuture<?>[]::new);
    return reads.length == 0
        ? completedFuture(null)
        : CompletableFuture.allOf(reads).whenCompleteAsync((_, _) -> {}, loop);
  }

  /** RocksDB looks only in its memory, and gives no value if that does not settle it. */
  private boolean needsDisk(Space space, byte[] key) {
    Holder<byte[]> value = new Holder<>();
    return rocks.db().keyMayExist(rocks.family(space), key, value) && value.getValue() == null;
  }

  @Override
  public void close() {
    threads.close();
  }
}
