package dev.flotilla.check.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.flotilla.check.call.Edges;
import dev.flotilla.check.call.Edges.Timed;
import dev.flotilla.check.history.Operation.Move;
import dev.flotilla.check.history.Operation.Name;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An operator who moves databases between shards. No other client may be able to tell. */
final class Mover {
  private static final int PAUSE_MILLIS = 2_000;

  /** Longer than a move waits for its database to be quiet. */
  private static final Duration FOLLOW = Duration.ofSeconds(90);

  private final Edges edges;
  private final String adminToken;

  Mover(Edges edges, String adminToken) {
    this.edges = edges;
    this.adminToken = adminToken;
  }

  void run(Supplier<Name> databases, PhaseEnd end) {
    while (!end.passed()) {
      List<Integer> shards = dataShards();
      if (shards.size() > 1) {
        move(databases.get(), shards.get(ThreadLocalRandom.current().nextInt(shards.size())));
      }
      PhaseEnd.dawdle(PAUSE_MILLIS);
    }
  }

  private List<Integer> dataShards() {
    return edges
        .chore("list the shards", edge -> edge.admin(adminToken).status())
        .map(
            status ->
                status
                    .path("shards")
                    .valueStream()
                    .filter(shard -> !shard.path("kind").asText().equals("ledger"))
                    .map(shard -> shard.required("shard").asInt())
                    .toList(),
            List.of());
  }

  /** Only a move that was seen under way can arrive: the database may be on that shard already. */
  private void move(Name name, int shard) {
    JsonNode order = JsonNodeFactory.instance.objectNode().put("shard", shard);
    PhaseEnd patience = PhaseEnd.after(FOLLOW);
    if (isUnderWay(
        patience.retry(
            () -> call("POST", name, shard, order), reply -> !reply.exchange().inconclusive()))) {
      patience.retry(
          () -> call("GET", name, shard, null),
          now -> !now.exchange().inconclusive() && !isUnderWay(now));
    }
  }

  private static boolean isUnderWay(Timed<JsonNode> reply) {
    return reply.map(json -> json.hasNonNull("moving_to"), false);
  }

  private Timed<JsonNode> call(String method, Name name, int shard, @Nullable JsonNode body) {
    String path =
        "/admin/v1/organizations/%s/databases/%s/move".formatted(name.account(), name.database());
    Timed<JsonNode> reply =
        Edges.send(edges.any(), edge -> edge.call(method, path, adminToken, body));
    boolean arrived =
        body == null && reply.map(json -> json.required("shard").asInt() == shard, false);
    String calledOff = reply.map(json -> json.path("called_off").asText(""), "");
    edges.record(new Move(reply.exchange(), name, shard, arrived, calledOff));
    return reply;
  }
}
