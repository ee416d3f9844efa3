package dev.flotilla.control.sequencer;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.control.CatalogRig;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.sim.SlowStart;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.wire.routing.Candidates;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The catalog's feed over long links, which need some round trips to get up to speed. */
class DistantFeedTest {
  /** The regions stand in a row, this far from the first. The network adds up to half. */
  private static final int[] ONE_WAY_MILLIS = {0, 26, 30, 36, 60, 86};

  /** A sixth of TCP's, so that 1,000 changes a second stand for 6,000. */
  private static final int FIRST_WINDOW_BYTES = 14_600 / 6;

  private final CatalogRig rig = new CatalogRig(1, Topologies.regions(1, 3, 3, 3, 3, 5, 5), 3_000);
  private final World world = rig.world;
  private final List<CompletableFuture<Candidates>> lookups = new ArrayList<>();
  private final LongSummaryStatistics millis = new LongSummaryStatistics();
  private final String sequencer;
  private int created;

  DistantFeedTest() {
    world.network().setLatency(DistantFeedTest::oneWayNanos);
    rig.withAccount().runSeconds(5);
    sequencer = rig.sequencer();
    SlowStart.begin(world, FIRST_WINDOW_BYTES, DistantFeedTest::oneWayNanos);
  }

  @Test
  void farReplicasStaySureOfMissingNamesWhenChangesBeginAtOnce() {
    createAndLookUp(3_000);

    assertAllWereSureWithin(1_000);
  }

  @Test
  void regionThatTheCentreReachesLastStaysSure() {
    List<String> farthest = rig.replicas.subList(rig.replicas.size() - 5, rig.replicas.size());
    farthest.forEach(replica -> world.network().cut(sequencer, replica));
    rig.runSeconds(2);
    createAndLookUp(1_000);
    world.network().heal();
    createAndLookUp(3_000);

    assertAllWereSureWithin(1_500);
  }

  @Test
  void farReplicasStaySureWhenTheCentreIsLostInFullFlow() {
    createAndLookUp(2_000);
    world.network().isolate(sequencer);
    createAndLookUp(1_500);

    assertAllWereSureWithin(1_500);
  }

  private void createAndLookUp(int forMillis) {
    for (int tick = 0; tick < forMillis; tick++) {
      String name = "preview-of-a-branch-" + created++;
      rig.call(
          sequencer,
          ControlCalls.CREATE_DATABASE,
          rig.creating(name).setIdempotencyKey(name).build());
      if (tick % 10 == 0) {
        long start = world.nanos();
        String replica = rig.replicas.get(tick / 10 % rig.replicas.size());
        lookups.add(
            rig.askAfterRound(replica, "missing")
                .whenComplete((_, _) -> millis.accept((world.nanos() - start) / 1_000_000)));
      }
      world.runFor(ofMillis(1));
    }
  }

  private void assertAllWereSureWithin(long mostMillis) {
    rig.runSeconds(4);
    assertThat(lookups).allMatch(lookup -> lookup.resultNow().getComplete());
    assertThat(millis.getMax()).isLessThan(mostMillis);
  }

  private static long oneWayNanos(Node from, Node to) {
    return ofMillis(1 + Math.abs(placeOf(from) - placeOf(to))).toNanos();
  }

  private static int placeOf(Node node) {
    return node.region().equals("central")
        ? 0
        : ONE_WAY_MILLIS[Integer.parseInt(node.region().substring("region-".length())) - 1];
  }
}
