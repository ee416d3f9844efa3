package dev.flotilla.sqlite.vector;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;

/** Writes the bytes of a {@link VectorBlob}. It rounds as libSQL does, to give the same bytes. */
final class VectorEncoder {
  private static final int FLOAT8_STEPS = 255;

  /** libSQL drops a number's bits below this one before it rounds the number to a half. */
  private static final double LEAST_BIT_FOR_HALF = 0x1p-37;

  private VectorEncoder() {}

  /** The components come from a vector of the type {@code source}. */
  static byte[] encode(double[] components, VectorType source, VectorType type) {
    ByteBuffer out =
        ByteBuffer.allocate(blobBytes(type, components.length)).order(ByteOrder.LITTLE_ENDIAN);
    switch (type) {
      case FLOAT32 -> {
        for (double component : components) {
          out.putFloat((float) component);
        }
        return out.array();
      }
      case FLOAT64 -> out.asDoubleBuffer().put(components);
      case FLOAT1BIT -> putSigns(components, out);
      case FLOAT8 -> putSteps(components, source, out);
      case FLOAT16 -> {
        for (double component : components) {
          double units = Math.floor(Math.abs((float) component) / LEAST_BIT_FOR_HALF);
          double kept = Math.copySign(units * LEAST_BIT_FOR_HALF, component);
          out.putShort(Float.floatToFloat16((float) kept));
        }
      }
      case FLOATB16 -> {
        for (double component : components) {
          out.putShort((short) (Float.floatToIntBits((float) component) >> Short.SIZE));
        }
      }
    }
    return out.put(out.limit() - 1, type.code()).array();
  }

  private static int blobBytes(VectorType type, int dimensions) {
    int data = new Shape(type, dimensions).dataBytes();
    return switch (type) {
      case FLOAT32 -> data;
      case FLOAT1BIT -> (data | 1) + 2;
      case FLOAT8 -> data + 3;
      case FLOAT64, FLOAT16, FLOATB16 -> data + 1;
    };
  }

  private static void putSigns(double[] components, ByteBuffer out) {
    BitSet positive = new BitSet(components.length);
    for (int index = 0; index < components.length; index++) {
      positive.set(index, components[index] > 0);
    }
    out.put(positive.toByteArray());
    out.put(out.limit() - 2, (byte) ((out.limit() - 1) * Byte.SIZE - components.length));
  }

  private static void putSteps(double[] components, VectorType source, ByteBuffer out) {
    float least = components.length == 0 ? 0 : (float) components[0];
    float greatest = least;
    for (double component : components) {
      least = least < component ? least : (float) component;
      greatest = greatest > component ? greatest : (float) component;
    }
    float step = (greatest - least) / FLOAT8_STEPS;
    for (double component : components) {
      float steps =
          source == VectorType.FLOAT64
              ? (float) ((component - least) / step)
              : ((float) component - least) / step;
      out.put((byte) Math.clamp(Math.round(steps), 0, FLOAT8_STEPS));
    }
    int trailer = out.limit() - VectorBlob.FLOAT8_TRAILER_BYTES;
    // Processors differ in the sign of a NaN that they compute, and floatToIntBits drops it.
    out.position(trailer).putInt(Float.floatToIntBits(step)).putFloat(least);
    out.put((byte) 0).put((byte) (trailer - components.length));
  }
}
