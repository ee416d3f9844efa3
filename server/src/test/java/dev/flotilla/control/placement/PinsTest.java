package dev.flotilla.control.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.control.CatalogRig;
import dev.flotilla.control.ElasticRig;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Redirect;
import dev.flotilla.sim.Topologies;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.catalog.NodeRecord.State;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.catalog.Seed;
import dev.flotilla.wire.control.CreateAccount;
import dev.flotilla.wire.control.CreateDatabase;
import dev.flotilla.wire.control.CreateGroup;
import dev.flotilla.wire.control.DeleteAccount;
import dev.flotilla.wire.control.DeleteGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group that is pinned to west-1, in a fleet of two regions of three hosts and one of one. */
class PinsTest {
  private final Node spare = ElasticRig.site("west-4", "west");
  private final ElasticRig fleet = new ElasticRig(founders(), List.of(spare));
  private final CatalogRig rig = fleet.rig;

  @Test
  void aBranchIsNotBornBesideASourceThatIsElsewhere() {
    pin("west-1");
    Route source =
        rig.world.await(rig.send(rig.creating("source").setNearSite("east-1"))).getRoute();
    CreateDatabase.Builder branch =
        rig.creating("branch")
            .setGroup("pinned")
            .setSeed(Seed.newBuilder().setShard(source.getShard()));

    Failure refusal = rig.world.awaitFailure(rig.send(branch));
    assertThat(refusal.code()).isEqualTo(Code.MOVED);
    branch.getSeedBuilder().setShard(((Redirect.ToShard) refusal.redirect()).shard());

    assertThat(rig.shards.of(rig.world.await(rig.send(branch))).members)
        .startsWith("west-1-a")
        .allMatch(host -> host.startsWith("west"));
  }

  @Test
  void aLostHostIsReplacedOnlyWithinTheRegion() {
    pin("west-1");
    Database database = createPinned("app");
    rig.world.machine("west-2-a").powerLoss();
    rig.world.runFor(CatalogRig.LOST_AFTER.multipliedBy(3));

    assertThat(rig.shards.of(database).members).allMatch(host -> host.startsWith("west"));
    assertThat(rig.stuck())
        .anyMatch(line ->
            line.contains("a spare host in west, to which organizations or groups are pinned"));

    fleet.add(List.of(spare));
    rig.await(() -> rig.shards.of(database).members.contains(spare.name()));
  }

  @Test
  void aRegionWithNoPinnedGroupIsStillRepairedFromOutside() {
    pin("east-1");
    rig.world.machine("west-2-a").powerLoss();

    rig.await(
        () -> rig.placements().stream().noneMatch(it -> it.getMembersList().contains("west-2-a")));
  }

  @Test
  void aDrainThatWouldTakeReplicasOutIsRefusedUntilTheGroupIsDeleted() {
    pin("west-1");
    assertThatThrownBy(() -> fleet.put("west-3-a", State.DRAINING))
        .hasMessageContaining("groups are pinned");

    rig.manage(
        ControlCalls.DELETE_GROUP,
        DeleteGroup.newBuilder().setAccount(rig.account.getId()).setName("pinned").build());

    fleet.drain(List.of("west-3-a"));
  }

  @Test
  void theRegionTakesOverFromADrainedSite() {
    pin("west-1");
    Database before = createPinned("before");
    fleet.add(List.of(spare));
    fleet.drain(List.of("west-1-a"));

    for (Database database : List.of(before, createPinned("after"))) {
      assertThat(rig.shards.of(database).members)
          .hasSize(3)
          .allMatch(host -> host.startsWith("west"));
    }
  }

  @Test
  void aRegionThatCannotHoldThreeReplicasIsNoLocation() {
    assertThatThrownBy(() -> pin("lone-1")).hasMessageContaining("need 3 hosts in the region lone");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAccountsRegionHoldsItsLedgerThroughDrainsAndLossesUntilItIsDeleted(boolean isFinalized) {
    if (isFinalized) {
      rig.reachNewestLevel();
    }
    Account account =
        rig.manage(
            ControlCalls.CREATE_ACCOUNT,
            CreateAccount.newBuilder().setSlug("western").setRegion("west").build());
    rig.world.machine(rig.sequencer()).restart();
    rig.awaitHealth();
    assertThatThrownBy(() -> fleet.put("west-3-a", State.DRAINING))
        .hasMessageContaining("are pinned");

    rig.world.machine("west-2-a").powerLoss();
    rig.world.runFor(CatalogRig.LOST_AFTER.multipliedBy(3));
    assertThat(rig.placements())
        .filteredOn(it -> it.getShard() == account.getLedgerShard())
        .flatMap(Shards::holders)
        .hasSize(3)
        .allMatch(host -> host.startsWith("west"));

    rig.manage(
        ControlCalls.DELETE_ACCOUNT,
        DeleteAccount.newBuilder().setAccount(account.getId()).build());
    rig.await(
        () -> rig.placements().stream().noneMatch(it -> it.getMembersList().contains("west-2-a")));
  }

  @Test
  void noReusedNameTakesADrainedSiteOutOfItsRegion() {
    pin("west-1");
    fleet.add(List.of(spare));
    fleet.drain(List.of("west-1-a"));
    NodeRecord old = rig.world.topology().node("west-1-a").toRecord().build();
    rig.manage(FleetCalls.REMOVE_NODE, old);

    NodeRecord sameNode = old.toBuilder().setSite("east-1").setRegion("east").build();
    assertThatThrownBy(() -> rig.manage(FleetCalls.PUT_NODE, sameNode))
        .hasMessageContaining("groups are pinned to the site west-1");
    NodeRecord sameSite = old.toBuilder().setName("other").setRegion("east").build();
    assertThatThrownBy(() -> rig.manage(FleetCalls.PUT_NODE, sameSite))
        .hasMessageContaining("groups are pinned to the site west-1");
    assertThat(rig.manage(FleetCalls.PUT_NODE, old).getSite()).isEqualTo("west-1");
  }

  @Test
  @ExpectedToFail("the ledger's hosts")
  void aPinnedGroupTakesItsAccountsLedgerAlong() {
    Predicate<Account> isEastern = account -> ledgerHosts(account).getFirst().startsWith("east");
    rig.account =
        IntStream.range(0, 100)
            .mapToObj(i -> rig.createAccount("org-" + i))
            .filter(isEastern)
            .findFirst()
            .orElseThrow();
    pin("west-1");
    fleet.awaitRest();

    assertThat(ledgerHosts(rig.account))
        .as("the ledger's hosts")
        .allMatch(host -> host.startsWith("west"));
  }

  private List<String> ledgerHosts(Account account) {
    return rig.placements().stream()
        .filter(it -> it.getShard() == account.getLedgerShard())
        .flatMap(it -> it.getMembersList().stream())
        .toList();
  }

  private void pin(String site) {
    rig.manage(
        ControlCalls.CREATE_GROUP,
        CreateGroup.newBuilder()
            .setAccount(rig.account.getId())
            .setName("pinned")
            .setLocation(site)
            .build());
  }

  private Database createPinned(String name) {
    return rig.world.await(rig.send(rig.creating(name).setGroup("pinned").setNearSite("east-1")));
  }

  private static Topology founders() {
    List<Node> nodes = new ArrayList<>(Topologies.fleet(0, 0, 1).nodes());
    for (int i = 1; i <= 3; i++) {
      nodes.add(ElasticRig.site("west-" + i, "west"));
      nodes.add(ElasticRig.site("east-" + i, "east"));
    }
    nodes.add(ElasticRig.site("lone-1", "lone"));
    return new Topology(nodes);
  }
}
