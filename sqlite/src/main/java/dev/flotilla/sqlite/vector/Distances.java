package dev.flotilla.sqlite.vector;

import static dev.flotilla.sqlite.SqlFunction.error;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;

/** Measures distances, in arrays that it keeps between calls. One thread uses it at a time. */
public final class Distances {
  private final FloatSums sums = new FloatSums();
  private float[] left = {};
  private float[] right = {};

  /** The distance is NaN where there is none, as for the cosine of a vector of zeros. */
  public float between(VectorBlob a, VectorBlob b, Metric metric) {
    checkComparable(a.shape(), b.shape(), metric);
    return switch (a.shape().type()) {
      case FLOAT1BIT -> differingBits(a.bytes(), b.bytes(), a.shape().dimensions());
      case FLOAT64 -> (float) betweenDoubles(a.toDoubles(), b.toDoubles(), metric);
      case FLOAT32, FLOAT8, FLOAT16, FLOATB16 -> (float) betweenFloats(a, b, metric);
    };
  }

  private static void checkComparable(Shape a, Shape b, Metric metric) {
    if (a.type() != b.type()) {
      throw error(
          "vector_distance: vectors must have the same type: %s != %s"
              .formatted(a.type().code(), b.type().code()));
    }
    if (a.dimensions() != b.dimensions()) {
      throw error(
          "vector_distance: vectors must have the same length: %s != %s"
              .formatted(a.dimensions(), b.dimensions()));
    }
    if (metric == Metric.L2 && a.type() == VectorType.FLOAT1BIT) {
      throw error("vector_distance: l2 distance is not supported for float1bit vectors");
    }
  }

  private double betweenFloats(VectorBlob a, VectorBlob b, Metric metric) {
    int count = a.shape().dimensions();
    if (left.length < count) {
      left = new float[count];
      right = new float[count];
    }
    a.copyTo(left);
    b.copyTo(right);
    return switch (metric) {
      case L2 -> Math.sqrt(sums.ofSquaredDifferences(left, right, count));
      case COSINE ->
          cosineDistance(
              sums.ofProducts(left, right, count),
              sums.ofProducts(left, left, count),
              sums.ofProducts(right, right, count));
    };
  }

  private static double betweenDoubles(double[] a, double[] b, Metric metric) {
    double products = 0;
    double squaresOfA = 0;
    double squaresOfB = 0;
    double squaredDifferences = 0;
    for (int index = 0; index < a.length; index++) {
      products += a[index] * b[index];
      squaresOfA += a[index] * a[index];
      squaresOfB += b[index] * b[index];
      squaredDifferences += (a[index] - b[index]) * (a[index] - b[index]);
    }
    return switch (metric) {
      case L2 -> Math.sqrt(squaredDifferences);
      case COSINE -> cosineDistance(products, squaresOfA, squaresOfB);
    };
  }

  private static double cosineDistance(double products, double squaresOfA, double squaresOfB) {
    return 1 - products / Math.sqrt(squaresOfA * squaresOfB);
  }

  private static int differingBits(MemorySegment a, MemorySegment b, int dimensions) {
    int length = Math.ceilDiv(dimensions, Byte.SIZE);
    int count = 0;
    int at = 0;
    for (; at + Long.BYTES <= length; at += Long.BYTES) {
      count += Long.bitCount(a.get(JAVA_LONG_UNALIGNED, at) ^ b.get(JAVA_LONG_UNALIGNED, at));
    }
    for (; at < length; at++) {
      count += Integer.bitCount((a.get(JAVA_BYTE, at) ^ b.get(JAVA_BYTE, at)) & 0xff);
    }
    return count;
  }
}
