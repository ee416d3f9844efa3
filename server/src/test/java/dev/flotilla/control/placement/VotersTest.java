package dev.flotilla.control.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.control.CatalogRig;
import dev.flotilla.control.ElasticRig;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.catalog.NodeRecord.State;
import dev.flotilla.wire.feed.Append;
import dev.flotilla.wire.feed.Stretch;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The catalog's quorums, while routing replicas and control nodes come and go. */
class VotersTest {
  private static final List<Node> NEWCOMERS =
      Stream.of("new-1", "new-2", "new-3", "new-4")
          .map(it -> ElasticRig.site(it, "region-1"))
          .toList();
  private static final Node CONTROL =
      new Node("central-new", "central", "central", Set.of(Role.CONTROL));
  private static final Node SECOND =
      new Node("site-2-b", "site-2", "region-1", Set.of(Role.ROUTING));
  private static final List<String> FOUNDERS = List.of("site-1-a", "site-2-a", "site-3-a");

  private final ElasticRig fleet =
      new ElasticRig(
          Topologies.fleet(3, 1, 1),
          Stream.concat(NEWCOMERS.stream(), Stream.of(CONTROL, SECOND)).toList());
  private final CatalogRig rig = fleet.rig;
  private final World world = fleet.world;

  @Test
  void replicasJoinAndLeaveWithoutCostingTheSequencerItsTerm() {
    Database before = rig.create("before");
    long epoch = rig.status("central-a").getSequencerEpoch();

    fleet.add(NEWCOMERS);
    fleet.drain(FOUNDERS);

    assertThat(rig.status("central-a").getSequencerEpoch()).isEqualTo(epoch);
    Database after = rig.create("after");
    assertThat(rig.list("new-4-a")).containsExactly(after, before);
  }

  @Test
  void aSecondReplicaInOneOfThreeSitesDoesNotMakeThatSiteIndispensable() {
    fleet.add(List.of(SECOND));
    fleet.awaitRest();
    world.machine("site-2-a").powerLoss();
    world.machine(SECOND.name()).powerLoss();
    rig.runSeconds(5);

    Database app = rig.create("app");
    assertThat(rig.list("site-1-a")).containsExactly(app);
  }

  @Test
  void thatReplicaTakesTheVoteOfItsNeighbourWhenThatIsAway() {
    fleet.add(List.of(SECOND));
    fleet.awaitRest();
    world.machine("site-2-a").powerLoss();
    rig.runSeconds(20);
    world.machine("site-3-a").powerLoss();
    rig.runSeconds(5);

    Database app = rig.create("app");
    assertThat(rig.list("site-1-a")).containsExactly(app);
  }

  @Test
  void aReplicaThatMissedTheChangeDoesNotDenyWhatOnlyTheNewVotersHold() {
    world.network().isolate("site-1-a");
    fleet.add(NEWCOMERS);
    fleet.awaitRest();
    world.network().isolate("site-2-a");
    world.network().isolate("site-3-a");
    Database created = rig.create("app");
    world.machine("central-a").crash();
    world.network().heal();
    world.network().partition(NEWCOMERS.stream().map(Node::name).toList());
    rig.runSeconds(2);

    // All three of the voters that it knew of answer, and none has the entry.
    assertThat(rig.lookUp("site-1-a", "app").getComplete()).isFalse();

    world.network().heal();
    rig.runSeconds(2);
    assertThat(rig.lookUp("site-1-a", "app").getDatabasesList()).containsExactly(created);
    assertThat(rig.lookUp("site-1-a", "other").getComplete()).isTrue();
  }

  @Test
  void aChangeThatTheOldVotersHaveNotSeenPublishesNothing() {
    long promotion = addUntilPromotion();
    FOUNDERS.forEach(world.network()::isolate);
    rig.runSeconds(1);

    // The newcomers alone are a write quorum of the seven, but the founders would not know it.
    assertThat(rig.status("central-a").getFeedSequence()).isPositive().isLessThan(promotion);
  }

  @Test
  void aSequencerWithAnEmptyDiskAndAnOldFileFinishesAChangeThatOnlyTheStoreHolds() {
    Database created = rig.create("app");
    Machine control = world.machine("central-a");
    addUntilPromotion();
    world.network().isolate(control.name());
    rig.runSeconds(1);
    control.crash();
    control.disk().wipe();
    world.network().heal();
    control.restart();
    rig.awaitHealth();

    fleet.drain(FOUNDERS);
    assertThat(rig.list("new-1-a")).containsExactly(created);
  }

  @Test
  void aNodeThatRestartsWithAnOldFileKnowsTheFleetFromItsDisk() {
    Database created = rig.create("app");
    fleet.add(NEWCOMERS);
    fleet.drain(FOUNDERS);

    world.machine("central-a").powerLoss();
    world.machine("central-a").restart();
    rig.awaitHealth();

    assertThat(rig.delete("app")).isEqualTo(created);
  }

  @Test
  void aDrainingSequencerMakesWay() {
    fleet.add(List.of(CONTROL));
    fleet.drain(List.of("central-a"));

    assertThat(rig.sequencer()).isEqualTo(CONTROL.name());
    assertThat(rig.shards.holds(rig.create("app"))).isTrue();
  }

  @Test
  void aDrainWaitsForTheNodeThatIsToTakeItsPlace() {
    fleet.put("new-1-a", State.ACTIVE);
    fleet.put("site-3-a", State.DRAINING);
    rig.runSeconds(30);

    assertThat(rig.status("central-a").getChangesList())
        .containsExactly(
            "site-3-a is draining: it is still a member of 15 of the shards, and still counts in"
                + " the catalog's quorums",
            "new-1-a is joining: it votes once it has copied the catalog");
  }

