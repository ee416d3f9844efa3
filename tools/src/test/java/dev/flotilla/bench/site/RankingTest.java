package dev.flotilla.bench.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.flotilla.bench.load.Audience;
import dev.flotilla.bench.load.Workload;
import dev.flotilla.client.ClusterFile;
import java.net.URI;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RankingTest {
  private static final int ARRIVALS = 400_000;
  private static final int SHARED = 10;
  private static final int HOTTEST = SHARED / 2;
  private static final List<String> SITES = List.of("a", "b", "c");

  /** Site a has two edges, and the others one. */
  private static final List<ClusterFile.Edge> EDGES =
      IntStream.range(0, 4)
          .mapToObj(i ->
              new ClusterFile.Edge(SITES.get(i % 3), "region-1", URI.create("http://edge" + i)))
          .toList();

  @Test
  void theSitesTogetherSendEachArrivalOnce() {
    int sent = SITES.stream().flatMapToInt(site -> IntStream.of(queries(site))).sum();

    assertThat(sent).isCloseTo(ARRIVALS, withinPercentage(1));
  }

  @Test
  void theHottestDatabaseHasItsShareOfTheFleetAndAFifthOfThatEntersElsewhere() {
    double harmonic = IntStream.rangeClosed(1, 1_000).mapToDouble(i -> Math.pow(i, -0.99)).sum();
    String home = ranking("a").home(HOTTEST);

    double away = 0;
    for (String site : SITES) {
      double queries = queries(site)[HOTTEST];
      if (site.equals(home)) {
        assertThat(queries).isCloseTo(0.8 * ARRIVALS / harmonic, withinPercentage(3));
      } else {
        assertThat(queries).isPositive();
        away += queries;
      }
    }
    assertThat(away).isCloseTo(0.2 * ARRIVALS / harmonic, withinPercentage(3));
  }

  private static Ranking ranking(String site) {
    return new Ranking(EDGES, site, new Workload(), SHARED);
  }

  private static int[] queries(String site) {
    Ranking ranking = ranking(site);
    RandomGenerator random = new SplittableRandom(site.hashCode());
    int[] queries = new int[ranking.shared() + ranking.own()];
    for (int i = 0; i < ARRIVALS; i++) {
      int index = ranking.draw(random, 0);
      if (index != Audience.ELSEWHERE) {
        queries[index]++;
      }
    }
    return queries;
  }
}
