package dev.flotilla.runtime.netty;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Lets an epoll listener accept many connections in one turn of its loop. Netty's takes only one,
 * whatever its settings, because it mistakes the new descriptor for a short read. Slow turns make
 * clients open more connections, and those would wait in the kernel for seconds, where their
 * requests can be neither served nor refused.
 */
final class BurstAccepts extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int PER_TURN = 256;

  BurstAccepts() {
    super(PER_TURN);
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return 0; // A listener reads no bytes.
      }

      @Override
      public boolean continueReading(UncheckedBooleanSupplier moreData) {
        return super.continueReading(UncheckedBooleanSupplier.TRUE_SUPPLIER);
      }
    };
  }
}
