package dev.flotilla.cli.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Chooses the next step by which a chart's pods come to run its StatefulSets and Secrets. */
final class Rollout {
  static final String NODE_LABEL = "flotilla-node";

  sealed interface Step {}

  record Replace(String pod) implements Step {}

  record Wait(String reason) implements Step {}

  record Done() implements Step {}

  private record Pod(String node, String name, boolean isReady, boolean isOutdated) {}

  private Rollout() {}

  /** {@code status} is the fleet's, or a missing node if no edge gave it. */
  static Step next(List<JsonNode> statefulSets, List<JsonNode> pods, JsonNode status) {
    Map<String, JsonNode> podsByNode = new TreeMap<>();
    pods.forEach(pod -> podsByNode.put(nodeOf(pod), pod));
    List<Pod> all = new ArrayList<>();
    for (JsonNode set : statefulSets) {
      JsonNode pod = podsByNode.get(nodeOf(set));
      // A pod that is about to stop still counts as up in the status.
      if (pod == null
          || pod.path("metadata").has("deletionTimestamp")
          || !set.at("/status/observedGeneration").equals(set.at("/metadata/generation"))) {
        return new Wait("Kubernetes is replacing the pod of " + nodeOf(set));
      }
      all.add(describe(set, pod));
    }
    // What is broken goes first, and waits for no other pod: the update may be its cure.
    Optional<Pod> unready = all.stream().filter(pod -> !pod.isReady).findFirst();
    Predicate<Pod> isDue = pod -> pod.isOutdated && (unready.isEmpty() || !pod.isReady);
    String reason = unready.map(pod -> pod.name + " is not ready").orElse("");
    for (Pod pod : all.stream().filter(isDue).toList()) {
      Optional<String> obstacle = obstacle(pod, status);
      if (obstacle.isEmpty()) {
        return new Replace(pod.name);
      }
      reason = pod.node + " may not restart: " + obstacle.get();
    }
    return reason.isEmpty() ? new Done() : new Wait(reason);
  }

  private static Pod describe(JsonNode set, JsonNode pod) {
    return new Pod(
        nodeOf(pod),
        pod.at("/metadata/name").asText(),
        pod.at("/status/conditions")
            .valueStream()
            .anyMatch(it ->
                it.path("type").asText().equals("Ready")
                    && it.path("status").asText().equals("True")),
        pod.at("/metadata/annotations").has(FleetSecrets.OUTDATED)
            || !pod.at("/metadata/labels/controller-revision-hash")
                .equals(set.at("/status/updateRevision")));
  }

  /** No waiting gives a fleet's only control node, or a host of fewer than three, a stand-in. */
  private static Optional<String> obstacle(Pod pod, JsonNode status) {
    if (status.isMissingNode()) {
      return pod.isReady ? Optional.of("no edge gives the status") : Optional.empty();
    }
    List<JsonNode> nodes = status.path("nodes").valueStream().toList();
    return nodes.stream()
        .filter(node ->
            node.path("name").asText().equals(pod.node) && node.hasNonNull("restart_obstacle"))
        .filter(node ->
            nodes.stream().filter(it -> isControl(it) == isControl(node)).count()
                >= (isControl(node) ? 2 : 3))
        .map(node -> node.path("restart_obstacle").asText())
        .findFirst();
  }

  private static boolean isControl(JsonNode node) {
    return node.path("roles").valueStream().anyMatch(role -> role.asText().equals("control"));
  }

  static String nodeOf(JsonNode object) {
    return object.at("/metadata/labels").path(NODE_LABEL).asText();
  }
}
