package dev.flotilla.catalog;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.wire.catalog.Quorum;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuorumsTest {
  @ParameterizedTest(name = "{0} sites in {1} regions, with {2} replicas each")
  @CsvSource({
    "1, 1, 1,   1, 1, 1",
    "1, 1, 3,   2, 2, 2",
    "2, 1, 1,   2, 1, 2",
    "3, 1, 1,   2, 2, 2",
    "3, 1, 2,   3, 4, 4",
    "5, 1, 1,   3, 3, 3",
    "40, 8, 2,  11, 70, 70"
  })
  void writesSpanEnoughSitesAndReadsMeetThem(
      int sites, int regions, int perSite, int write, int read, int fence) {
    Topology topology =
        new Topology(
            IntStream.range(0, sites * perSite)
                .mapToObj(i -> replica(i, i % sites, i % sites % regions))
                .toList());

    Quorum quorum = Quorums.among(topology.nodes());

    assertThat(quorum.getWrite()).isEqualTo(write);
    assertThat(Quorums.read(quorum)).isEqualTo(read);
    assertThat(Quorums.fence(quorum)).isEqualTo(fence);
  }

  @Test
  void anyOneOfThreeOrMoreReplicasCanBeSparedAndAnyOneOfThreeOrMoreSites() {
    List<Integer> counts = List.of(0, 1, 2, 3, 5);
    for (List<Integer> perSite : Lists.cartesianProduct(Collections.nCopies(5, counts))) {
      for (int regions : List.of(1, 2, 5)) {
        List<Topology.Node> all = new ArrayList<>();
        for (int site = 0; site < perSite.size(); site++) {
          for (int i = 0; i < perSite.get(site); i++) {
            all.add(replica(all.size(), site, site % regions));
          }
        }
        if (all.size() >= 3) {
          assertSpares(all);
        }
      }
    }
  }

  private static void assertSpares(List<Topology.Node> all) {
    List<Topology.Node> voters = Quorums.outlastingAnySite(all);
    Quorum quorum = Quorums.among(voters);
    Map<String, Long> perSite =
        voters.stream().collect(groupingBy(Topology.Node::site, counting()));
    long mayBeLost = perSite.size() < 3 ? 1 : Collections.max(perSite.values());

    assertThat(all).allMatch(replica -> perSite.containsKey(replica.site()));
    assertThat(voters.size() - mayBeLost)
        .as("%s", all)
        .isGreaterThanOrEqualTo(Quorums.fence(quorum));
  }

  private static Topology.Node replica(int number, int site, int region) {
    return new Topology.Node(
        "node-" + number, "site-" + site, "region-" + region, Set.of(Role.ROUTING));
  }
}
