package dev.flotilla.edge.manage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.sim.Topologies;
import dev.flotilla.wire.status.NodeStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RestartsTest {
  private static final List<String> MEMBERS = List.of("a", "b", "c");
  private static final List<String> NODES = List.of("a", "b", "c", "d");

  @Test
  void aHostThatRehearsesHoldsUpOnlyThoseThatShareItsShards() {
    Map<String, NodeStatus> reports =
        new HashMap<>(Maps.toMap(NODES, _ -> NodeStatus.getDefaultInstance()));
    assertThat(restarts(reports).obstacle("b")).isEmpty();

    reports.put("a", NodeStatus.newBuilder().addStuck(NodeCalls.REHEARSING).build());
    Restarts restarts = restarts(reports);
    assertThat(restarts.obstacle("b").orElseThrow()).startsWith("a has just started");
    assertThat(restarts.together(List.of("b", "c", "d"))).containsExactly("d");
    assertThat(restarts.obstacle("a")).isEmpty();
  }

  private static Restarts restarts(Map<String, NodeStatus> reports) {
    return new Restarts(
        Topologies.of(NODES.toArray(String[]::new)),
        reports,
        List.of(new Restarts.Group(/* shard= */ 1, MEMBERS, MEMBERS)));
  }
}
