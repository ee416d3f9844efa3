package dev.flotilla.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.limits.FairPool;
import org.junit.jupiter.api.Test;

class TransferMemoryTest {
  private static final long MIB = 1 << 20;

  @Test
  void largeTransfersShareOnePoolWithStatementsAndSmallOnesGoOn() {
    FairPool pool = new FairPool(768 * MIB);
    TransferMemory transfer = new TransferMemory(pool, 256 * MIB);
    assertThat(pool.draw(/* account= */ 1, 512 * MIB)).isTrue();

    assertThatThrownBy(() -> transfer.require(256 * MIB)).hasMessageContaining("other transfers");
    assertThatNoException().isThrownBy(() -> new TransferMemory(pool, 256 * MIB).require(8 * MIB));

    pool.giveBack(1, 512 * MIB);
    transfer.require(256 * MIB);
    assertThat(pool.draw(1, 512 * MIB)).isFalse();
    transfer.release();
    assertThat(pool.draw(1, 512 * MIB)).isTrue();
  }
}
