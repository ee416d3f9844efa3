package dev.flotilla.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.catalog.TokenLists;
import dev.flotilla.edge.locate.AccountCache;
import dev.flotilla.edge.locate.Reads;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.routing.ShardDirectory;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.sim.Disk;
import dev.flotilla.sim.Image;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.control.ApiTokenName;
import dev.flotilla.wire.control.CreateGroup;
import dev.flotilla.wire.control.RotateGroup;
import dev.flotilla.wire.routing.AccountQuery;
import dev.flotilla.wire.routing.Lookup;
import dev.flotilla.wire.routing.Recall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A routing replica that is out of date, and still answers the edge of its site. */
class StaleRoutingTest {
  private static final String NEAR = "site-1-a";
  private static final List<String> FAR = List.of("site-2-a", "site-3-a");
  private static final BiConsumer<Disk, Image> WIPE = (disk, _) -> disk.wipe();
  private static final BiConsumer<Disk, Image> KEEP = (_, _) -> {};

  private final CatalogRig rig = CatalogRig.started();
  private final World world = rig.world;
  private final long account = rig.account.getId();
  private final NodeContext edge = world.context(CatalogRig.CLIENT);
  private final RoutingClient routing = new RoutingClient(edge);
  private final ShardDirectory directory = new ShardDirectory(edge, routing);
  private final AccountCache cache =
      new AccountCache(edge.loop(), new Reads(routing, new ShardClient(edge, directory)));

  @Test
  void aHeartbeatFromBeforeAPauseMakesNoReplicaCurrent() {
    rig.runSeconds(3);
    assertThat(RoutingClient.isCurrent(ageMillis())).isTrue();
    world.machine(NEAR).pause();
    world.runFor(Duration.ofMillis(400));
    cutOffNear();
    rig.runSeconds(45);
    world.machine(NEAR).resume();
    world.runFor(Duration.ofMillis(100));

    assertThat(ageMillis()).isGreaterThan(45_000);
  }

  @Test
  void aReplicaThatIsFedStaysCurrentWithoutItsPeers() {
    FAR.forEach(replica -> world.network().cut(NEAR, replica));
    for (int i = 0; i < 40; i++) {
      world.runFor(Duration.ofMillis(270));
      assertThat(ageMillis()).isLessThan(i < 5 ? Long.MAX_VALUE : 1_500);
    }
  }

  @Test
  void aSequencerThatHasBeenReplacedMakesNoReplicaCurrent() {
    rig.runSeconds(3);
    String old = rig.sequencer();
    world.machine(old).pause();
    world.network().partition(List.of(NEAR, old, CatalogRig.CLIENT));
    rig.runSeconds(45);
    world.machine(old).resume();
    world.runFor(Duration.ofMillis(500));

    assertThat(ageMillis()).isGreaterThan(45_000);
  }

  @Test
  void anEdgeTurnsToTheNextReplicaForRotationsAndRevocations() {
    assertThat(generation("default")).isZero();
    cutOffNear();
    rotate("default");
    rig.manage(
        ControlCalls.REVOKE_API_TOKEN,
        ApiTokenName.newBuilder().setAccount(account).setName("default").build());
    rig.runSeconds(5);

    assertThat(generation("default")).isOne();
    assertThat(TokenLists.isRevoked(world.await(cache.apiTokens(account, 0)), 0)).isTrue();
  }

  @Test
  void aReplicaThatIsOlderThanAGroupDoesNotUndoItsRotation() {
    cutOffNear();
    rig.manage(
        ControlCalls.CREATE_GROUP,
        CreateGroup.newBuilder().setAccount(account).setName("apps").build());
    cache.learn(rotate("apps"));
    FAR.forEach(replica -> world.network().cut(CatalogRig.CLIENT, replica));
    rig.runSeconds(10);

    assertThat(generation("apps")).isOne();
  }

