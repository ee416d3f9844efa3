package dev.flotilla.sqlite.vector;

/**
 * Sums over the components of two vectors, in one fixed order. One thread uses it at a time.
 *
 * <p>Term {@code i} is added to lane {@code i % LANES}, and then the lanes are added up. Each
 * running sum is stored {@code LANES} places after the one that it continues, so neighbouring steps
 * of a loop do not depend on each other, and the JIT compiles the loop to vector instructions. Java
 * forbids it to reorder or fuse the arithmetic, so the result has the same bits on any processor
 * and in any tier. Databases store and index distances: never change the order.
 *
 * <p>journal/vectors.md says why this does not use the incubating Vector API.
 */
final class FloatSums {
  private static final int LANES = 32;

  /** The first {@code LANES} are always zero. */
  private float[] runningSums = new float[LANES];

  float ofProducts(float[] a, float[] b, int count) {
    float[] sums = roomFor(count);
    for (int index = 0; index < count; index++) {
      sums[index + LANES] = sums[index] + a[index] * b[index];
    }
    return addLanes(sums, count);
  }

  float ofSquaredDifferences(float[] a, float[] b, int count) {
    float[] sums = roomFor(count);
    for (int index = 0; index < count; index++) {
      float difference = a[index] - b[index];
      sums[index + LANES] = sums[index] + difference * difference;
    }
    return addLanes(sums, count);
  }

  private float[] roomFor(int count) {
    if (runningSums.length < count + LANES) {
      runningSums = new float[count + LANES];
    }
    return runningSums;
  }

  private static float addLanes(float[] sums, int first) {
    float total = 0;
    for (int lane = first; lane < first + LANES; lane += 4) {
      total += sums[lane] + sums[lane + 1] + sums[lane + 2] + sums[lane + 3];
    }
    return total;
  }
}
