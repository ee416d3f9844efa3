package dev.flotilla.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.control.CatalogRig;
import dev.flotilla.control.ElasticRig;
import dev.flotilla.control.FakeShards;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Topologies;
import dev.flotilla.wire.catalog.NodeRecord.State;
import dev.flotilla.wire.move.ShardLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** New databases and replicas, when the shards' disks fill. */
class FullDisksTest {
  private final CatalogRig rig = CatalogRig.started();

  @Test
  void createsAvoidShardsThatAreShortOfDisk() {
    int roomy = rig.create("first").getRoute().getShard();
    report(shard -> ShardLoad.newBuilder().setShortOfDisk(shard != roomy));

    for (int i = 0; i < 20; i++) {
      assertThat(rig.create("db-" + i).getRoute().getShard()).isEqualTo(roomy);
    }
  }

  @Test
  void whileEveryShardIsOutOfDiskCreatesAreRefusedAndDeletesGoOn() {
    rig.create("first");
    report(_ -> ShardLoad.newBuilder().setShortOfDisk(true).setOutOfDisk(true));

    Failure refusal = rig.world.awaitFailure(rig.send(rig.creating("second")));
    assertThat(refusal.code()).isEqualTo(Code.UNAVAILABLE);
    assertThat(refusal).hasMessageContaining("disks are nearly full");
    rig.delete("first");

    report(_ -> ShardLoad.newBuilder().setShortOfDisk(true));
    rig.create("second");
  }

  @Test
  void aDrainWaitsForRoomRatherThanPutTwoMembersInOneSite() {
    ElasticRig fleet = new ElasticRig(Topologies.fleet(3, 2, 1), List.of());
    FakeShards shards = fleet.rig.shards;
    shards.spareBytes.put("site-3-b", 50L << 20);
    shards.load = shard -> ShardLoad.newBuilder().setShard(shard).setBytes(100 << 20).build();
    fleet.rig.runSeconds(5);
    fleet.put("site-3-a", State.DRAINING);
    fleet.rig.runSeconds(60);

    assertThat(shards.shards.tailMap(1_000).values())
        .isNotEmpty()
        .allMatch(shard -> shard.members.stream().anyMatch(it -> it.startsWith("site-3-")));
    shards.spareBytes.clear();
    fleet.drain(List.of("site-3-a"));
  }

  @Test
  void aLeaderIsDrainedToAnotherSiteIfItsNeighbourLacksRoom() {
    ElasticRig fleet = new ElasticRig(Topologies.fleet(4, 2, 1), List.of());
    FakeShards shards = fleet.rig.shards;
    shards.spareBytes.put("site-1-b", 50L << 20);
    shards.load = shard -> ShardLoad.newBuilder().setShard(shard).setBytes(100 << 20).build();
    fleet.rig.runSeconds(5);

    fleet.drain(List.of("site-1-a"));

    assertThat(shards.shards.values())
        .isNotEmpty()
        .noneMatch(it -> it.members.contains("site-1-a"));
  }

  @Test
  void pagesThatBranchesShareNeedRoomOnlyOnce() {
    ElasticRig fleet = new ElasticRig(Topologies.fleet(3, 2, 1), List.of());
    FakeShards shards = fleet.rig.shards;
    shards.spareBytes.put("site-3-b", 1L << 30);
    shards.load =
        shard ->
            ShardLoad.newBuilder()
                .setShard(shard)
                .setBytes(2L << 30)
                .setTableBytes(50 << 20)
                .build();
    fleet.rig.runSeconds(5);

    fleet.drain(List.of("site-3-a"));

    assertThat(shards.shards.values()).isNotEmpty().allMatch(it -> it.members.contains("site-3-b"));
  }

  @Test
  void anAddedHostRelievesOneThatHasNoRoom() {
    assertAnAddedHostRelieves(/* firstShard= */ 1_000);
  }

  @Test
  void andOfItsLedgersToo() {
    assertAnAddedHostRelieves(/* firstShard= */ 0);
  }

