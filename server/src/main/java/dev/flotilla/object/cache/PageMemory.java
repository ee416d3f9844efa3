package dev.flotilla.object.cache;

import static com.google.common.base.Preconditions.checkState;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.flotilla.runtime.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * The {@link PageCache}'s native memory. It takes room only where it has been written, and lies on
 * huge pages, which halve the cost of reaching a cold one.
 */
final class PageMemory {
  private static final int READ_WRITE = 0x3;
  private static final int PRIVATE_ANONYMOUS_UNRESERVED = 0x2 | 0x20 | 0x4000;
  private static final long FAILED = -1;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final long HUGE_PAGE_BYTES = 2 << 20;

  private static final MethodHandle MAP =
      Libc.function(
          "mmap",
          FunctionDescriptor.of(
              JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final MethodHandle UNMAP =
      Libc.function("munmap", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG));
  private static final MethodHandle ADVISE =
      Libc.function("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

  private final MemorySegment all;

  @SuppressWarnings("restricted") // The mapping has that size.
  PageMemory(long bytes) {
    long address =
        Libc.callForLong(MAP, 0L, bytes, READ_WRITE, PRIVATE_ANONYMOUS_UNRESERVED, -1, 0L);
    checkState(address != FAILED, "cannot map %s bytes for the cache of pages", bytes);
    this.all =
        MemorySegment.ofAddress(address)
            .reinterpret(bytes, Arena.ofAuto(), start -> Libc.call(UNMAP, start, bytes));
    Libc.call(ADVISE, all, bytes, MADV_HUGEPAGE); // It fails where Linux has none.
  }

  MemorySegment slice(long offset, int bytes) {
    return all.asSlice(offset, bytes);
  }

  /** Gives the memory past {@code keptBytes} back to the system, until it is written again. */
  void releaseAfter(long keptBytes) {
    long start = Math.ceilDiv(keptBytes, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
    if (start < all.byteSize()) {
      Libc.call(ADVISE, all.asSlice(start), all.byteSize() - start, MADV_DONTNEED);
    }
  }
}
