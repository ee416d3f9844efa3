package dev.flotilla.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.wire.catalog.Quorum;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuorumsTest {
  @ParameterizedTest(name = "{0} sites in {1} regions, with {2} replicas each")
  @CsvSource({
    "1, 1, 1,   1, 1, 1",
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

  private static Topology.Node replica(int number, int site, int region) {
    return new Topology.Node(
        "node-" + number, "site-" + site, "region-" + region, Set.of(Role.ROUTING));
  }
}
