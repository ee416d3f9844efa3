package dev.flotilla.client;

import static dev.flotilla.client.EdgeClient.segment;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An account's calls, on one edge. An empty idempotency key means none. */
public final class AccountClient {
  /** A database as the API shows it. */
  public record Database(String id, String name, String hostname, String url) {}

  /** A new database, with a token that gives full access to it. */
  public record Created(Database database, String token) {}

  /** An account's or a database's counters. */
  public record Usage(
      long writes, long rowsWritten, long rowsRead, long storageBytes, long databases) {}

  /**
   * What a token allows, and for how long, such as {@code 2w} or {@code never}. With no rules it
   * reaches every table.
   *
   * @param foreignKeysOff its streams begin with foreign keys off, as a migration may need
   */
  public record Grant(
      boolean readOnly, String expiration, List<Rule> rules, boolean foreignKeysOff) {
    public static final Grant FULL = new Grant(false, "never");
    public static final Grant KEYS_OFF = new Grant(false, "never", List.of(), true);

    public Grant(boolean readOnly, String expiration) {
      this(readOnly, expiration, List.of());
    }

    public Grant(boolean readOnly, String expiration, List<Rule> rules) {
      this(readOnly, expiration, rules, false);
    }
  }

  /** Allows actions, such as {@code data_read}, on some tables, or on all if those are null. */
  public record Rule(@Nullable List<String> tables, List<String> actions) {}

  private final EdgeClient edge;
  private final String org;
  private final String token;

  AccountClient(EdgeClient edge, String org, String token) {
    this.edge = edge;
    this.org = org;
    this.token = token;
  }

  public CompletableFuture<Reply<Created>> createDatabase(
      String name, String group, String idempotencyKey) {
    return create(Json.object().put("name", name).put("group", group), idempotencyKey);
  }

  /** Creates a copy of the database {@code source} as it is now. */
  public CompletableFuture<Reply<Created>> createBranch(
      String name, String group, String source, String idempotencyKey) {
    ObjectNode body = Json.object().put("name", name).put("group", group);
    body.putObject("seed").put("type", "database").put("name", source);
    return create(body, idempotencyKey);
  }

  private CompletableFuture<Reply<Created>> create(ObjectNode body, String idempotencyKey) {
    return call(
        HttpMethod.POST,
        "/databases",
        idempotencyKey,
        body.put("token", true),
        json -> new Created(database(json.required("database")), json.required("jwt").asText()));
  }

  /** Gives the name. */
  public CompletableFuture<Reply<String>> deleteDatabase(String name, String idempotencyKey) {
    return call(
        HttpMethod.DELETE,
        "/databases/" + segment(name),
        idempotencyKey,
        null,
        json -> json.required("database").asText());
  }

  public CompletableFuture<Reply<Database>> getDatabase(String name) {
    return get("/databases/" + segment(name), json -> database(json.required("database")));
  }

  /** The whole list. */
  public CompletableFuture<Reply<List<Database>>> listDatabases() {
    return get(
        "/databases",
        json -> json.required("databases").valueStream().map(AccountClient::database).toList());
  }

  public CompletableFuture<Reply<String>> mintDatabaseToken(String name, Grant grant) {
    return mint("/databases/" + segment(name), grant);
  }

  public CompletableFuture<Reply<String>> mintGroupToken(String group, Grant grant) {
    return mint("/groups/" + segment(group), grant);
  }

  /** Revokes every token of the database's own. */
  public CompletableFuture<Reply<JsonNode>> rotateTokens(String name) {
    String path = "/databases/" + segment(name) + "/auth/rotate";
    return call(HttpMethod.POST, path, "", null, json -> json);
  }

  /** Lets one database take the pushes of {@code @tursodatabase/sync}, or stops that. */
  public CompletableFuture<Reply<Boolean>> setAcceptPushes(String name, boolean accept) {
    return setAcceptPushes("/databases/" + segment(name) + "/configuration", "", accept);
  }

  /** The same for all of the account's databases. */
  public CompletableFuture<Reply<Boolean>> setAcceptPushes(boolean accept) {
    return setAcceptPushes("", "/organization", accept);
  }

  private CompletableFuture<Reply<Boolean>> setAcceptPushes(
      String path, String pointer, boolean accept) {
    return call(
        HttpMethod.PATCH,
        path,
        "",
        Json.object().put("accept_pushes", accept),
        json -> json.requiredAt(pointer + "/accept_pushes").asBoolean());
  }

  public CompletableFuture<Reply<Usage>> usage() {
    return get("/usage", json -> usage(json.requiredAt("/organization/usage")));
  }

  /** The sum over the account's databases, deleted ones included, as their shards have it. */
  public CompletableFuture<Reply<Usage>> usageOfAllDatabases() {
    return get("/usage/databases?limit=1", json -> usage(json.required("usage")));
  }

  public CompletableFuture<Reply<Usage>> databaseUsage(String name) {
    return get(
        "/databases/" + segment(name) + "/usage",
        json -> usage(json.requiredAt("/database/usage")));
  }

  private CompletableFuture<Reply<String>> mint(String owner, Grant grant) {
    QueryStringEncoder path = new QueryStringEncoder(owner + "/auth/tokens");
    path.addParam("expiration", grant.expiration());
    path.addParam("authorization", grant.readOnly() ? "read-only" : "full-access");
    if (grant.foreignKeysOff()) {
      path.addParam("foreign_keys", "off");
    }
    ObjectNode body = Json.object();
    for (Rule rule : grant.rules()) {
      body.withArrayProperty("fine_grained_permissions")
          .addObject()
          .putPOJO("t", rule.tables())
          .putPOJO("a", rule.actions());
    }
    return call(HttpMethod.POST, path.toString(), "", body, json -> json.required("jwt").asText());
  }

  private <T> CompletableFuture<Reply<T>> get(String path, Function<JsonNode, T> decoder) {
    return call(HttpMethod.GET, path, "", null, decoder);
  }

  private <T> CompletableFuture<Reply<T>> call(
      HttpMethod method,
      String path,
      String idempotencyKey,
      @Nullable JsonNode body,
      Function<JsonNode, T> decoder) {
    Map<String, String> headers =
        idempotencyKey.isEmpty() ? Map.of() : Map.of("Idempotency-Key", idempotencyKey);
    return edge.call(
        method, "/v1/organizations/" + segment(org) + path, token, headers, body, decoder);
  }

  private static Database database(JsonNode json) {
    return new Database(
        json.required("DbId").asText(),
        json.required("Name").asText(),
        json.required("Hostname").asText(),
        json.required("Url").asText());
  }

  private static Usage usage(JsonNode json) {
    return new Usage(
        json.required("writes").asLong(),
        json.required("rows_written").asLong(),
        json.required("rows_read").asLong(),
        json.required("storage_bytes").asLong(),
        json.path("databases").asLong());
  }
}
