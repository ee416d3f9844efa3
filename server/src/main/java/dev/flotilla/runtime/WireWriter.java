package dev.flotilla.runtime;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Adds protobuf fields to a buffer, with no message built first. Given the same fields in the same
 * order, it writes the bytes that the library would.
 */
public final class WireWriter {
  static final VarHandle FIXED64 =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private WireWriter() {}

  /** An unsigned or plain integer, or a boolean as 0 or 1. */
  public static void number(Buffer out, int field, long value) {
    tag(out, field, WIRETYPE_VARINT);
    varint(out, value);
  }

  public static void signed(Buffer out, int field, long value) {
    number(out, field, CodedOutputStream.encodeZigZag64(value));
  }

  public static void fixed(Buffer out, int field, long value) {
    tag(out, field, WIRETYPE_FIXED64);
    int at = out.extend(Long.BYTES);
    FIXED64.set(out.array(), at, value);
  }

  public static void real(Buffer out, int field, double value) {
    fixed(out, field, Double.doubleToRawLongBits(value));
  }

  public static void bytes(Buffer out, int field, byte[] bytes, int from, int until) {
    header(out, field, until - from);
    out.put(bytes, from, until);
  }

  public static void bytes(Buffer out, int field, byte[] bytes) {
    bytes(out, field, bytes, 0, bytes.length);
  }

  /** The string, bytes or message at which {@code reader} stands. */
  public static void copy(Buffer out, int field, WireReader reader) {
    bytes(out, field, reader.array(), reader.from(), reader.until());
  }

  public static void string(Buffer out, int field, String value) {
    bytes(out, field, value.getBytes(UTF_8));
  }

  public static void message(Buffer out, int field, MessageLite message) {
    bytes(out, field, message.toByteArray());
  }

  /** Starts a field whose {@code length} bytes the caller adds next. */
  public static void header(Buffer out, int field, int length) {
    tag(out, field, WIRETYPE_LENGTH_DELIMITED);
    varint(out, length);
  }

  /** Starts a field whose length is not known yet. The result is for {@link #end}. */
  public static int begin(Buffer out, int field) {
    tag(out, field, WIRETYPE_LENGTH_DELIMITED);
    return beginDelimited(out);
  }

  /** Like {@link #begin}, for a message in a stream of them, which has a length but no tag. */
  public static int beginDelimited(Buffer out) {
    return out.put(0).size();
  }

  /** One byte was left for the length, so a content of over 127 bytes is moved to make room. */
  public static void end(Buffer out, int start) {
    int length = out.size() - start;
    if (length > Byte.MAX_VALUE) {
      int more = CodedOutputStream.computeUInt32SizeNoTag(length) - 1;
      out.extend(more);
      System.arraycopy(out.array(), start, out.array(), start + more, length);
    }
    varintAt(out.array(), start - 1, length);
  }

  private static void tag(Buffer out, int field, int wireType) {
    varint(out, field << 3 | wireType);
  }

  private static void varint(Buffer out, long value) {
    if (value >>> 7 == 0) {
      out.put((int) value);
    } else {
      int at = out.extend(CodedOutputStream.computeUInt64SizeNoTag(value));
      varintAt(out.array(), at, value);
    }
  }

  private static void varintAt(byte[] bytes, int offset, long value) {
    int at = offset;
    long rest = value;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      bytes[at++] = (byte) (rest | 0x80);
    }
    bytes[at] = (byte) rest;
  }
}
