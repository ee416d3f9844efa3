package dev.flotilla.transfer;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class TransferMemoryTest {
  private static final long MIB = 1 << 20;

  @Test
  void largeTransfersShareOneCeilingAndSmallOnesGoOn() {
    TransferMemory first = new TransferMemory(256 * MIB);
    TransferMemory second = new TransferMemory(256 * MIB);
    first.add(256 * MIB);
    try {
      assertThatThrownBy(() -> second.require(100 * MIB)).hasMessageContaining("other transfers");
      assertThatNoException().isThrownBy(() -> second.require(8 * MIB));
    } finally {
      first.release();
    }
    assertThatNoException().isThrownBy(() -> second.require(256 * MIB));
  }
}
