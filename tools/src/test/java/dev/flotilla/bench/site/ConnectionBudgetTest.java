package dev.flotilla.bench.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.client.ClusterFile;
import java.net.URI;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionBudgetTest {
  private static final int THREADS = 8;
  private static final int DESCRIPTORS = 65_536;

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 30", "40, 1", "40, 9", "8, 100"})
  void leavesDescriptorsForOtherWork(int sites, int edgesPerSite) {
    List<ClusterFile.Edge> edges =
        IntStream.range(0, sites * edgesPerSite)
            .mapToObj(i ->
                new ClusterFile.Edge(
                    "site-" + i % sites, "region-1", URI.create("http://edge-" + i)))
            .toList();
    var budget = new ConnectionBudget(edges, "site-0", THREADS, DESCRIPTORS);

    List<Integer> limits = edges.stream().map(edge -> budget.applyAsInt(edge.url())).toList();

    assertThat(limits).allMatch(limit -> limit >= 1 && limit <= limits.getFirst());
    assertThat(budget.applyAsInt(edges.getFirst().url().resolve("/health")))
        .isEqualTo(limits.getFirst());
    assertThat(THREADS * limits.stream().mapToInt(Integer::intValue).sum())
        .isBetween(DESCRIPTORS / 4, DESCRIPTORS * 3 / 4);
  }
}
