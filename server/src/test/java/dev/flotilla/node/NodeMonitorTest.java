package dev.flotilla.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class NodeMonitorTest {
  @Test
  void aStartWaitsForItsOwnReplicasButNotForGoodForTheFaultsOfOthers() {
    NodeStatus.Builder status = NodeStatus.newBuilder().addStuck("cannot reach b");
    status.addReplicasBuilder().setShard(1).setRole("recovering");
    assertThat(NodeMonitor.unfinishedStart(status.build(), Duration.ofSeconds(5))).hasSize(2);
    assertThat(NodeMonitor.unfinishedStart(status.build(), Duration.ofHours(1))).isEmpty();

    status.addReplicasBuilder().setShard(2).setRole("recovering").setLeader("c");
    assertThat(NodeMonitor.unfinishedStart(status.build(), Duration.ofHours(1)))
        .singleElement()
        .asString()
        .startsWith("shard 2");
  }
}