  @Test
  void aNodeIsNotDrainedWhileOneShardHasYetToLetItGo() {
    fleet.add(NEWCOMERS);
    fleet.put("site-3-a", State.DRAINING);
    rig.shards.neverSettles = change -> change.getShard() == 1;
    rig.runSeconds(60);

    assertThat(rig.status("central-a").getChangesList())
        .contains("site-3-a is draining: it is still a member of 1 of the shards");
  }

  @Test
  void aNodeThatWasAddedIsKnownEverywhereEvenIfTheCentreIsLostAtOnce() {
    fleet.put("new-1-a", State.ACTIVE);
    world.machine("central-a").powerLoss();
    rig.runSeconds(3);

    assertThat(FOUNDERS).allMatch(node -> world.context(node).topology().isActive("new-1-a"));
  }

  @Test
  void aLateRequestDoesNotUndoALaterOne() {
    NodeRecord.Builder node = NEWCOMERS.getFirst().toRecord();
    NodeRecord add = node.setRevision(1).build();
    rig.manage(FleetCalls.PUT_NODE, add);
    rig.manage(FleetCalls.PUT_NODE, node.setRevision(2).setState(State.DRAINING).build());

    assertThatThrownBy(() -> rig.manage(FleetCalls.PUT_NODE, add))
        .hasMessageContaining("later revision");
  }

  @Test
  void changesThatWouldCrippleTheFleetAreRefused() {
    assertThatThrownBy(() -> fleet.put("site-3-a", State.DRAINING))
        .hasMessageContaining("3 must stay");
    assertThatThrownBy(() -> fleet.put("central-a", State.DRAINING))
        .hasMessageContaining("role control");
    assertThatThrownBy(() -> fleet.put("new-1-a", State.DRAINING))
        .hasMessageContaining("not in the fleet");
    NodeRecord active = NodeRecord.newBuilder().setName("site-3-a").build();
    assertThatThrownBy(() -> rig.manage(FleetCalls.REMOVE_NODE, active))
        .hasMessageContaining("not drained");
  }

  @Test
  void aVoterMayBeLostWhileASiteIsAwayWithoutWhichNoneCouldBeSpared() {
    addSecondNodeToSiteTwo();
    world.machine("site-3-a").crash();
    rig.runSeconds(60);

    world.machine(SECOND.name()).uninstall();
    world.machine("site-3-a").restart();
    rig.runSeconds(5);

    assertThat(rig.findSequencer()).isPresent();
    assertThat(rig.list("site-3-a")).isEmpty();
    fleet.drain(List.of(SECOND.name()));
  }

  @Test
  void aPowerCutDoesNotWaitForASiteThatHasKeptItsVote() {
    addSecondNodeToSiteTwo();
    Database created = rig.create("app");
    world.machine("site-3-a").uninstall();
    rig.runSeconds(60);

    world.machines().forEach(Machine::powerLoss);
    world.machines().forEach(Machine::restart);
    rig.runSeconds(15);

    assertThat(rig.findSequencer()).isPresent();
    assertThat(rig.list("site-1-a")).containsExactly(created);
  }

  @Test
  void oneEntryGivesAVoteBackAndTheStatusIsNotCleanBeforeItIsPublished() {
    world.machine("site-3-a").crash();
    world.runUntil(() -> lastStored(rig).getVoters().getCurrent().getVotersCount() == 2);
    long taken = lastStored(rig).getSequence();
    rig.runSeconds(1);

    world.machine("site-3-a").restart();
    world.runUntil(() -> lastStored(rig).hasVoters() && lastStored(rig).getSequence() > taken);

    assertThat(lastStored(rig).getVoters().getCurrent().getVotersList()).isEqualTo(FOUNDERS);
    assertThat(rig.stuck()).anyMatch(line -> line.startsWith("site-3-a has no vote"));
    rig.awaitHealth();
    world.machine("site-1-a").uninstall();
    assertThat(rig.shards.holds(rig.create("app"))).isTrue();
  }

  /** The near voters suffice for the first fence, and the store then asks for a far one too. */
  @Test
  void aSequencerWaitsForFarVotersOnceTheStoreShowsAChangeThatNeedsThem() {
    ElasticRig five = new ElasticRig(Topologies.fleet(5, 1, 1), List.of());
    Set<String> far = Set.of("site-4", "site-5");
    five.world
        .network()
        .setLatency((from, to) ->
            far.contains(from.site()) || far.contains(to.site()) ? 50_000_000 : 1_000_000);
    five.put("site-3-a", State.DRAINING);
    five.world
        .network()
        .dropIf(message ->
            message.body() instanceof Append append
                && Records.parse(Stretch.parser(), append.getStretch()).getEntriesList().stream()
                    .anyMatch(Entry::hasVoters));
    five.world.runUntil(() -> lastStored(five.rig).hasVoters());

    five.world.machine("central-a").crash();
    five.world.network().dropIf(_ -> false);
    five.world.machine("central-a").restart();
    five.rig.runSeconds(5);

    assertThat(five.rig.status("central-a").hasSequencerEpoch()).isTrue();
  }

  private void addSecondNodeToSiteTwo() {
    fleet.add(List.of(SECOND));
    fleet.awaitRest();
  }

  /** Adds the newcomers, and gives the entry that makes all four voters as it enters the store. */
  private long addUntilPromotion() {
    fleet.add(NEWCOMERS);
    world.runUntil(() -> lastStored(rig).getVoters().getCurrent().getVotersCount() == 7);
    return lastStored(rig).getSequence();
  }

  private static Entry lastStored(CatalogRig rig) {
    return rig.store.copy().rows().lastEntry().getValue();
  }
}
