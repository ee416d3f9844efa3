package dev.flotilla.sqlite.vector;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sqlite.error.SqliteException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistancesTest {
  /** Databases store and index distances, so no release may give another. */
  private static final String HASH_OF_DISTANCES = "f69f37300f3a9380";

  /** Prints a hash of the bits of enough distances for the JIT to compile the loops early on. */
  static void main() {
    Random random = new Random(1);
    Distances distances = new Distances();
    long hash = 0;
    for (int pair = 0; pair < 1200; pair++) {
      VectorType type = VectorType.values()[pair % VectorType.values().length];
      int dimensions = 1 + random.nextInt(1600);
      VectorBlob a = randomVector(random, type, dimensions);
      VectorBlob b = randomVector(random, type, dimensions);
      for (int repeat = 0; repeat < 40; repeat++) {
        Metric metric = repeat % 2 == 0 || type == VectorType.FLOAT1BIT ? Metric.COSINE : Metric.L2;
        hash = 31 * hash + Float.floatToIntBits(distances.between(a, b, metric));
      }
    }
    System.out.print(Long.toHexString(hash));
  }

  private static VectorBlob randomVector(Random random, VectorType type, int dimensions) {
    double[] components = new double[dimensions];
    for (int index = 0; index < dimensions; index++) {
      components[index] = random.nextDouble() - 0.5;
    }
    return VectorBlob.of(
        MemorySegment.ofArray(VectorEncoder.encode(components, VectorType.FLOAT64, type)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"-XX:+UseSuperWord", "-XX:MaxVectorSize=16", "-XX:TieredStopAtLevel=1"})
  void everyCompilerAndVectorWidthGivesTheSameBits(String option) throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xbatch",
                option,
                "-cp",
                System.getProperty("java.class.path"),
                DistancesTest.class.getName())
            .start();
    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .isEqualTo(HASH_OF_DISTANCES);
  }

  /** libSQL reads past the end of some of these, so it cannot be compared with. */
  @Test
  void anyBytesAreAVectorOrAnErrorOfSql() {
    Random random = new Random(2);
    Distances distances = new Distances();
    int vectors = 0;
    for (int round = 0; round < 20_000; round++) {
      byte[] bytes = new byte[random.nextInt(30)];
      random.nextBytes(bytes);
      for (int at = Math.max(0, bytes.length - random.nextInt(3)); at < bytes.length; at++) {
        bytes[at] = (byte) random.nextInt(8);
      }
      VectorBlob vector;
      try {
        vector = VectorBlob.of(MemorySegment.ofArray(bytes));
      } catch (SqliteException e) {
        assertThat(e).hasMessageStartingWith("vector: ");
        continue;
      }
      vectors++;
      Metric metric = vector.shape().type() == VectorType.FLOAT1BIT ? Metric.COSINE : Metric.L2;
      assertThat(distances.between(vector, vector, metric)).isIn(0f, Float.NaN);
      assertThat(VectorText.print(vector.toDoubles())).startsWith("[").endsWith("]");
      for (VectorType type : VectorType.values()) {
        assertThat(VectorBlob.of(MemorySegment.ofArray(vector.convertTo(type))).shape())
            .isEqualTo(new Shape(type, vector.shape().dimensions()));
      }
    }
    assertThat(vectors).isGreaterThan(5000);
  }
}
