package dev.flotilla.edge.manage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Topology;
import dev.flotilla.sim.Topologies;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.status.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FleetStatusTest {
  private static final Topology TOPOLOGY = Topologies.of("a", "b", "c");
  private static final List<Placement> SHARDS =
      Stream.of(1, 1000).map(shard -> Placement.newBuilder().setShard(shard).build()).toList();

  @Test
  void aFleetIsReadyWithASequencerAndLeadersEvenIfANodeIsDown() {
    FleetStatus status =
        status(
            SHARDS,
            Map.of(
                "a", leading(3, 1, 1000).setSequencerEpoch(1).setFeedSequence(9).build(),
                "b", leading(4, 1000).setFeedSequence(7).build()));
    assertThat(status.ready()).isTrue();
    assertThat(status.feedLag()).isEqualTo(2);
    assertThat(status.shards())
        .extracting(FleetStatus.ShardState::leader)
        .containsExactly("a", "b");
    assertThat(status.stuck()).containsExactly("c: does not answer");
  }

  @Test
  void eachReasonForNotBeingReadyIsGiven() {
    NodeStatus idle = NodeStatus.getDefaultInstance();
    FleetStatus status = status(SHARDS.subList(0, 1), Map.of("a", idle, "b", idle, "c", idle));
    assertThat(status.ready()).isFalse();
    assertThat(status.stuck())
        .containsExactly(
            "no sequencer is active, so creates and deletes are refused",
            "no data shard has been placed yet",
            "shard 1 has no leader within reach");
  }

  private static NodeStatus.Builder leading(long term, int... shards) {
    NodeStatus.Builder status = NodeStatus.newBuilder();
    IntStream.of(shards)
        .forEach(
            shard -> status.addReplicasBuilder().setShard(shard).setRole("leader").setTerm(term));
    return status;
  }

  private static FleetStatus status(List<Placement> shards, Map<String, NodeStatus> reports) {
    return new Reports(TOPOLOGY, reports).status(shards);
  }
}
