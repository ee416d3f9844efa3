package dev.flotilla.sqlite.vector;

import static dev.flotilla.sqlite.SqlFunction.error;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_FLOAT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import com.google.common.base.Ascii;
import dev.flotilla.sqlite.error.SqliteException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * A view of a well-formed vector in libSQL's binary form. Numbers are little-endian, as they are on
 * every machine that Flotilla runs on. A blob of even length holds float32 components and nothing
 * else. Any other ends with its type's code, and has this before it:
 *
 * <ul>
 *   <li>One bit: a bit for each component, lowest first; a zero byte if those bytes are even in
 *       number; and a byte that counts the bits so far that are no component, with its own.
 *   <li>Float8: a byte for each component, padded to a multiple of four; the step and the least
 *       value, as float32; a zero byte; and the padding's length.
 *   <li>The other types: the components.
 * </ul>
 */
public record VectorBlob(Shape shape, MemorySegment bytes) {
  /** What follows the padded components of a float8 vector. */
  static final int FLOAT8_TRAILER_BYTES = 2 * Float.BYTES + 3;

  private static final VectorType[] TYPES = VectorType.values();

  /** Throws if the bytes are no vector. */
  public static VectorBlob of(MemorySegment bytes) {
    int length = (int) bytes.byteSize() & ~1;
    boolean hasCode = bytes.byteSize() > length;
    VectorType type = hasCode ? typeOf(unsigned(bytes, length)) : VectorType.FLOAT32;
    int dimensions = hasCode ? dimensionsOf(type, bytes, length) : length / Float.BYTES;
    if (dimensions > Shape.MAX_DIMENSIONS) {
      throw error("vector: max size exceeded: " + dimensions + " > " + Shape.MAX_DIMENSIONS);
    }
    if (!hasCode && length % Float.BYTES != 0) {
      throw error(
          "vector: unexpected data part size: type=1, dims=%s, %s != %s"
              .formatted(dimensions, length, dimensions * Float.BYTES));
    }
    return new VectorBlob(new Shape(type, dimensions), bytes);
  }

  /** Throws if the text is no vector. */
  public static VectorBlob ofText(MemorySegment utf8, VectorType type) {
    return of(MemorySegment.ofArray(VectorEncoder.encode(VectorText.parse(utf8), type, type)));
  }

  private static VectorType typeOf(int code) {
    if (code < 1 || code > TYPES.length) {
      throw error("vector: unexpected binary type: " + code);
    }
    return TYPES[code - 1];
  }

  /** The length is that of the blob without its type's code. */
  private static int dimensionsOf(VectorType type, MemorySegment bytes, int length) {
    return switch (type) {
      case FLOAT32 -> wholeComponents(type, length, Float.BYTES);
      case FLOAT64 -> wholeComponents(type, length, Double.BYTES);
      case FLOAT16, FLOATB16 -> length / Short.BYTES;
      case FLOAT1BIT -> {
        if (length == 0) {
          throw badLength(type, "2 and not be empty", length);
        }
        yield withoutPadding(length * Byte.SIZE, unsigned(bytes, length - 1));
      }
      case FLOAT8 -> {
        if (length == 0) {
          throw badLength(type, "2 and has at least 2 bytes", length);
        }
        int padding = unsigned(bytes, length - 1);
        int places = length + 1 - FLOAT8_TRAILER_BYTES;
        if (places % Float.BYTES != 0 || padding >= Float.BYTES) {
          throw badPadding();
        }
        yield withoutPadding(places, padding);
      }
    };
  }

  private static int wholeComponents(VectorType type, int length, int componentBytes) {
    if (length % componentBytes != 0) {
      throw badLength(type, String.valueOf(componentBytes), length);
    }
    return length / componentBytes;
  }

  private static int withoutPadding(int places, int padding) {
    if (padding > places) {
      throw badPadding();
    }
    return places - padding;
  }

  private static SqliteException badLength(VectorType type, String rule, int length) {
    String optional = type == VectorType.FLOAT32 ? "optional " : "";
    return error(
        "vector: %s vector blob length must be divisible by %s (excluding %s'type'-byte): length=%s"
            .formatted(Ascii.toLowerCase(type.name()), rule, optional, length));
  }

  private static SqliteException badPadding() {
    return error("vector: unexpected data part size: the padding does not fit the blob's length");
  }

  /** The blob of the same vector in a type, which may hold it less exactly. */
  public byte[] convertTo(VectorType type) {
    if (type != shape.type()) {
      return VectorEncoder.encode(toDoubles(), shape.type(), type);
    }
    long length = type == VectorType.FLOAT32 ? bytes.byteSize() & ~1L : bytes.byteSize();
    return bytes.asSlice(0, length).toArray(JAVA_BYTE);
  }

  double[] toDoubles() {
    int count = shape.dimensions();
    if (shape.type() == VectorType.FLOAT64) {
      return bytes.asSlice(0, (long) count * Double.BYTES).toArray(JAVA_DOUBLE_UNALIGNED);
    }
    float[] floats = new float[count];
    copyTo(floats);
    double[] doubles = new double[count];
    // Processors differ in the sign of a NaN that they compute, as for a float8 of infinite range.
    Arrays.setAll(doubles, index -> Float.isNaN(floats[index]) ? Double.NaN : floats[index]);
    return doubles;
  }

  /** Puts the components at the start of an array. Only those of float64 lose digits. */
  void copyTo(float[] floats) {
    int count = shape.dimensions();
    switch (shape.type()) {
      case FLOAT32 -> MemorySegment.copy(bytes, JAVA_FLOAT_UNALIGNED, 0, floats, 0, count);
      case FLOAT64 -> {
        for (int index = 0; index < count; index++) {
          floats[index] = (float) bytes.getAtIndex(JAVA_DOUBLE_UNALIGNED, index);
        }
      }
      case FLOAT1BIT -> {
        for (int index = 0; index < count; index++) {
          floats[index] = ((unsigned(bytes, index / Byte.SIZE) >> (index % Byte.SIZE)) & 1) * 2 - 1;
        }
      }
      case FLOAT8 -> {
        long trailer = bytes.byteSize() - FLOAT8_TRAILER_BYTES;
        float step = bytes.get(JAVA_FLOAT_UNALIGNED, trailer);
        float least = bytes.get(JAVA_FLOAT_UNALIGNED, trailer + Float.BYTES);
        for (int index = 0; index < count; index++) {
          floats[index] = step * unsigned(bytes, index) + least;
        }
      }
      case FLOAT16 -> {
        for (int index = 0; index < count; index++) {
          floats[index] = Float.float16ToFloat(bytes.getAtIndex(JAVA_SHORT_UNALIGNED, index));
        }
      }
      case FLOATB16 -> {
        for (int index = 0; index < count; index++) {
          floats[index] =
              Float.intBitsToFloat(bytes.getAtIndex(JAVA_SHORT_UNALIGNED, index) << Short.SIZE);
        }
      }
    }
  }

  private static int unsigned(MemorySegment bytes, int offset) {
    return Byte.toUnsignedInt(bytes.get(JAVA_BYTE, offset));
  }
}
