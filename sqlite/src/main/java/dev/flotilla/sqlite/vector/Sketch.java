package dev.flotilla.sqlite.vector;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;

/**
 * A vector that has been rotated, and rounded to small whole multiples of one step. A vector index
 * holds each row's, from which a {@link SketchFilter} rules most rows out without reading them.
 *
 * <p>This is a stored format. SQLite finds an index's entry by computing it again, so the same
 * vector must give the same bytes in every release. They are little-endian words of 32 bits: the
 * codes, and then the step, the length and the error as floats. With {@code n} words of codes, word
 * {@code i} holds codes {@code i}, {@code i + n} and so on, from its highest bits down.
 *
 * @param length that of the vector
 * @param error the length of what the rounding has taken from it
 */
record Sketch(int[] codes, double step, double length, double error) {
  /** With more, an index's entry would spill into a page of its own. */
  private static final int MAX_CODE_BITS = 976 * Byte.SIZE;

  /** Past these lengths, sums of float32 squares overflow or lose their digits. */
  private static final double LEAST_LENGTH = 1e-12;

  private static final double GREATEST_LENGTH = 1e12;

  /** The bits of each stored code, or 0 if a sketch would be too coarse or save nothing. */
  static int bitsFor(Shape shape) {
    if (shape.type() == VectorType.FLOAT1BIT || shape.type() == VectorType.FLOAT8) {
      return 0;
    }
    return shape.dimensions() * 8 <= MAX_CODE_BITS
        ? 8
        : shape.dimensions() * 4 <= MAX_CODE_BITS ? 4 : 0;
  }

  static int wordsFor(Shape shape) {
    return Math.ceilDiv(shape.dimensions() * bitsFor(shape), Integer.SIZE);
  }

  /** What an index holds for a vector. It is empty if the vector has no sketch. */
  static byte[] toStore(VectorBlob vector) {
    int bits = bitsFor(vector.shape());
    Optional<Sketch> sketch = bits == 0 ? Optional.empty() : of(vector, bits);
    return sketch.map(it -> it.pack(bits, wordsFor(vector.shape()))).orElse(new byte[0]);
  }

  /** Empty if the vector's length is zero, extreme or no number. */
  static Optional<Sketch> of(VectorBlob vector, int bits) {
    double[] components = vector.toDoubles();
    rotate(components);
    double squares = 0;
    for (double component : components) {
      squares += component * component;
    }
    double length = Math.sqrt(squares);
    if (!(length >= LEAST_LENGTH && length <= GREATEST_LENGTH)) {
      return Optional.empty();
    }
    // The range, in standard deviations, that about minimizes the error for normal components.
    double deviations = 1 + 0.375 * bits;
    int greatestCode = (1 << (bits - 1)) - 1;
    double step = deviations * length / Math.sqrt(components.length) / greatestCode;
    int[] codes = new int[components.length];
    double squaredError = 0;
    for (int index = 0; index < codes.length; index++) {
      codes[index] = Math.clamp(Math.round(components[index] / step), -greatestCode, greatestCode);
      double lost = components[index] - codes[index] * step;
      squaredError += lost * lost;
    }
    return Optional.of(new Sketch(codes, step, length, Math.sqrt(squaredError)));
  }

  /**
   * Many embeddings have a few very large components, which would round badly. This spreads them
   * over the others, and keeps all lengths and angles: it flips scattered signs, and then applies
   * the Walsh-Hadamard transform to the largest blocks that divide the vector.
   */
  private static void rotate(double[] components) {
    int block = Integer.lowestOneBit(components.length);
    double scale = 1 / Math.sqrt(block);
    for (int index = 0; index < components.length; index++) {
      components[index] *= index * index * 0x9e3779b9 < 0 ? -scale : scale;
    }
    for (int half = 1; half < block; half *= 2) {
      for (int start = 0; start < components.length; start += 2 * half) {
        for (int index = start; index < start + half; index++) {
          double other = components[index + half];
          components[index + half] = components[index] - other;
          components[index] += other;
        }
      }
    }
  }

  private byte[] pack(int bits, int wordCount) {
    ByteBuffer out =
        ByteBuffer.allocate((wordCount + 3) * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    for (int first = 0; first < wordCount; first++) {
      int word = 0;
      for (int index = first, used = 0; index < codes.length; index += wordCount, used += bits) {
        word |= (codes[index] << (Integer.SIZE - bits)) >>> used;
      }
      out.putInt(word);
    }
    return out.putFloat((float) step).putFloat((float) length).putFloat((float) error).array();
  }
}
