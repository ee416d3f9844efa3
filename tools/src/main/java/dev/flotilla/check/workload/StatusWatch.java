package dev.flotilla.check.workload;

import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.databind.JsonNode;
import dev.flotilla.check.call.CheckedDatabase;
import dev.flotilla.check.call.Edges;
import dev.flotilla.check.call.Edges.Timed;
import dev.flotilla.check.history.Operation.Location;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.Operation.StatusReading;
import dev.flotilla.client.AdminClient.Placement;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Reads the fleet's status, as an operator does before stopping a node. */
final class StatusWatch {
  private static final Duration PAUSE = Duration.ofMillis(150);
  private static final Duration LOCATE_PAUSE = Duration.ofMillis(250);
  private static final int MEMBERS = 3;

  private StatusWatch() {}

  static void run(Edges edges, String adminToken, PhaseEnd end) {
    while (!end.passed()) {
      Timed<JsonNode> reply = Edges.send(edges.any(), edge -> edge.admin(adminToken).status());
      edges.record(
          new StatusReading(
              reply.exchange(),
              reply.map(status -> status.path("stuck").isEmpty(), false),
              reply.map(StatusWatch::shortShards, List.of()),
              reply.map(StatusWatch::leaders, Map.of())));
      PhaseEnd.sleep(PAUSE);
    }
  }

  /** Asks where each database is in turn, so that the judges know whose fault may touch it. */
  static void locate(
      Edges edges, String adminToken, List<CheckedDatabase> databases, PhaseEnd end) {
    for (int turn = 0; !end.passed(); turn++) {
      Name name = databases.get(turn % databases.size()).name();
      Timed<Placement> reply =
          Edges.send(
              edges.any(), edge -> edge.admin(adminToken).locate(name.account(), name.database()));
      edges.record(new Location(reply.exchange(), name, reply.map(Placement::shard, 0)));
      PhaseEnd.sleep(LOCATE_PAUSE);
    }
  }

  private static Map<Integer, String> leaders(JsonNode status) {
    return status
        .path("shards")
        .valueStream()
        .collect(
            toMap(shard -> shard.path("shard").asInt(), shard -> shard.path("leader").asText("")));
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
