package dev.flotilla.sqlite.vector;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SketchTest {
  private static final int[] DIMENSIONS = {1, 2, 3, 5, 64, 100, 384, 976, 977, 1536, 1952};
  private static final VectorType[] TYPES = {
    VectorType.FLOAT32, VectorType.FLOAT64, VectorType.FLOAT16, VectorType.FLOATB16
  };

  private final Random random = new Random(1);
  private final Distances distances = new Distances();

  private static VectorBlob vector(VectorType type, int dimensions, IntToDoubleFunction component) {
    double[] components = new double[dimensions];
    Arrays.setAll(components, component);
    return VectorBlob.of(
        MemorySegment.ofArray(VectorEncoder.encode(components, VectorType.FLOAT64, type)));
  }

  private static List<VectorBlob> passing(SketchFilter filter, List<VectorBlob> rows) {
    return rows.stream()
        .filter(row -> filter.mayBeNear(MemorySegment.ofArray(Sketch.toStore(row))))
        .toList();
  }

  private double noise() {
    return random.nextDouble() - 0.5;
  }

  @Test
  void storedBytesNeverChange() {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    for (VectorType type : VectorType.values()) {
      for (int dimensions : DIMENSIONS) {
        hasher.putBytes(Sketch.toStore(vector(type, dimensions, _ -> noise())));
      }
    }
    assertThat(hasher.hash().toString()).isEqualTo("ffe35346e0bceba279d03aea47fa533b");
  }

  /** The rows range from copies of each other to unrelated, and some have extreme lengths. */
  @Test
  void noneOfTheNearestIsEverRuledOut() {
    int ruledOut = 0;
    for (int round = 0; round < 400; round++) {
      VectorType type = TYPES[random.nextInt(TYPES.length)];
      int dimensions = DIMENSIONS[random.nextInt(DIMENSIONS.length)];
      Metric metric = Metric.values()[random.nextInt(2)];
      double[] centre = random.doubles(dimensions).map(x -> Math.pow(x, 9)).toArray();
      double spread = Math.pow(10, random.nextInt(-8, 3));
      Supplier<VectorBlob> next =
          () -> {
            double scale = random.nextInt(10) > 0 ? 1 : Math.pow(10, random.nextInt(-50, 40));
            return vector(type, dimensions, at -> scale * (centre[at] + spread * noise()));
          };
      VectorBlob query = next.get();
      List<VectorBlob> rows = Stream.generate(next).limit(100).toList();
      int wanted = random.nextInt(1, 8);
      List<VectorBlob> kept =
          SketchFilter.of(query, metric, wanted).map(it -> passing(it, rows)).orElse(rows);
      Comparator<VectorBlob> order =
          Comparator.comparing(row -> distances.between(row, query, metric));
      assertThat(kept.stream().sorted(order).limit(wanted).toList())
          .as("round %s", round)
          .isEqualTo(rows.stream().sorted(order).limit(wanted).toList());
      ruledOut += rows.size() - kept.size();
    }
    assertThat(ruledOut).isGreaterThan(4000);
  }

  @Test
  void mostRowsAreRuledOutEvenIfOneComponentDwarfsTheRest() {
    Supplier<VectorBlob> next = () -> vector(VectorType.FLOAT32, 768, at -> at == 7 ? 4 : noise());
    SketchFilter filter = SketchFilter.of(next.get(), Metric.COSINE, 10).orElseThrow();
    assertThat(passing(filter, Stream.generate(next).limit(5000).toList()).size()).isLessThan(500);
  }
}
