package dev.flotilla.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PopularityTest {
  private static int[] hits(double seconds) {
    Popularity popularity = new Popularity(1_000, 1, 5);
    SplittableRandom random = new SplittableRandom(1);
    int[] hits = new int[1_000];
    for (int i = 0; i < 1_000_000; i++) {
      hits[popularity.draw(random, seconds)]++;
    }
    return hits;
  }

  @Test
  void trafficFallsWithRankAndTheTopMovesOn() {
    int[] early = hits(20);
    int[] late = hits(100);

    assertThat(early[100]).isCloseTo(133_592, withinPercentage(2));
    assertThat(early[99]).isCloseTo(early[100] / 2, withinPercentage(3));
    assertThat(early[91]).isCloseTo(early[100] / 10, withinPercentage(5));
    assertThat(late[500]).isEqualTo(early[100]);
    assertThat(late[100]).isLessThan(500);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.7, 0.99, 1, 1.2})
  void theLongTailHasTheLawsShares(double skew) {
    int databases = 100_000;
    int draws = 1_000_000;
    Popularity popularity = new Popularity(databases, skew, 0);
    SplittableRandom random = new SplittableRandom(1);
    double[] drawn = new double[5];
    double[] weights = new double[5];
    for (int i = 0; i < draws; i++) {
      drawn[decade(Math.floorMod(-popularity.draw(random, 0), databases))]++;
    }
    for (int rank = 0; rank < databases; rank++) {
      weights[decade(rank)] += Math.pow(rank + 1, -skew);
    }
    for (int decade = 0; decade < drawn.length; decade++) {
      double expected = draws * weights[decade] / Arrays.stream(weights).sum();
      assertThat(drawn[decade]).isCloseTo(expected, within(4 * Math.sqrt(expected)));
    }
  }

  private static int decade(int rank) {
    return Integer.toString(rank).length() - 1;
  }
}
