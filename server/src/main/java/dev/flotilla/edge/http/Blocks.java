package dev.flotilla.edge.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Bytes in pooled blocks off the heap. On it, a collection would copy megabytes of them, or the
 * loop would stop to clear an array that is too large for that.
 */
final class Blocks extends OutputStream {
  private static final int BLOCK_BYTES = 64 << 10;

  private final Deque<ByteBuf> blocks = new ArrayDeque<>();

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    add(ByteBuffer.wrap(bytes, offset, length));
  }

  void add(ByteBuffer bytes) {
    while (bytes.hasRemaining()) {
      if (blocks.isEmpty() || !blocks.getLast().isWritable()) {
        blocks.add(ByteBufAllocator.DEFAULT.directBuffer(BLOCK_BYTES, BLOCK_BYTES));
      }
      int length = Math.min(bytes.remaining(), blocks.getLast().writableBytes());
      blocks.getLast().writeBytes(bytes.slice(bytes.position(), length));
      bytes.position(bytes.position() + length);
    }
  }

  /** Not a copy, so neither it nor any part of it may be used after {@link #release}. */
  ByteString view() {
    return ByteString.copyFrom(
        blocks.stream().map(block -> UnsafeByteOperations.unsafeWrap(block.nioBuffer())).toList());
  }

  int size() {
    return blocks.stream().mapToInt(ByteBuf::readableBytes).sum();
  }

  boolean isEmpty() {
    return blocks.isEmpty();
  }

  /** Gives the first block to the caller, who must release it. */
  ByteBuf take() {
    return blocks.removeFirst();
  }

  void release() {
    blocks.forEach(ByteBuf::release);
    blocks.clear();
  }
}
