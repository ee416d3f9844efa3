package dev.flotilla.control;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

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

  @Test
  void farReplicasStaySureOfMissingNamesWhenChangesBeginAtOnce() {
    CatalogRig rig = new CatalogRig(1, Topologies.regions(1, 3, 3, 3, 3, 5, 5), 3_000);
    World world = rig.world;
    world.network().setLatency(DistantFeedTest::oneWayNanos);
    rig.withAccount().runSeconds(5);
    String sequencer = rig.sequencer();
    SlowStart.begin(world, FIRST_WINDOW_BYTES, DistantFeedTest::oneWayNanos);

    List<CompletableFuture<Candidates>> lookups = new ArrayList<>();
    LongSummaryStatistics millis = new LongSummaryStatistics();
    for (int tick = 0; tick < 3_000; tick++) {
      String name = "preview-of-a-branch-" + tick;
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
    rig.runSeconds(3);

    assertThat(lookups).allMatch(lookup -> lookup.join().getComplete());
    assertThat(millis.getMax()).isLessThan(1_000);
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
