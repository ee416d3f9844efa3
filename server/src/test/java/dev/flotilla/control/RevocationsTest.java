package dev.flotilla.control;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.catalog.Seed;
import dev.flotilla.wire.control.ApiTokenName;
import dev.flotilla.wire.control.ChangeDatabase;
import dev.flotilla.wire.control.DeleteDatabase;
import dev.flotilla.wire.control.RotateGroup;
import dev.flotilla.wire.control.UpdateAccount;
import dev.flotilla.wire.shard.AwaitEntry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a caller is told while the backup lacks its revocation. */
class RevocationsTest {
  private final CatalogRig rig = CatalogRig.started();
  private final String node = rig.sequencer();
  private final long account = rig.account.getId();
  private boolean isStoreUp;

  @BeforeEach
  void addBackup() {
    rig.control(node).backUpRevocationsWith(_ -> completedFuture(isStoreUp));
  }

  @Test
  void aRevocationAndItsRepeatsAreInDoubtUntilTheBackupHasIt() {
    ApiTokenName token = ApiTokenName.newBuilder().setAccount(account).setName("default").build();

    assertInDoubt(rig.call(node, ControlCalls.REVOKE_API_TOKEN, token), "is in force");
    assertInDoubt(rig.call(node, ControlCalls.REVOKE_API_TOKEN, token), "there is no API token");

    isStoreUp = true;
    Failure gone = rig.world.awaitFailure(rig.call(node, ControlCalls.REVOKE_API_TOKEN, token));
    assertThat(gone.code()).isEqualTo(Code.NOT_FOUND);
  }

  @Test
  void soIsARotationAndASettingButNoCreate() {
    rig.create("app");
    RotateGroup group = RotateGroup.newBuilder().setAccount(account).setName("default").build();
    ChangeDatabase setting =
        ChangeDatabase.newBuilder().setAccount(account).setName("app").setBlockWrites(true).build();
    ChangeDatabase rotation = setting.toBuilder().setRotateTokens(true).build();

    assertInDoubt(rig.call(node, ControlCalls.ROTATE_GROUP, group), "is in force");
    assertInDoubt(rig.call(node, ControlCalls.CHANGE_DATABASE, rotation), "is in force");
    assertInDoubt(rig.call(node, ControlCalls.CHANGE_DATABASE, setting), "is in force");
    UpdateAccount limits = UpdateAccount.newBuilder().setAccount(account).build();
    assertInDoubt(rig.call(node, ControlCalls.UPDATE_ACCOUNT, limits), "is in force");

    isStoreUp = true;
    rig.world.await(rig.call(node, ControlCalls.CHANGE_DATABASE, rotation));
  }

  @Test
  void soIsADeleteAndItsRepeat() {
    rig.create("app");
    DeleteDatabase app = DeleteDatabase.newBuilder().setAccount(account).setName("app").build();

    assertInDoubt(rig.call(node, ControlCalls.DELETE_DATABASE, app), "is in force");
    assertInDoubt(rig.call(node, ControlCalls.DELETE_DATABASE, app), "may still have it");
  }

  @Test
  void aSourceIsDeletedWithNoWaitForTheBackupOfItsNewBranch() {
    isStoreUp = true;
    branched("old", "new");
    rig.world.network().dropIf(it -> it.body() instanceof AwaitEntry);

    rig.delete("old");

    assertThat(rig.shards.objects()).extracting(Database::getName).containsExactly("new");
  }

  @Test
  void aStreamOfBranchesDoesNotBarTheDelete() {
    isStoreUp = true;
    Database source = branched("old", "first");

    CompletableFuture<?> delete = rig.send(rig.deleting("old"));
    for (int i = 0; !delete.isDone(); i++) {
      var _ = sendBranch(source, "branch-" + i);
      rig.world.runFor(Duration.ofNanos(250_000));
    }

    rig.world.await(delete);
    rig.runSeconds(10);
    assertThat(rig.shards.holds(source)).isFalse();
  }

  private Database branched(String name, String branch) {
    Database source = rig.create(name);
    branch(source, branch);
    return source;
  }

  private void branch(Database source, String branch) {
    rig.world.await(sendBranch(source, branch));
  }

  private CompletableFuture<?> sendBranch(Database source, String branch) {
    Route route = source.getRoute();
    Seed.Builder seed =
        Seed.newBuilder()
            .setShard(route.getShard())
            .setLayer(route.getSequence())
            .setParent(source.getName())
            .setParentId(route.getId());
    return rig.send(rig.creating(branch).setSeed(seed));
  }

  private void assertInDoubt(CompletableFuture<?> call, String words) {
    Failure failure = rig.world.awaitFailure(call);
    assertThat(failure.code()).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(failure.getMessage()).contains(words, "backup", "repeat");
  }
}
