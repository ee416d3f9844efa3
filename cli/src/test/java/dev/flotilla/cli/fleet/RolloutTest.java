package dev.flotilla.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import dev.flotilla.cli.remote.ManagementClient;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RolloutTest {
  private static final List<String> NODES = List.of("a", "b", "c", "control");

  /** Each node has a pod, which is new and ready unless it says otherwise. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          -,           -,           -,            -           | true  | Done
          old,         old,         old,          old         | true  | Replace[pod=a-0]
          old needed,  old,         old,          old         | true  | Replace[pod=b-0]
          -,           marked,      -,            -           | true  | Replace[pod=b-0]
          -,           old needed,  -,            -           | true  | b may not restart
          unready,     old,         old,          old         | true  | a-0 is not ready
          stopping,    old unready, old,          old         | true  | replacing the pod of a
          unobserved,  -,           -,            -           | true  | replacing the pod of a
          old,         old,         old unready,  old         | true  | Replace[pod=c-0]
          old,         old,         old unready needed, old   | true  | c may not restart
          -,           -,           -,            old needed  | true  | Replace[pod=control-0]
          old,         old,         old,          old         | false | no edge gives the status
          unready,     old unready, old unready,  old         | false | Replace[pod=b-0]
          """)
  void choosesTheNextStep(String states, boolean hasStatus, String expected) {
    List<JsonNode> sets = new ArrayList<>();
    List<JsonNode> pods = new ArrayList<>();
    ObjectNode status = ManagementClient.object();
    for (String state : Splitter.on(',').split(states)) {
      String name = NODES.get(sets.size());
      ObjectNode set = labelled(name);
      set.withObject("/metadata").put("generation", 2);
      sets.add(set);
      set.putObject("status")
          .put("updateRevision", "new")
          .put("observedGeneration", state.contains("unobserved") ? 1 : 2);
      pods.add(pod(name, state));
      ObjectNode node = status.withArray("/nodes").addObject().put("name", name);
      node.putArray("roles").add(name.equals("control") ? "control" : "host");
      node.put("restart_obstacle", state.contains("needed") ? "it is needed" : null);
    }

    assertThat(Rollout.next(sets, pods, hasStatus ? status : MissingNode.getInstance()))
        .asString()
        .contains(expected);
  }

  private static ObjectNode pod(String node, String state) {
    ObjectNode pod = labelled(node);
    pod.withObject("/metadata").put("name", node + "-0");
    pod.withObject("/metadata/labels")
        .put("controller-revision-hash", state.contains("old") ? "old" : "new");
    pod.withArray("/status/conditions")
        .addObject()
        .put("type", "Ready")
        .put("status", state.contains("unready") ? "False" : "True");
    if (state.contains("marked")) {
      pod.withObject("/metadata/annotations").put(FleetSecrets.OUTDATED, "true");
    }
    if (state.contains("stopping")) {
      pod.withObject("/metadata").put("deletionTimestamp", "2027-01-01T00:00:00Z");
    }
    return pod;
  }

  private static ObjectNode labelled(String node) {
    ObjectNode object = ManagementClient.object();
    object.withObject("/metadata/labels").put(Rollout.NODE_LABEL, node);
    return object;
  }
}
