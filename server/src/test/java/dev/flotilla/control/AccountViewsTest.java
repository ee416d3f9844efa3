package dev.flotilla.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Image;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.control.CreateGroup;
import dev.flotilla.wire.control.DeleteGroup;
import dev.flotilla.wire.control.RotateGroup;
import dev.flotilla.wire.control.UpdateAccount;
import dev.flotilla.wire.feed.Append;
import dev.flotilla.wire.feed.FeedStatus;
import dev.flotilla.wire.feed.Segment;
import dev.flotilla.wire.routing.AccountIds;
import dev.flotilla.wire.routing.AccountQuery;
import dev.flotilla.wire.routing.AccountView;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The sites show every acknowledged change to an account, and none that may yet be lost. */
class AccountViewsTest {
  private final CatalogRig rig = CatalogRig.started();
  private final World world = rig.world;

  @Test
  void aRotationThatMayYetBeLostIsNotShown() {
    rig.runSeconds(1);
    world
        .network()
        .dropIf(message ->
            message.body() instanceof Segment
                || (message.body() instanceof Append it
                    && !it.getStretch().isEmpty()
                    && !message.to().equals("site-1-a")));
    CompletableFuture<Group> rotation = rotate();
    world.runFor(Duration.ofMillis(100));
    killCentre();

    assertThat(world.awaitFailure(rotation).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(cachedGeneration("site-1-a")).isZero();
    assertThat(latestGeneration("site-1-a")).isZero();
  }

  @Test
  void aRotationIsShownEverywhereThoughTheCentreDiesAtTheAcknowledgement() {
    world.await(rotate());
    killCentre();

    for (String replica : rig.replicas) {
      assertThat(latestGeneration(replica)).isOne();
      assertThat(cachedGeneration(replica)).isOne();
    }
  }

  @Test
  void aDeletedGroupIsGoneThoughTheCentreDiesAtTheAcknowledgement() {
    long account = rig.account.getId();
    rig.manage(
        ControlCalls.CREATE_GROUP,
        CreateGroup.newBuilder().setAccount(account).setName("eu").build());
    rig.manage(
        ControlCalls.DELETE_GROUP,
        DeleteGroup.newBuilder().setAccount(account).setName("eu").build());
    killCentre();

    assertThat(
            world
                .await(view("site-1-a", AccountQuery.newBuilder().setAfterRound(true)))
                .getGroupsList())
        .extracting(Group::getName)
        .containsExactly("default");
  }

  @Test
  void aSiteThatCannotLearnOfAPublicationRefuses() {
    rotateUnannouncedAt("site-3-a");

    assertThat(
            world
                .awaitFailure(view("site-3-a", AccountQuery.newBuilder().setAfterRound(true)))
                .code())
        .isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void aRebootedReplicaCountsOnlyOnceItKnowsWhatIsPublished() {
    rotateUnannouncedAt("site-3-a");
    world.machine("site-3-a").powerLoss();
    world.machine("site-3-a").restart();
    rig.runSeconds(5);

    assertThat(rig.status("site-3-a").getStuckList())
        .singleElement()
        .asString()
        .contains("before it counts");
  }

  @Test
  void aRotationThatOneSiteHasShownIsNotUndoneByAnother() {
    rig.runSeconds(3);
    long before = rig.status("site-1-a").getFeedSequence();
    world
        .network()
        .dropIf(message ->
            !message.to().equals("site-1-a")
                && message.body() instanceof Append it
                && it.getPublished() > before);
    CompletableFuture<Group> rotation = rotate();
    world.runFor(Duration.ofMillis(100));
    killCentre();
    assertThat(latestGeneration("site-1-a")).isOne();
    world.machine("site-1-a").powerLoss();

    assertThat(world.awaitFailure(rotation).code()).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(latestGeneration("site-2-a")).isOne();
  }

  @Test
  void aSiteThatMissedARotationFindsItAfterTheCentreDiesAtTheAcknowledgement() {
    rig.controls.forEach(control -> world.network().cut(control, "site-3-a"));
    world.await(rotate());
    killCentre();
    world.machine("site-1-a").powerLoss();

    assertThat(latestGeneration("site-3-a")).isOne();
  }

  @Test
  void aRotationReachesEverySiteThoughNobodyAsksForIt() {
    rig.controls.forEach(control -> world.network().cut(control, "site-3-a"));
    world.await(rotate());
    killCentre();
    rig.runSeconds(2);

    assertThat(rig.replicas).map(this::cachedGeneration).containsOnly(1L);
  }

  @Test
  void aHostIsNotGivenAShorterHistoryThanWasAcknowledged() {
    UpdateAccount.Builder update = UpdateAccount.newBuilder().setAccount(rig.account.getId());
    rig.manage(ControlCalls.UPDATE_ACCOUNT, update.setHistorySeconds(60).build());
    rig.manage(ControlCalls.UPDATE_ACCOUNT, update.setHistorySeconds(86_400).build());
    killCentre();
    rig.runSeconds(2);

    AccountIds ids = AccountIds.newBuilder().addIds(rig.account.getId()).build();
    assertThat(world.await(rig.call("site-1-a", RoutingCalls.ACCOUNTS, ids)).getAccountsList())
        .extracting(Account::getHistorySeconds)
        .containsExactly(86_400L);
  }

  @Test
  void aNewAccountIsShownThoughTheStandbyDiesInItsTakeover() {
    String sequencer = rig.sequencer();
    Account fresh = rig.createAccount("fresh");
    world.machine(sequencer).powerLoss();
    awaitFence();
    killCentre();

    AccountQuery query = AccountQuery.newBuilder().setId(fresh.getId()).build();
    assertThat(world.await(rig.call("site-1-a", RoutingCalls.ACCOUNT, query)).getAccount())
        .isEqualTo(fresh);
  }

  /**
   * With their marks lost, the replicas hold just what they would after a power cut, when queries
   * must go on.
   */
  @Test
  @ExpectedToFail("the generation that edges are given")
  void aRotationOutlivesOldDisksEverywhereWithoutTheCentre() {
    List<Machine> replicas = rig.replicas.stream().map(world::machine).toList();
    List<Image> copies = replicas.stream().map(it -> it.disk().copy()).toList();
    world.await(rotate());
    killCentre();
    replicas.forEach(Machine::crash);
    replicas.forEach(it -> it.disk().restore(copies.get(replicas.indexOf(it))));
    replicas.forEach(Machine::restart);
    rig.runSeconds(5);

    assertThat(cachedGeneration("site-1-a")).as("the generation that edges are given").isOne();
  }

  @Test
  void aRotationOutlivesAPowerCutEverywhereWithoutTheCentre() {
    world.await(rotate());
    killCentre();
    rig.replicas.stream().map(world::machine).forEach(Machine::powerLoss);
    rig.replicas.stream().map(world::machine).forEach(Machine::restart);
    rig.runSeconds(5);

    assertThat(rig.replicas).map(this::cachedGeneration).containsOnly(1L);
    // Their disks might be from before a later rotation.
    for (String replica : rig.replicas) {
      assertThat(
              world
                  .awaitFailure(view(replica, AccountQuery.newBuilder().setAfterRound(true)))
                  .code())
          .isEqualTo(Code.UNAVAILABLE);
    }
    rig.controls.stream().map(world::machine).forEach(Machine::restart);
    rig.awaitHealth();
    assertThat(rig.replicas).map(this::latestGeneration).containsOnly(1L);
  }

  /** Leaves the rotation in one replica's tail, with no way for it to hear that it is published. */
  private void rotateUnannouncedAt(String replica) {
    rig.runSeconds(3);
    long before = rig.status(replica).getFeedSequence();
    world
        .network()
        .dropIf(message ->
            message.to().equals(replica)
                && (message.body() instanceof Segment
                    || (message.body() instanceof Append it && it.getPublished() > before)));
    world.await(rotate());
    world.runFor(Duration.ofMillis(100));
    killCentre();
  }

  private void killCentre() {
    rig.controls.stream().map(world::machine).filter(Machine::isUp).forEach(Machine::powerLoss);
  }

  private void awaitFence() {
    Set<String> fenced = new HashSet<>();
    world
        .network()
        .observe(message -> {
          if (message.body() instanceof FeedStatus status && status.getFenced()) {
            fenced.add(message.from());
          }
        });
    world.runUntil(() -> fenced.size() >= 2);
  }

  private CompletableFuture<Group> rotate() {
    RotateGroup rotate =
        RotateGroup.newBuilder().setAccount(rig.account.getId()).setName("default").build();
    return rig.call(rig.sequencer(), ControlCalls.ROTATE_GROUP, rotate);
  }

  private long cachedGeneration(String replica) {
    return generation(replica, AccountQuery.newBuilder());
  }

  private long latestGeneration(String replica) {
    return generation(replica, AccountQuery.newBuilder().setAfterRound(true));
  }

  private long generation(String replica, AccountQuery.Builder query) {
    return world.await(view(replica, query)).getGroups(0).getTokenGeneration();
  }

  private CompletableFuture<AccountView> view(String replica, AccountQuery.Builder query) {
    return rig.call(replica, RoutingCalls.ACCOUNT, query.setId(rig.account.getId()).build());
  }
}
