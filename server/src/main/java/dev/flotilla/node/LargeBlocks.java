package dev.flotilla.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.flotilla.runtime.Libc;
import java.lang.foreign.FunctionDescriptor;

/**
 * The C library maps a large block apart, and gives it back when it is freed. But it then raises
 * its idea of large, up to 32 MiB, and keeps such blocks for good. See journal/allocator.md.
 */
public final class LargeBlocks {
  private static final int M_MMAP_THRESHOLD = -3;
  private static final int LARGE_BYTES = 128 << 10;

  private LargeBlocks() {}

  /** Holds the threshold where it starts. */
  public static void alwaysGiveBack() {
    Libc.call(
        Libc.function("mallopt", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT)),
        M_MMAP_THRESHOLD,
        LARGE_BYTES);
  }
}