  @Test
  void aReplicaThatIsOlderThanAnAccountLetsItsGroupTokensInOnlyIfNoOtherCanSay() {
    rig.runSeconds(3);
    cutOffNear();
    world.network().dropIf(it -> it.body() instanceof Recall);
    long rotated = rig.createAccount("rotated").getId();
    long young = rig.createAccount("young").getId();
    rig.manage(
        ControlCalls.ROTATE_GROUP,
        RotateGroup.newBuilder().setAccount(rotated).setName("default").build());
    rig.runSeconds(1);
    assertThat(world.await(cache.group(rotated, "default")).getTokenGeneration()).isOne();
    FAR.forEach(replica -> world.network().cut(CatalogRig.CLIENT, replica));
    rig.runSeconds(10);

    assertThat(world.await(cache.group(young, "default")).getTokenGeneration()).isZero();
    assertThat(world.await(cache.group(rotated, "default")).getTokenGeneration()).isOne();
    assertThat(world.awaitFailure(cache.apiTokens(young, 0)).code()).isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void anEdgeThatFindsItsPeersAMomentLateDoesNotGoByAnOldAnswer() {
    assertThat(generation("default")).isZero();
    rotate("default");
    world.network().isolate(CatalogRig.CLIENT);
    rig.runSeconds(10);
    world.after(Duration.ofMillis(500), world.network()::heal);

    assertThat(generation("default")).isOne();
  }

  @Test
  void aNodeHearsOfTheFleetFromACurrentReplicaAndThenAsksThatFirst() {
    directory.start();
    cutOffNear();
    rig.manage(
        FleetCalls.PUT_NODE,
        edge.self().toRecord().setName("new").setHost("h").setPort(1).setRevision(1).build());
    rig.create("app");
    rig.runSeconds(6);

    assertThat(edge.topology().isInService("new")).isTrue();
    Lookup.Builder lookup = Lookup.newBuilder();
    lookup.addNamesBuilder().setAccount(account).setName("app");
    var located = routing.call(RoutingCalls.LOOKUP, lookup.build(), Duration.ofSeconds(1));
    assertThat(world.await(located).getAnswers(0).getDatabasesList()).hasSize(1);
  }

  @Test
  void aReplicaThatIsOlderThanAnAccountDoesNotUndoTheRotationOfItsDefaultGroup() {
    rig.runSeconds(3);
    cutOffNear();
    world.network().dropIf(it -> it.body() instanceof Recall);
    long young = rig.createAccount("young").getId();
    cache.learn(
        rig.manage(
            ControlCalls.ROTATE_GROUP,
            RotateGroup.newBuilder().setAccount(young).setName("default").build()));
    FAR.forEach(replica -> world.network().cut(CatalogRig.CLIENT, replica));
    rig.runSeconds(10);

    assertThat(world.await(cache.group(young, "default")).getTokenGeneration()).isOne();
  }

  @Test
  void anEdgeThatReachesOnlyAHostHearsOfARotationThroughIt() {
    List<Node> nodes = new ArrayList<>(Topologies.fleet(3, 1, 2).nodes());
    nodes.add(new Node("host", "site-1", nodes.getFirst().region(), Set.of(Role.HOST)));
    CatalogRig fleet = new CatalogRig(1, new Topology(nodes), 3_000).withAccount();
    fleet.reachNewestLevel();
    long id = fleet.account.getId();
    NodeContext client = fleet.world.context(CatalogRig.CLIENT);
    RoutingClient replicas = new RoutingClient(client);
    AccountCache known =
        new AccountCache(
            client.loop(),
            new Reads(replicas, new ShardClient(client, new ShardDirectory(client, replicas))));
    assertThat(fleet.world.await(known.group(id, "default")).getTokenGeneration()).isZero();

    fleet.replicas.forEach(replica -> fleet.world.network().cut(CatalogRig.CLIENT, replica));
    fleet.manage(
        ControlCalls.ROTATE_GROUP,
        RotateGroup.newBuilder().setAccount(id).setName("default").build());
    fleet.runSeconds(5);

    assertThat(fleet.world.await(known.group(id, "default")).getTokenGeneration()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicasWhoseMarksShowOldDisksLetNoGroupTokenInUntilTheCentreIsBack(boolean wasUsed) {
    if (wasUsed) {
      assertThat(generation("default")).isZero();
    }
    loseRotation(List.of(Disk::restoreUnderMark, Disk::restoreUnderMark, Disk::restoreUnderMark));

    assertThat(world.awaitFailure(cache.group(account, "default")).code())
        .isEqualTo(Code.UNAVAILABLE);
    assertThat(cache.freshGroup(account, "default")).isNull();
    rig.controls.stream().map(world::machine).forEach(Machine::restart);
    rig.awaitHealth();
    assertThat(generation("default")).isOne();
  }

  @Test
  void norDoThoseOnCopiesThatWereMadeWhileTheirMachinesWereOff() {
    List<Machine> replicas = rig.replicas.stream().map(world::machine).toList();
    replicas.forEach(Machine::powerLoss);
    List<Image> copies = replicas.stream().map(it -> it.disk().synced()).toList();
    replicas.forEach(Machine::restart);
    rig.awaitHealth();
    loseRotation(
        List.of(
            (disk, _) -> disk.restoreUnderMark(copies.get(0)),
            (disk, _) -> disk.restoreUnderMark(copies.get(1)),
            (disk, _) -> disk.restoreUnderMark(copies.get(2))));

    assertThat(world.awaitFailure(cache.group(account, "default")).code())
        .isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void norDoEmptyReplicasThatHaveCopiedOneOfThem() {
    loseRotation(List.of(WIPE, Disk::restoreUnderMark, WIPE));

    assertThat(world.awaitFailure(cache.group(account, "default")).code())
        .isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void oneReplicaThatHasKeptItsDiskLetsThemIn() {
    loseRotation(List.of(Disk::restoreUnderMark, WIPE, KEEP));

    assertThat(generation("default")).isOne();
  }

  @Test
  void soDoesAnOldOneThatHasCaughtUpWithAQuorumAfterAPowerCut() {
    loseRotation(List.of(Disk::restoreUnderMark, KEEP, KEEP));
    FAR.forEach(replica -> world.network().cut(CatalogRig.CLIENT, replica));

    assertThat(generation("default")).isOne();
  }

  @Test
  void anIdleEdgeKnowsOfARotationThatEveryReplicaHasLost() {
    assertThat(generation("default")).isZero();
    loseRotation(5, List.of(WIPE, WIPE, WIPE));

    assertThat(generation("default")).isOne();
  }

  private void loseRotation(List<BiConsumer<Disk, Image>> changes) {
    loseRotation(1, changes);
  }

  /** After a rotation, the centre goes down, and each replica reboots with that change of disk. */
  private void loseRotation(int secondsLater, List<BiConsumer<Disk, Image>> changes) {
    rig.runSeconds(1);
    List<Machine> replicas = rig.replicas.stream().map(world::machine).toList();
    List<Image> copies = replicas.stream().map(it -> it.disk().copy()).toList();
    rotate("default");
    rig.runSeconds(secondsLater);
    rig.controls.stream().map(world::machine).forEach(Machine::powerLoss);
    replicas.forEach(Machine::powerLoss);
    for (int i = 0; i < replicas.size(); i++) {
      changes.get(i).accept(replicas.get(i).disk(), copies.get(i));
    }
    replicas.forEach(Machine::restart);
    rig.runSeconds(10);
  }

  private void cutOffNear() {
    for (String other : List.of(FAR.get(0), FAR.get(1), rig.controls.get(0), rig.controls.get(1))) {
      world.network().cut(NEAR, other);
      world.network().cut(other, NEAR);
    }
  }

  private Group rotate(String group) {
    return rig.manage(
        ControlCalls.ROTATE_GROUP,
        RotateGroup.newBuilder().setAccount(account).setName(group).build());
  }

  private int generation(String group) {
    return world.await(cache.group(account, group)).getTokenGeneration();
  }

  private long ageMillis() {
    AccountQuery query = AccountQuery.newBuilder().setId(account).build();
    return world.await(rig.call(NEAR, RoutingCalls.ACCOUNT, query)).getAgeMillis();
  }
}
