package dev.flotilla.edge.manage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Topology;
import dev.flotilla.sim.Topologies;
import dev.flotilla.wire.backup.LogEnds;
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
    assertThat(status.stuck())
        .containsExactly(
            "c: does not answer",
            "shard 1 cannot spare a member: b has not caught up",
            "shard 1000 cannot spare a member: a has not caught up");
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

  @Test
  void aFleetWhoseSequencerRefusesChangesIsNotReady() {
    NodeStatus leader = leading(3, 1, 1000).setSequencerEpoch(1).setRefusal("it is alone").build();
    NodeStatus follower = following(3, "follower");
    FleetStatus status = status(SHARDS, Map.of("a", leader, "b", follower, "c", follower));
    assertThat(status.ready()).isFalse();
    assertThat(status.stuck()).containsExactly("changes are refused, because it is alone");
  }

  @Test
  void aMemberThatDoesNotFollowItsLeaderIsStuck() {
    NodeStatus leader = leading(3, 1, 1000).setSequencerEpoch(1).build();
    NodeStatus follower = following(3, "follower");
    assertThat(status(SHARDS, Map.of("a", leader, "b", follower, "c", follower)).stuck()).isEmpty();

    for (NodeStatus unfit :
        List.of(
            NodeStatus.getDefaultInstance(),
            following(3, "recovering"),
            following(2, "follower"))) {
      assertThat(status(SHARDS, Map.of("a", leader, "b", follower, "c", unfit)).stuck())
          .containsExactly("shard 1 cannot spare a member: c has not caught up (likewise 1000)");
    }
  }

  @Test
  void aShardOfTwoVotersIsStuck() {
    NodeStatus.Builder leader = leading(3, 1, 1000).setSequencerEpoch(1);
    leader.getReplicasBuilder(1).clearMembers().addMembers("a").addMembers("b");
    NodeStatus follower = following(3, "follower");

    assertThat(status(SHARDS, Map.of("a", leader.build(), "b", follower, "c", follower)).stuck())
        .containsExactly("shard 1000 cannot spare a member: it has only a and b");
  }

  @Test
  void aBackupThatGoesToTwoPlacesCoversNothing() {
    NodeStatus leader =
        leading(3, 1, 1000)
            .setSequencerEpoch(1)
            .setBackedUpAsOfMillis(5_000)
            .setBackupPlace("/new")
            .build();
    NodeStatus follower =
        following(3, "follower").toBuilder()
            .setBackedUpAsOfMillis(6_000)
            .setBackupPlace("/new")
            .build();
    FleetStatus whole = status(SHARDS, Map.of("a", leader, "b", follower, "c", follower));
    assertThat(whole.backedUpAsOf()).isEqualTo("1970-01-01T00:00:05Z");
    assertThat(whole.warnings()).isEmpty();

    for (String place : List.of("/old", "")) {
      NodeStatus missed = follower.toBuilder().setBackupPlace(place).build();
      FleetStatus split = status(SHARDS, Map.of("a", leader, "b", follower, "c", missed));
      assertThat(split.backedUpAsOf()).isNull();
      assertThat(split.warnings()).singleElement().asString().contains("/new on a, b", " on c");
    }
  }

  private static NodeStatus following(long term, String role) {
    NodeStatus.Builder status = leading(term, 1, 1000);
    status.getReplicasBuilderList().forEach(replica -> replica.setRole(role));
    return status.build();
  }

  private static NodeStatus.Builder leading(long term, int... shards) {
    NodeStatus.Builder status = NodeStatus.newBuilder();
    IntStream.of(shards)
        .forEach(shard ->
            status
                .addReplicasBuilder()
                .setShard(shard)
                .setRole("leader")
                .setTerm(term)
                .addAllMembers(List.of("a", "b", "c")));
    return status;
  }

  private static FleetStatus status(List<Placement> shards, Map<String, NodeStatus> reports) {
    return new Reports(TOPOLOGY, reports, Map.of()).status(shards, LogEnds.getDefaultInstance());
  }
}
