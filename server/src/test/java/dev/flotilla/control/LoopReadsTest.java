package dev.flotilla.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.sim.MemoryStore;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.routing.AccountQuery;
import org.junit.jupiter.api.Test;

/** A read of the store may wait for the disk, so a routing replica's loop makes none by routine. */
class LoopReadsTest {
  private final CatalogRig rig = CatalogRig.started();
  private final String replica = rig.replicas.getFirst();

  @Test
  void edgesRefreshAnAccountFromMemory() {
    AccountQuery query = AccountQuery.newBuilder().setId(rig.account.getId()).build();
    rig.runSeconds(1);
    rig.world.await(rig.call(replica, RoutingCalls.ACCOUNT, query));
    int before = reads();
    for (int i = 0; i < 100; i++) {
      assertThat(rig.world.await(rig.call(replica, RoutingCalls.ACCOUNT, query)).getAccount())
          .isEqualTo(rig.account);
    }
    assertThat(reads()).isEqualTo(before);
  }

  @Test
  void scrubReadsInTheBackground() {
    for (int i = 0; i < 200; i++) {
      rig.create("app-" + i);
    }
    rig.runSeconds(45);
    int before = reads();
    rig.runSeconds(130);
    // Two passes make over a thousand reads. These are the trimmer's looks at its next entry.
    assertThat(reads() - before).isLessThan(130);
  }

  private int reads() {
    return ((MemoryStore) rig.world.context(replica).store()).directReads(Space.ROUTING);
  }
}
