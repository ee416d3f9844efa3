package dev.flotilla.control.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import dev.flotilla.control.CatalogRig;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.protocol.OrderMethod;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.control.ApiTokenName;
import dev.flotilla.wire.control.ChangeDatabase;
import dev.flotilla.wire.control.CreateDatabase;
import dev.flotilla.wire.control.CreateGroup;
import dev.flotilla.wire.control.DeleteDatabase;
import dev.flotilla.wire.control.DeleteGroup;
import dev.flotilla.wire.control.RotateGroup;
import dev.flotilla.wire.control.UpdateAccount;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The sequencer's verdicts on calls that an edge has let through. */
class SuspensionsTest {
  private final CatalogRig rig = CatalogRig.started();
  private final long account = rig.account.getId();
  private final Database app = rig.world.await(rig.send(create("app").setIdempotencyKey("first")));

  @Test
  void aSuspendedTenantChangesNothing() {
    suspend(true);

    assertRefused(rig.send(create("new")));
    assertRefused(rig.send(delete("app")));
    assertRefused(
        ControlCalls.CHANGE_DATABASE,
        ChangeDatabase.newBuilder().setAccount(account).setName("app").setByTenant(true).build());
    assertRefused(
        ControlCalls.CREATE_GROUP,
        CreateGroup.newBuilder().setAccount(account).setName("eu").setByTenant(true).build());
    assertRefused(
        ControlCalls.DELETE_GROUP,
        DeleteGroup.newBuilder().setAccount(account).setName("eu").setByTenant(true).build());
    assertRefused(
        ControlCalls.ROTATE_GROUP,
        RotateGroup.newBuilder().setAccount(account).setName("default").setByTenant(true).build());
    ApiTokenName token =
        ApiTokenName.newBuilder().setAccount(account).setName("default").setByTenant(true).build();
    assertRefused(ControlCalls.CREATE_API_TOKEN, token);
    assertRefused(ControlCalls.REVOKE_API_TOKEN, token);
    assertThat(rig.shards.holds(app)).isTrue();
  }

  @Test
  void theOperatorStillChangesAnything() {
    suspend(true);

    assertThat(rig.delete("app")).isEqualTo(app);
  }

  @Test
  void aRepeatGivesItsFirstAnswerThoughASuspensionHasBegunOrEnded() {
    suspend(true);
    assertThat(rig.world.await(rig.send(create("app").setIdempotencyKey("first")))).isEqualTo(app);
    assertRefused(rig.send(delete("app").setIdempotencyKey("second")));
    assertRefused(rig.send(create("new").setIdempotencyKey("third")));

    suspend(false);
    assertRefused(rig.send(delete("app").setIdempotencyKey("second")));
    assertRefused(rig.send(create("new").setIdempotencyKey("third")));
    assertThat(rig.world.await(rig.send(delete("app")))).isEqualTo(app);
  }

  private CreateDatabase.Builder create(String name) {
    return rig.creating(name).setByTenant(true);
  }

  private DeleteDatabase.Builder delete(String name) {
    return rig.deleting(name).setByTenant(true);
  }

  private void suspend(boolean suspended) {
    rig.manage(
        ControlCalls.UPDATE_ACCOUNT,
        UpdateAccount.newBuilder().setAccount(account).setSuspended(suspended).build());
  }

  private <Q extends MessageLite> void assertRefused(OrderMethod<Q, ?> method, Q request) {
    assertRefused(rig.call(rig.sequencer(), method, request));
  }

  private void assertRefused(CompletableFuture<?> call) {
    assertThat(rig.world.awaitFailure(call)).hasMessage("the organization is suspended");
  }
}
