package dev.flotilla.runtime;

import static java.util.Objects.checkIndex;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.util.Arrays;

/**
 * A growing array of bytes that is filled again and again, so that a query allocates nothing. One
 * thread uses it at a time.
 */
public final class Buffer {
  /** An array of more than this is let go when the buffer is cleared. */
  public static final int KEPT_BYTES = 64 << 10;

  private static final int FIRST_BYTES = 256;
  private static final byte[] NONE = {};

  private byte[] array = NONE;
  private int size;

  /** A full buffer that owns {@code bytes}. */
  public static Buffer wrap(byte[] bytes) {
    Buffer buffer = new Buffer();
    buffer.array = bytes;
    buffer.size = bytes.length;
    return buffer;
  }

  public static Buffer of(MessageLite message) {
    return wrap(message.toByteArray());
  }

  /** The bytes are its first {@link #size}. Whatever adds to the buffer may replace it. */
  public byte[] array() {
    return array;
  }

  public int size() {
    return size;
  }

  public Buffer clear() {
    size = 0;
    if (array.length > KEPT_BYTES) {
      array = NONE;
    }
    return this;
  }

  /** Forgets all but the first {@code kept} bytes. */
  public void truncate(int kept) {
    size = checkIndex(kept, size + 1);
  }

  /** Adds {@code count} bytes for the caller to fill in, and gives the offset of the first. */
  public int extend(int count) {
    int start = size;
    if (count > array.length - start) {
      grow(count);
    }
    size = start + count;
    return start;
  }

  /** Makes room for {@code count} more bytes at once, which spares a large buffer its copies. */
  public Buffer reserve(int count) {
    truncate(extend(count));
    return this;
  }

  public Buffer put(int value) {
    int at = extend(1);
    array[at] = (byte) value;
    return this;
  }

  public Buffer put(byte[] bytes) {
    return put(bytes, 0, bytes.length);
  }

  public Buffer put(byte[] bytes, int from, int until) {
    int at = extend(until - from);
    System.arraycopy(bytes, from, array, at, until - from);
    return this;
  }

  public Buffer put(ByteString bytes) {
    int at = extend(bytes.size());
    bytes.copyTo(array, at);
    return this;
  }

  /** Moves the bytes to a buffer that nobody else uses, and leaves this one empty. */
  public Buffer take() {
    Buffer taken = share();
    clear();
    return taken;
  }

  /**
   * The same bytes, for a reader that may outlast this buffer's next {@link #clear}. A large array
   * is not copied, since clearing lets it go.
   */
  public Buffer share() {
    Buffer shared = wrap(array.length > KEPT_BYTES ? array : Arrays.copyOf(array, size));
    shared.size = size;
    return shared;
  }

  /**
   * The bytes of {@code other}, which is then used again: copied here if they are few, or taken.
   */
  public Buffer keep(Buffer other) {
    return other.size > Pool.KEPT_BYTES ? other.take() : clear().put(other.array, 0, other.size);
  }

  /** A copy. */
  public ByteString toByteString() {
    return ByteString.copyFrom(array, 0, size);
  }

  private void grow(int more) {
    int needed = Math.addExact(size, more);
    array = Arrays.copyOf(array, Math.max(FIRST_BYTES, Math.max(needed, needed + size / 2)));
  }
}
