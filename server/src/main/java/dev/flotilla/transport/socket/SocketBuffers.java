package dev.flotilla.transport.socket;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/**
 * The buffers that all of a loop's connections to peers use in turn. They stay in the processor's
 * cache, and a small message needs nothing from Netty's allocator.
 */
public final class SocketBuffers {
  private static final int SCRATCH_BYTES = 128 << 10;
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int MAX_SPARE_BLOCKS = 16;

  private static final FastThreadLocal<SocketBuffers> OF_THREAD =
      new FastThreadLocal<>() {
        @Override
        protected SocketBuffers initialValue() {
          return new SocketBuffers();
        }

        @Override
        protected void onRemoval(SocketBuffers ended) {
          ended.spareBlocks.forEach(ByteBuf::release);
        }
      };

  /** One piece of memory, which a TLS engine fills as {@code space} and Netty reads as a buffer. */
  static final class Scratchpad {
    final ByteBuffer space = ByteBuffer.allocateDirect(SCRATCH_BYTES);
    private final ByteBuf view = Unpooled.wrappedBuffer(space);

    /** What has been put into {@link #space}. It is valid until more is. */
    ByteBuf drain() {
      view.setIndex(0, space.position());
      space.clear();
      return view;
    }
  }

  final Scratchpad decrypted = new Scratchpad();
  final Scratchpad encrypted = new Scratchpad();

  private final ArrayDeque<ByteBuf> spareBlocks = new ArrayDeque<>();

  private SocketBuffers() {}

  public static SocketBuffers ofThisThread() {
    return OF_THREAD.get();
  }

  /** An empty buffer with room for at least this much. */
  public ByteBuf take(int bytes) {
    ByteBuf spare = bytes <= BLOCK_BYTES ? spareBlocks.pollLast() : null;
    return spare != null
        ? spare
        : ByteBufAllocator.DEFAULT.directBuffer(Math.max(BLOCK_BYTES, bytes));
  }

  public void giveBack(ByteBuf buffer) {

    if (buffer.capacity() == BLOCK_BYTES && spareBlocks.size() < MAX_SPARE_BLOCKS) {
      spareBlocks.addLast(buffer.clear());
    } else {
      buffer.release();
    }
  }
}