  private static void assertAnAddedHostRelieves(int firstShard) {
    Node spare = ElasticRig.site("new-1", "region-1");
    ElasticRig fleet = new ElasticRig(Topologies.fleet(3, 1, 1), List.of(spare));
    FakeShards shards = fleet.rig.shards;
    shards.spareBytes.put("site-3-a", 0L);
    shards.load =
        shard ->
            ShardLoad.newBuilder()
                .setShard(shard)
                .setShortOfDisk(true)
                .setOutOfDisk(true)
                .addMembersWithoutRoom("site-3-a")
                .build();
    List<Integer> founded = List.copyOf(shards.shards.tailMap(firstShard).keySet());

    fleet.add(List.of(spare));
    fleet.rig.runSeconds(600);

    assertThat(founded)
        .as("shards on the full host")
        .isNotEmpty()
        .noneMatch(shard -> shards.shards.get(shard).members.contains("site-3-a"));
  }

  @Test
  void noMoveForBalanceKeepsAMemberThatHasNoRoom() {
    Node spare = new Node("site-1-z", "site-1", "region-1", Set.of(Role.HOST));
    ElasticRig fleet = new ElasticRig(Topologies.fleet(3, 1, 1), List.of(spare));
    FakeShards shards = fleet.rig.shards;
    shards.spareBytes.put("site-3-a", 0L);
    shards.load =
        shard -> ShardLoad.newBuilder().setShard(shard).addMembersWithoutRoom("site-3-a").build();
    fleet.rig.runSeconds(5);
    List<FakeShards.Shard> data = List.copyOf(shards.shards.tailMap(1_000).values());

    fleet.add(List.of(spare));
    fleet.rig.runSeconds(600);
    assertThat(data).isNotEmpty().noneMatch(it -> it.members.contains(spare.name()));

    shards.load = shard -> ShardLoad.newBuilder().setShard(shard).build();
    fleet.rig.runSeconds(600);
    assertThat(data).anyMatch(it -> it.members.contains(spare.name()));
  }

  @Test
  void aDrainWaitsForAHostThatHasTheRoom() {
    Node spare = ElasticRig.site("new-1", "region-1");
    ElasticRig fleet = new ElasticRig(Topologies.fleet(3, 1, 1), List.of(spare));
    FakeShards shards = fleet.rig.shards;
    shards.spareBytes.put(spare.name(), 150L << 20);
    shards.load =
        shard ->
            ShardLoad.newBuilder()
                .setShard(shard)
                .setBytes(100 << 20)
                .setHistoryBytes(100 << 20)
                .build();
    fleet.rig.runSeconds(5);
    List<FakeShards.Shard> full = List.copyOf(shards.shards.tailMap(1_000).values());
    fleet.add(List.of(spare));
    fleet.put("site-3-a", State.DRAINING);
    fleet.rig.runSeconds(60);

    assertThat(full).isNotEmpty().noneMatch(shard -> shard.members.contains(spare.name()));
    assertThat(fleet.rig.status(fleet.rig.sequencer()).getStuckList())
        .anyMatch(line -> line.contains("room for its 200 MiB"));

    shards.spareBytes.clear();
    fleet.drain(List.of("site-3-a"));
  }

  @Test
  void theStatusNamesAWaitForRoomThoughAnotherRegionHasSome() {
    List<Node> nodes = new ArrayList<>(Topologies.fleet(3, 2, 1).nodes());
    nodes.add(ElasticRig.site("far-1", "far-away"));
    ElasticRig fleet = new ElasticRig(new Topology(nodes), List.of());
    fleet.rig.shards.spareBytes.put("site-3-b", 50L << 20);
    fleet.rig.shards.load =
        shard -> ShardLoad.newBuilder().setShard(shard).setBytes(100 << 20).build();
    fleet.rig.runSeconds(5);
    fleet.put("site-3-a", State.DRAINING);
    fleet.rig.runSeconds(60);

    assertThat(fleet.rig.stuck()).anyMatch(line -> line.contains("room for its 100 MiB"));
  }

  private void report(IntFunction<ShardLoad.Builder> load) {
    rig.shards.load = shard -> load.apply(shard).setShard(shard).build();
    rig.runSeconds(5);
  }
}
