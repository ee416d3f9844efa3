package dev.flotilla.host.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.MessageLite;
import dev.flotilla.host.HostRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.protocol.SyncCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.UsageLimits;
import dev.flotilla.wire.sync.PlanSync;
import dev.flotilla.wire.sync.WalPlace;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SyncsAfterStatementsTest extends OneDatabase implements ModelReplica.Leaders {
  @Override
  public <Q extends MessageLite, A extends MessageLite> A call(
      int shard, Method<Q, A> method, Q request) {
    return world.await(rig.call(shard, method, request));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noPollsUseUpTheSyncAfterABegin(boolean lacksAnOldCommit) {
    ModelReplica writer = new ModelReplica(this, database, 1);
    if (lacksAnOldCommit) {
      rig.run(database, INSERT);
    }
    ModelReplica poller = new ModelReplica(this, database, 1 << 30);
    limitToOneRequestASecond();
    world.runFor(Duration.ofMinutes(3));
    rig.run(rig.open(database, "BEGIN"));
    poll(poller);
    if (!lacksAnOldCommit) {
      poll(writer);
    }

    assertThat(writer.sync(database) > 0).isEqualTo(lacksAnOldCommit);
  }

  @Test
  void replicasThatAreNotKnownStillMeetTheLimit() {
    limitToOneRequestASecond();
    PlanSync.Builder request =
        PlanSync.newBuilder().setRoute(database.getRoute()).setGrant(HostRig.GRANT);

    assertThatThrownBy(
            () -> {
              for (int stranger = 1; stranger < 100; stranger++) {
                request.setPlace(WalPlace.newBuilder().setGeneration(stranger << 20));
                call(HostRig.SHARD, SyncCalls.PLAN, request.build());
              }
            })
        .isInstanceOfSatisfying(
            Failure.class, it -> assertThat(it.code()).isEqualTo(Failure.Code.RATE_LIMITED));
  }

  private void poll(ModelReplica replica) {
    for (int poll = 0; poll < 60; poll++) {
      try {
        replica.loseAnswer(database);
      } catch (Failure refused) {
        assertThat(refused.code()).isEqualTo(Failure.Code.RATE_LIMITED);
      }
    }
  }

  private void limitToOneRequestASecond() {
    Database.Builder changed = database.toBuilder();
    changed.getConfigurationBuilder().setLimits(UsageLimits.newBuilder().setRequestsPerSecond(1));
    rig.feed(HostRig.SHARD, Entry.newBuilder().setDatabaseChanged(changed));
  }
}
