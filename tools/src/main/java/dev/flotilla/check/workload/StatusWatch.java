package dev.flotilla.check.workload;

import com.fasterxml.jackson.databind.JsonNode;
import dev.flotilla.check.history.Operation.StatusReading;
import dev.flotilla.check.workload.Edges.Timed;
import java.time.Duration;
import java.util.List;

/** Reads the fleet's status, as an operator does before stopping a node. */
final class StatusWatch {
  private static final Duration PAUSE = Duration.ofMillis(150);
  private static final int MEMBERS = 3;

  private StatusWatch() {}

  static void run(Edges edges, String adminToken, Deadline end) {
    while (!end.passed()) {
      Timed<JsonNode> reply = Edges.send(edges.any(), edge -> edge.admin(adminToken).status());
      edges.record(
          new StatusReading(
              reply.exchange(),
              reply.map(status -> status.path("stuck").isEmpty(), false),
              reply.map(StatusWatch::shortShards, List.of())));
      Deadline.sleep(PAUSE);
    }
  }

  private static List<Integer> shortShards(JsonNode status) {
    long hosts =
        status
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("state").asText().equals("active"))
            .filter(node ->
                node.path("roles").valueStream().anyMatch(role -> role.asText().equals("host")))
            .count();
    return status
        .path("shards")
        .valueStream()
        .filter(shard -> takingPart(shard) < Math.min(MEMBERS, hosts))
        .map(shard -> shard.path("shard").asInt())
        .toList();
  }

  private static long takingPart(JsonNode shard) {
    return shard
        .path("replicas")
        .valueStream()
        .filter(replica -> replica.path("role").asText().matches("leader|follower"))
        .count();
  }
}
