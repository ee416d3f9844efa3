package dev.flotilla.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.move.ShardLoad;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** New databases, when the shards' disks fill. */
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

  private void report(IntFunction<ShardLoad.Builder> load) {
    rig.shards.load = shard -> load.apply(shard).setShard(shard).build();
    rig.runSeconds(5);
  }
}
