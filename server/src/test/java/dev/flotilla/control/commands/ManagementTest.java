package dev.flotilla.control.commands;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.catalog.StoredRefusals;
import dev.flotilla.control.CatalogRig;
import dev.flotilla.control.FakeShards;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.catalog.Refusal;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.catalog.Seed;
import dev.flotilla.wire.control.ChangeDatabase;
import dev.flotilla.wire.control.CreateDatabase;
import dev.flotilla.wire.control.CreateGroup;
import dev.flotilla.wire.control.DeleteGroup;
import dev.flotilla.wire.control.RotateGroup;
import dev.flotilla.wire.control.UpdateAccount;
import dev.flotilla.wire.routing.AccountQuery;
import dev.flotilla.wire.routing.AccountView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** What the sequencer answers while nothing but a shard is ever down. */
class ManagementTest {
  private final CatalogRig rig = CatalogRig.started();
  private final World world = rig.world;

  @Test
  void aCreateIsAnsweredOnceItsShardHasItAndEveryReplicaFindsIt() {
    Database database = rig.create("app");

    assertThat(rig.shards.holds(database)).isTrue();
    for (String replica : rig.replicas) {
      assertThat(rig.lookUp(replica, "app").getDatabasesList()).containsExactly(database);
    }
  }

  @Test
  void aTakenNameConflictsAndAnUnknownOneIsNotFound() {
    rig.create("app");

    assertThat(codeOf(rig.send(rig.creating("app")))).isEqualTo(Code.CONFLICT);
    assertThat(codeOf(rig.send(rig.deleting("other")))).isEqualTo(Code.NOT_FOUND);
  }

  @Test
  void aRepeatedKeyGivesTheFirstAnswerAndNeverTouchesALaterDatabase() {
    Database first = world.await(rig.send(rig.creating("app").setIdempotencyKey("k")));
    world.await(rig.send(rig.deleting("app").setIdempotencyKey("k")));
    Database second = rig.create("app");

    assertThat(world.await(rig.send(rig.creating("app").setIdempotencyKey("k")))).isEqualTo(first);
    assertThat(world.await(rig.send(rig.deleting("app").setIdempotencyKey("k")))).isEqualTo(first);
    assertThat(rig.shards.objects()).containsExactly(second);
  }

  @Test
  void anAccountOverItsLimitCanOnlyRepeatACreate() {
    CreateDatabase.Builder create = rig.creating("app").setIdempotencyKey("k");
    Database first = world.await(rig.send(create));

    assertThat(world.await(rig.send(create.setOverLimit(true)))).isEqualTo(first);
    assertThat(codeOf(rig.send(create.setName("other")))).isEqualTo(Code.BLOCKED);
  }

  @Test
  void aNameStaysTakenUntilItsShardHasCommittedTheDelete() {
    Database old = rig.create("app");
    rig.shards.of(old).leaderless = true;

    assertThat(codeOf(rig.send(rig.deleting("app")))).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(codeOf(rig.send(rig.deleting("app")))).isEqualTo(Code.UNAVAILABLE);
    assertThat(codeOf(rig.send(rig.creating("app")))).isEqualTo(Code.UNAVAILABLE);
    assertThat(rig.lookUp("site-2-a", "app").getDatabasesList()).containsExactly(old);
    assertThat(rig.stuck()).singleElement().asString().contains("has not committed");

    rig.shards.of(old).leaderless = false;
    Database renewed = rig.create("app");
    assertThat(rig.shards.objects()).containsExactly(renewed);
  }

