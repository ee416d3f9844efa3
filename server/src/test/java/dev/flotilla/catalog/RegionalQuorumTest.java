package dev.flotilla.catalog;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.sim.Topologies;
import dev.flotilla.wire.catalog.Quorum;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RegionalQuorumTest {
  @ParameterizedTest(name = "{0} regions of {1} sites, with {2} replicas each")
  @CsvSource({
    "3, 1, 1,   3, 2, 2",
    "3, 1, 2,   6, 3, 4",
    "3, 3, 2,  18, 8, 11",
    "5, 1, 1,   5, 3, 3",
    "5, 3, 2,  15, 8, 8",
    "8, 1, 1,   8, 3, 6",
    "8, 5, 2,  24, 8, 17"
  })
  void fewReplicasVote(int regions, int sites, int perSite, int voters, int write, int read) {
    Quorum quorum = choose(replicas(perSite, Collections.nCopies(regions, sites)));

    assertThat(quorum.getVotersCount()).isEqualTo(voters);
    assertThat(quorum.getWrite()).isEqualTo(write);
    assertThat(Quorums.read(quorum)).isEqualTo(read);
  }

  @ParameterizedTest(name = "{0} regions spare {1}")
  @CsvSource({"2, 0", "3, 1", "4, 1", "5, 2", "6, 2"})
  void theLargestRegionsCanBeSparedHoweverUnevenTheyAre(int regions, int spared) {
    for (List<Node> replicas : layouts(regions, List.of(1, 2, 3, 7))) {
      Quorum quorum = choose(replicas);
      List<Node> voters = voters(quorum, replicas);

      assertThat(spares(quorum)).as("%s", replicas).isGreaterThanOrEqualTo(votes(voters, spared));
      assertThat(quorum.getWrite()).isGreaterThan(votes(voters, 1));
      assertThat(choose(voters)).as("the choice is stable").isEqualTo(quorum);
      if (spared == 2) {
        assertThat(Quorums.mayBeAbsent(quorum)).isGreaterThanOrEqualTo(votes(voters, 1));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void aSmallFleetThatOutlastsARegionBySitesSparesNoFewerReplicas(int regions) {
    for (List<Node> replicas : layouts(regions, List.of(1, 2, 3))) {
      int bySites = spares(Quorums.among(replicas));
      if (bySites >= votes(replicas, 1)) {
        assertThat(spares(choose(replicas))).as("%s", replicas).isGreaterThanOrEqualTo(bySites);
      }
    }
  }

  @Test
  void aRegionsVotesGoToDifferentSitesAndPassOverReplicasThatAreAway() {
    List<Node> replicas = replicas(2, List.of(4, 4, 4, 4, 4));

    Quorum quorum =
        RegionalQuorum.choose(replicas, List.of("site-1-a", "site-2-a", "site-2-b")::contains);

    assertThat(quorum.getVotersList()).hasSize(15).contains("site-1-b", "site-3-a", "site-4-a");
  }

  private static Quorum choose(List<Node> replicas) {
    return RegionalQuorum.choose(replicas, _ -> false);
  }

  private static int spares(Quorum quorum) {
    return quorum.getVotersCount() - Quorums.fence(quorum);
  }

  private static List<Node> voters(Quorum quorum, List<Node> replicas) {
    return replicas.stream().filter(it -> quorum.getVotersList().contains(it.name())).toList();
  }

  /** The votes of so many of the largest regions. */
  private static int votes(List<Node> voters, int regions) {
    return voters.stream().collect(groupingBy(Node::region, counting())).values().stream()
        .sorted(Comparator.reverseOrder())
        .limit(regions)
        .mapToInt(Long::intValue)
        .sum();
  }

  private static List<List<Node>> layouts(int regions, List<Integer> sites) {
    return Lists.cartesianProduct(Collections.nCopies(regions, sites)).stream()
        .flatMap(layout -> Stream.of(replicas(1, layout), replicas(2, layout)))
        .toList();
  }

  private static List<Node> replicas(int perSite, List<Integer> sitesPerRegion) {
    return Topologies.regions(perSite, Ints.toArray(sitesPerRegion)).with(Role.ROUTING);
  }
}
