package dev.flotilla.client;

import static dev.flotilla.client.EdgeClient.segment;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The operator's calls, on one edge. */
public final class AdminClient {
  /** Where a database lives. The leader and the replicas are node names. */
  public record Placement(String id, int shard, String leader, List<String> replicas) {}

  /** A database's shard, the one that it is moving to, and why its last move was called off. */
  public record Move(int shard, @Nullable Integer movingTo, @Nullable String calledOff) {}

  private final EdgeClient edge;
  private final String token;

  AdminClient(EdgeClient edge, String token) {
    this.edge = edge;
    this.token = token;
  }

  /** Gives the new account's API token. A null limit means none. */
  public CompletableFuture<Reply<String>> createOrganization(
      String slug, @Nullable Long storageLimitBytes) {
    ObjectNode body = Json.object().put("slug", slug).put("storage_limit_bytes", storageLimitBytes);
    return call(
        HttpMethod.POST, "/organizations", body, json -> json.required("api_token").asText());
  }

  /** Gives another API token of an account's. */
  public CompletableFuture<Reply<String>> mintApiToken(String org) {
    return call(
        HttpMethod.POST,
        "/organizations/" + segment(org) + "/auth/tokens",
        null,
        json -> json.required("api_token").asText());
  }

  /** Gives the account. */
  public CompletableFuture<Reply<JsonNode>> setHistory(String org, Duration period) {
    ObjectNode body = Json.object().put("history_seconds", period.toSeconds());
    return call(HttpMethod.PATCH, "/organizations/" + segment(org), body, json -> json);
  }

  public CompletableFuture<Reply<Placement>> locate(String org, String name) {
    return call(
        HttpMethod.GET,
        "/organizations/" + segment(org) + "/databases/" + segment(name),
        null,
        json ->
            new Placement(
                json.required("id").asText(),
                json.required("shard").asInt(),
                json.required("leader").asText(),
                json.required("replicas").valueStream().map(JsonNode::asText).toList()));
  }

  /** Starts a move. A repeat changes nothing. */
  public CompletableFuture<Reply<Move>> move(String org, String name, int shard) {
    return callMove(HttpMethod.POST, org, name, Json.object().put("shard", shard));
  }

  public CompletableFuture<Reply<Move>> watchMove(String org, String name) {
    return callMove(HttpMethod.GET, org, name, null);
  }

  private CompletableFuture<Reply<Move>> callMove(
      HttpMethod method, String org, String name, @Nullable JsonNode body) {
    return call(
        method,
        "/organizations/" + segment(org) + "/databases/" + segment(name) + "/move",
        body,
        json ->
            new Move(
                json.required("shard").asInt(),
                json.hasNonNull("moving_to") ? json.get("moving_to").asInt() : null,
                json.required("called_off").textValue()));
  }

  public CompletableFuture<Reply<JsonNode>> status() {
    return call(HttpMethod.GET, "/status", null, json -> json);
  }

  private <T> CompletableFuture<Reply<T>> call(
      HttpMethod method, String path, @Nullable JsonNode body, Function<JsonNode, T> decoder) {
    return edge.call(method, "/admin/v1" + path, token, Map.of(), body, decoder);
  }
}
