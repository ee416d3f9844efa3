package dev.flotilla.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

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
}