  @Test
  void databasesGoToTheNearestSiteThatAnswersOrToTheirGroups() {
    manageGroup("pinned", "site-3");
    assertThat(homeOf(rig.creating("near").setNearSite("site-2"))).isEqualTo("site-2-a");
    assertThat(homeOf(rig.creating("far").setGroup("pinned"))).isEqualTo("site-3-a");

    rig.shards
        .shards
        .values()
        .forEach(it -> it.leaderless = !it.members.getFirst().equals("site-1-a"));
    rig.runSeconds(4);
    assertThat(homeOf(rig.creating("moved").setNearSite("site-2"))).isEqualTo("site-1-a");
    assertThat(codeOf(rig.send(rig.creating("stays").setGroup("pinned"))))
        .isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void aGroupCanBeDeletedOnlyWhenEmptyAndComesBackWithANewId() {
    Group group = manageGroup("previews", "");
    world.await(rig.send(rig.creating("app").setGroup("previews")));
    DeleteGroup delete =
        DeleteGroup.newBuilder().setAccount(rig.account.getId()).setName("previews").build();

    assertThat(codeOf(rig.call(rig.sequencer(), ControlCalls.DELETE_GROUP, delete)))
        .isEqualTo(Code.CONFLICT);
    rig.delete("app");
    rig.manage(ControlCalls.DELETE_GROUP, delete);
    assertThat(codeOf(rig.send(rig.creating("app").setGroup("previews"))))
        .isEqualTo(Code.BAD_REQUEST);
    assertThat(manageGroup("previews", "").getId()).isNotEqualTo(group.getId());
  }

  @Test
  void anAccountChangesOnlyInTheFieldsGiven() {
    UpdateAccount.Builder update = UpdateAccount.newBuilder().setAccount(rig.account.getId());
    rig.manage(ControlCalls.UPDATE_ACCOUNT, update.clone().setStorageLimitBytes(5).build());
    rig.manage(
        ControlCalls.UPDATE_ACCOUNT, update.setKeepStorageLimit(true).setHistorySeconds(9).build());
    rig.manage(
        ControlCalls.ROTATE_GROUP,
        RotateGroup.newBuilder().setAccount(rig.account.getId()).setName("default").build());

    AccountQuery query = AccountQuery.newBuilder().setSlug("quillmark").setAfterRound(true).build();
    AccountView view = world.await(rig.call("site-3-a", RoutingCalls.ACCOUNT, query));
    assertThat(view.getAccount().getStorageLimitBytes()).isEqualTo(5);
    assertThat(view.getAccount().getHistorySeconds()).isEqualTo(9);
    assertThat(view.getGroupsList()).extracting(Group::getTokenGeneration).containsExactly(1);
  }

  @Test
  void deleteProtectionHoldsUntilItIsLifted() {
    rig.create("app");
    ChangeDatabase.Builder change =
        ChangeDatabase.newBuilder().setAccount(rig.account.getId()).setName("app");
    rig.manage(ControlCalls.CHANGE_DATABASE, change.clone().setDeleteProtection(true).build());
    Database rotated =
        rig.manage(ControlCalls.CHANGE_DATABASE, change.clone().setRotateTokens(true).build());

    assertThat(rotated.getTokenGeneration()).isEqualTo(1);
    assertThat(rig.list("site-2-a")).containsExactly(rotated).isEqualTo(rig.shards.objects());
    assertThat(codeOf(rig.send(rig.deleting("app")))).isEqualTo(Code.FORBIDDEN);

    rig.manage(ControlCalls.CHANGE_DATABASE, change.setDeleteProtection(false).build());
    rig.delete("app");
    assertThat(rig.shards.objects()).isEmpty();
  }

  @Test
  void aBranchThatCannotBeMadeFreesItsNameAndItsKey() {
    Route source = rig.create("source").getRoute();
    CreateDatabase.Builder branch =
        rig.creating("branch").setIdempotencyKey("k").setNearSite("site-3");
    Seed.Builder seed = Seed.newBuilder().setShard(source.getShard());

    branch.setSeed(seed.setLayer(FakeShards.LOST_SOURCE));
    assertThat(codeOf(rig.send(branch))).isEqualTo(Code.UNAVAILABLE);
    assertThat(rig.shards.objects()).hasSize(1);
    Refusal outOfReach = StoredRefusals.of(Code.OVERLOADED.because("the source is busy"));
    assertThat(codeOf(rig.send(branch.clone().setRefusal(outOfReach)))).isEqualTo(Code.OVERLOADED);

    Database born = world.await(rig.send(branch.setSeed(seed.setLayer(source.getSequence()))));
    assertThat(born.getRoute().getShard()).isEqualTo(source.getShard());
    assertThat(
            world.await(
                rig.send(
                    branch.setRefusal(StoredRefusals.of(Code.NOT_FOUND.because("no source"))))))
        .isEqualTo(born);
  }

  @Test
  void aBranchThatCannotBeMadeCanBeNeitherChangedNorDeleted() {
    Database source = rig.create("source");
    Seed.Builder seed =
        Seed.newBuilder().setShard(source.getRoute().getShard()).setLayer(FakeShards.LOST_SOURCE);
    ChangeDatabase change =
        ChangeDatabase.newBuilder().setAccount(source.getAccount()).setName("branch").build();

    CompletableFuture<Database> created = rig.send(rig.creating("branch").setSeed(seed));
    CompletableFuture<Database> changed =
        rig.call(rig.sequencer(), ControlCalls.CHANGE_DATABASE, change);
    CompletableFuture<Database> deleted = rig.send(rig.deleting("branch"));

    assertThat(codeOf(created)).isEqualTo(Code.UNAVAILABLE);
    assertThat(codeOf(changed)).isEqualTo(Code.NOT_FOUND);
    assertThat(codeOf(deleted)).isEqualTo(Code.NOT_FOUND);
  }

  @Test
  void aFloodIsShedWithinTheBudgetAndAQuietAccountGetsThrough() {
    CatalogRig tight = new CatalogRig(1, Topologies.fleet(3, 1, 1), 10).withAccount();
    Account quiet = tight.createAccount("quiet");
    long operationsBefore = tight.store.operations();
    List<CompletableFuture<Database>> floods = new ArrayList<>();
    List<CompletableFuture<Database>> quiets = new ArrayList<>();

    for (int tick = 0; tick < 30; tick++) {
      for (int i = 0; i < 200; i++) {
        floods.add(tight.send(tight.creating("flood-" + tick + "-" + i)));
      }
      quiets.add(tight.send(tight.creating("quiet-" + tick).setAccount(quiet.getId())));
      tight.world.runFor(Duration.ofMillis(100));
    }

    assertThat(tight.store.operations() - operationsBefore).isLessThanOrEqualTo(31);
    tight.runSeconds(2);
    assertThat(quiets).allMatch(create -> create.state() == Future.State.SUCCESS);
    assertThat(floods.stream().filter(CompletableFuture::isCompletedExceptionally))
        .hasSizeGreaterThan(3_000)
        .allMatch(create -> Failure.of(create.exceptionNow()).code() == Code.OVERLOADED);
    assertThat(tight.shards.objects()).hasSizeGreaterThan(1_000);
  }

  private Group manageGroup(String name, String location) {
    CreateGroup.Builder group = CreateGroup.newBuilder().setAccount(rig.account.getId());
    return rig.manage(ControlCalls.CREATE_GROUP, group.setName(name).setLocation(location).build());
  }

  private String homeOf(CreateDatabase.Builder create) {
    return rig.shards.of(world.await(rig.send(create))).members.getFirst();
  }

  private Code codeOf(CompletableFuture<?> call) {
    return world.awaitFailure(call).code();
  }
}
