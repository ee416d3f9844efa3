package dev.flotilla.edge.manage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.wire.status.Load;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How the nodes' reports are shortened for people. */
class SummariesTest {
  @Test
  void percentilesAreOfAllQueriesAndNotOfEachEdge() {
    NodeStatus quick = edge(980, Duration.ofMillis(1));
    NodeStatus slow = edge(20, Duration.ofMillis(500));

    LoadSummary load = LoadSummary.of(List.of(quick, slow));

    assertThat(load.queriesPerSecond()).isEqualTo(1_000);
    assertThat(load.p50Millis()).isBetween(0.7, 1.0);
    assertThat(load.p99Millis()).isEqualTo(400);
  }

  @Test
  void noQueriesHaveNoPercentile() {
    assertThat(LoadSummary.of(List.of(edge(0, Duration.ofMillis(1)))).p99Millis()).isNull();
  }

  @Test
  void reasonsThatDifferOnlyInTheShardAreJoined() {
    List<String> reasons =
        List.of("shard 1 waits for a", "shard 2 waits for b", "it is late", "shard 30 waits for a");

    assertThat(Reasons.fold(reasons))
        .containsExactly("shard 1 waits for a (likewise 30)", "shard 2 waits for b", "it is late");
  }

  private static NodeStatus edge(float perSecond, Duration bucket) {
    Load.Builder load = Load.newBuilder();
    Latencies.BOUNDS.forEach(bound -> load.addQueriesByWait(bound.equals(bucket) ? perSecond : 0));
    return NodeStatus.newBuilder().setLoad(load).build();
  }
}
