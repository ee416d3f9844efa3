package dev.flotilla.runtime;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;

/**
 * Steps through the fields of one protobuf message where it lies, and allocates nothing. It is for
 * messages that a node has written: bad bytes are a broken invariant. A nested message takes a
 * second reader, or this one if the outer message is done with.
 */
public final class WireReader {
  private static final byte[] NONE = {};

  private byte[] bytes = NONE;
  private int start;
  private int position;
  private int end;

  // The current field.
  private int field;
  private long value;
  private int from;

  public WireReader open(Buffer message) {
    return open(message.array(), 0, message.size());
  }

  public WireReader open(byte[] bytes, int from, int until) {
    this.bytes = bytes;
    this.start = from;
    this.position = from;
    this.end = until;
    return this;
  }

  /** Opens the message in the field at which {@code outer} stands. */
  public WireReader enter(WireReader outer) {
    return open(outer.bytes, outer.from, outer.position);
  }

  /** Goes back to before the first field. */
  public WireReader rewind() {
    position = start;
    return this;
  }

  /** Lets go of the message, which may be large. */
  public void close() {
    open(NONE, 0, 0);
  }

  /** Moves to the next field. False at the end of the message. */
  public boolean next() {
    if (position >= end) {
      return false;
    }
    int tag = (int) readVarint();
    field = WireFormat.getTagFieldNumber(tag);
    switch (WireFormat.getTagWireType(tag)) {
      case WIRETYPE_VARINT -> value = readVarint();
      case WIRETYPE_LENGTH_DELIMITED -> skip((int) readVarint());
      case WIRETYPE_FIXED64 -> {
        skip(Long.BYTES);
        value = (long) WireWriter.FIXED64.get(bytes, from);
      }
      case WIRETYPE_FIXED32 -> skip(Integer.BYTES);
      default -> throw malformed();
    }
    return true;
  }

  /** Moves to the next field with this number. False at the end of the message. */
  public boolean next(int number) {
    while (next()) {
      if (field == number) {
        return true;
      }
    }
    return false;
  }

  /** Moves to the message's first field with this number, which it must have. */
  public WireReader require(int number) {
    if (!rewind().next(number)) {
      throw malformed();
    }
    return this;
  }

  /** How many of the message's fields have this number. It leaves the reader before the first. */
  public int count(int number) {
    int count = 0;
    for (rewind(); next(number); ) {
      count++;
    }
    rewind();
    return count;
  }

  public int field() {
    return field;
  }

  /** An unsigned, plain or fixed integer, or a boolean as 0 or 1. */
  public long number() {
    return value;
  }

  /** The same of the message's first field with this number, or 0 if it has none. */
  public long number(int number) {
    return rewind().next(number) ? value : 0;
  }

  public long signed() {
    return CodedInputStream.decodeZigZag64(value);
  }

  public double real() {
    return Double.longBitsToDouble(value);
  }

  /**
   * The array in which a string, bytes or a message lie, between {@link #from} and {@link #until}.
   */
  public byte[] array() {
    return bytes;
  }

  public int from() {
    return from;
  }

  public int until() {
    return position;
  }

  public String string() {
    return new String(bytes, from, position - from, UTF_8);
  }

  private void skip(int length) {
    if (length < 0 || length > end - position) {
      throw malformed();
    }
    from = position;
    position += length;
  }

  private long readVarint() {
    long result = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[position++];
      result |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return result;
      }
    }
  }

  private static IllegalStateException malformed() {
    return new IllegalStateException("a node has written a malformed message");
  }
}
