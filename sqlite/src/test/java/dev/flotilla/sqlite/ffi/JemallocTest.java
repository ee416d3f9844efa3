package dev.flotilla.sqlite.ffi;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sqlite.Allocator;
import java.lang.foreign.MemorySegment;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class JemallocTest {
  private final long methods = Memory.constant(new long[Allocator.FIELDS]);

  /** SQLite grows into a block, so a size that depended on the heap's past would break replays. */
  @Test
  void sizeDependsOnlyOnTheRequest() {
    Jemalloc.serve(methods);
    RandomGenerator random = new SplittableRandom(1);
    long block = method(0).call(1);
    for (int i = 0; i < 10_000; i++) {
      int bytes = 1 + random.nextInt(1 << random.nextInt(1, 21));
      block = method(2).call(block, bytes);
      long fresh = method(0).call(bytes);
      assertThat(method(3).call(block))
          .isEqualTo(method(3).call(fresh))
          .isBetween((long) bytes, bytes * 5L / 4 + 16);
      method(1).call(fresh);
    }
    method(1).call(block);
  }

  private NativeFunction method(long field) {
    return new NativeFunction(
        MemorySegment.ofAddress(Memory.getLong(methods + field * Memory.WORD_BYTES)));
  }
}
