package dev.flotilla.node.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.limits.guard.MemoryArea;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.junit.jupiter.api.Test;

class ProcessMemoryTest {
  private static final int BYTES = 256 << 20;

  /** The bounds leave room for what other tests of this process free meanwhile. */
  @Test
  void aNetworkBufferCountsOnce() {
    ProcessMemory memory = new ProcessMemory(_ -> 0);
    long before = memory.usedBytes(MemoryArea.DIRECT);
    ByteBuf buffer = ByteBufAllocator.DEFAULT.directBuffer(BYTES);
    long grown = memory.usedBytes(MemoryArea.DIRECT) - before;
    buffer.release();

    assertThat(grown).isBetween(BYTES / 4L, BYTES * 3L / 2);
  }
}
