package dev.flotilla.check.workload;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.check.call.CheckedDatabase;
import dev.flotilla.check.call.Edges;
import dev.flotilla.check.call.Edges.Timed;
import dev.flotilla.check.history.Micros;
import dev.flotilla.check.history.Operation.Create;
import dev.flotilla.check.history.Operation.Delete;
import dev.flotilla.check.history.Operation.Listing;
import dev.flotilla.check.history.Operation.Lookup;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.Operation.UsageReading;
import dev.flotilla.check.history.RecordedCall;
import dev.flotilla.client.AccountClient;
import dev.flotilla.client.AccountClient.Created;
import dev.flotilla.client.AccountClient.Grant;
import dev.flotilla.client.AccountClient.Usage;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Reply;
import dev.flotilla.client.Sql;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An account of the run's own. Its methods record their calls, unless they say otherwise. */
final class CheckedAccount {
  private static final String GROUP = "default";
  private static final Usage NO_USAGE = new Usage(0, 0, 0, 0, 0);

  /** The reply to a create, with the database if it succeeded. */
  record Creation(RecordedCall exchange, @Nullable CheckedDatabase database) {}

  private final Edges edges;
  private final String slug;
  private final String adminToken;
  private final String apiToken;
  private volatile String groupToken;
  private volatile Name newest;

  /** Makes the account. A null limit means none. */
  CheckedAccount(Edges edges, String adminToken, String purpose, @Nullable Long limitBytes) {
    this.edges = edges;
    this.adminToken = adminToken;
    this.slug = "check-" + purpose + "-" + newKey().substring(0, 8);
    this.newest = name("none");
    this.apiToken =
        required(
            edges.chore(
                "make " + slug,
                edge -> edge.admin(adminToken).createOrganization(slug, limitBytes)));
    this.groupToken = required(mintGroupToken());
  }

  private Timed<String> mintGroupToken() {
    return edges.chore("mint a group token", edge -> at(edge).mintGroupToken(GROUP, Grant.FULL));
  }

  /** Returns whether it got a new one. */
  boolean renewGroupToken() {
    Timed<String> reply = mintGroupToken();
    groupToken = reply.map(token -> token, groupToken);
    return reply.exchange().ok();
  }

  RecordedCall rotateGroup() {
    String path = path("/groups/" + GROUP + "/auth/rotate");
    return edges
        .chore("rotate a group's tokens", edge -> edge.call("POST", path, apiToken, null))
        .exchange();
  }

  private static String required(Timed<String> reply) {
    checkState(reply.exchange().ok(), "cannot set up an account: %s", reply.exchange());
    return requireNonNull(reply.body());
  }

  static String newKey() {
    return UUID.randomUUID().toString();
  }

  Name name(String database) {
    return new Name(slug, database);
  }

  /** The name of its latest database, which may be gone again. */
  Name newest() {
    return newest;
  }

  /** The database as the group's token reaches it: by its name. */
  CheckedDatabase byName(Name name, String id) {
    return new CheckedDatabase(name, id, groupToken);
  }

  Creation create(Name name, int generation, String key) {
    return create(
        edges.any(),
        name,
        generation,
        key,
        edge -> at(edge).createDatabase(name.database(), GROUP, key));
  }

  /** Branches the source as it was at {@code time}, or as it is now if that is {@code NEVER}. */
  Creation branch(EdgeClient via, Name name, String key, CheckedDatabase source, long time) {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    body.put("name", name.database()).put("group", GROUP).put("token", true);
    ObjectNode seed =
        body.putObject("seed").put("type", "database").put("name", source.name().database());
    if (time != Micros.NEVER) {
      seed.put("timestamp", Micros.toInstant(time).toString());
    }
    Map<String, String> headers = Map.of("Idempotency-Key", key);
    return create(
        via,
        name,
        0,
        key,
        edge ->
            edge.call(
                HttpMethod.POST,
                path("/databases"),
                apiToken,
                headers,
                body,
                CheckedAccount::created));
  }

  private static Created created(JsonNode json) {
    String id = json.requiredAt("/database/DbId").asText();
    return new Created(new AccountClient.Database(id, "", "", ""), json.required("jwt").asText());
  }

  /** The earliest time that the database can be restored to, or {@code NEVER} if none says. */
  long historyFrom(CheckedDatabase database) {
    String path = path("/databases/" + database.name().database());
    return edges
        .chore("ask for the history", edge -> edge.call("GET", path, apiToken, null))
        .map(
            json -> Micros.of(Instant.parse(json.requiredAt("/database/history_from").asText())),
            Micros.NEVER);
  }

  private Creation create(
      EdgeClient via,
      Name name,
      int generation,
      String key,
      Function<EdgeClient, CompletableFuture<Reply<Created>>> call) {
    Timed<Created> reply = Edges.send(edges.promptly(via), call);
    String id = reply.map(created -> created.database().id(), "");
    edges.record(new Create(reply.exchange(), name, generation, key, id));
    Created created = reply.body();
    if (created != null) {
      newest = name;
    }
    return new Creation(
        reply.exchange(), created == null ? null : new CheckedDatabase(name, id, created.token()));
  }

  /** Repeats the create of a name that is used only once, until its outcome is known. */
  Creation create(String database, PhaseEnd deadline) {
    String key = newKey();
    return deadline.retry(
        () -> create(name(database), 0, key), done -> !done.exchange().inconclusive());
  }

  /** Creates a database that the run cannot do without. */
  CheckedDatabase mustCreate(String database, PhaseEnd deadline) {
    Creation creation = create(database, deadline);
    checkState(creation.database() != null, "cannot create a database: %s", creation.exchange());
    return creation.database();
  }

  /** Makes tables that the run cannot do without. */
  void prepare(CheckedDatabase database, PhaseEnd deadline, Sql... statements) {
    RecordedCall exchange =
        deadline.retry(
            () ->
                edges
                    .chore(
                        "make tables", edge -> database.at(edge).transaction(List.of(statements)))
                    .exchange(),
            RecordedCall::ok);
    checkState(exchange.ok(), "cannot make the tables of %s: %s", database.name(), exchange);
  }

  /** Repeats the delete until its outcome is known. */
  void delete(CheckedDatabase database, PhaseEnd deadline) {
    String key = newKey();
    deadline.retry(() -> delete(database.name(), 0, key), done -> !done.inconclusive());
  }

  RecordedCall delete(Name name, int generation, String key) {
    return edges.record(new Delete(tryDelete(name, key), name, generation, key)).exchange();
  }

  /** The caller records it. */
  RecordedCall tryDelete(Name name, String key) {
    return Edges.send(
            edges.promptly(edges.any()), edge -> at(edge).deleteDatabase(name.database(), key))
        .exchange();
  }

  /** The caller records it. */
  RecordedCall configure(Name name, JsonNode settings) {
    return patch(path("/databases/" + name.database() + "/configuration"), apiToken, settings);
  }

  /** The caller records it. */
  RecordedCall configureAccount(JsonNode settings) {
    return patch("/admin/v1/organizations/" + slug, adminToken, settings);
  }

  private RecordedCall patch(String path, String token, JsonNode body) {
    return Edges.send(edges.any(), edge -> edge.call("PATCH", path, token, body)).exchange();
  }

  void lookUp(EdgeClient via, Name name, Lookup.Way way) {
    String database = name.database();
    edges.record(
        switch (way) {
          case QUERY -> {
            RecordedCall exchange = byName(name, "").ping(via);
            yield new Lookup(exchange, name, way, exchange.ok() ? exchange.answeredBy() : "");
          }
          case GET -> {
            var reply = Edges.send(via, edge -> at(edge).getDatabase(database));
            yield new Lookup(
                reply.exchange(), name, way, reply.map(AccountClient.Database::id, ""));
          }
          case MINT -> {
            var reply = Edges.send(via, edge -> at(edge).mintDatabaseToken(database, Grant.FULL));
            yield new Lookup(reply.exchange(), name, way, "");
          }
        });
  }

  Timed<String> mint(Name name) {
    return edges.chore(
        "mint a token", edge -> at(edge).mintDatabaseToken(name.database(), Grant.FULL));
  }

  /** The database as a token with foreign keys off reaches it. The run cannot do without it. */
  CheckedDatabase withKeysOff(CheckedDatabase database, PhaseEnd deadline) {
    String name = database.name().database();
    Timed<String> minted =
        deadline.retry(
            () ->
                edges.chore(
                    "mint a token", edge -> at(edge).mintDatabaseToken(name, Grant.KEYS_OFF)),
            done -> !done.exchange().inconclusive());
    return new CheckedDatabase(database.name(), database.id(), required(minted));
  }

  RecordedCall rotate(Name name) {
    return edges.chore("rotate tokens", edge -> at(edge).rotateTokens(name.database())).exchange();
  }

  Listing list(EdgeClient via) {
    var reply = Edges.send(via, edge -> at(edge).listDatabases());
    Map<String, String> ids =
        reply.map(
            all ->
                all.stream()
                    .collect(toMap(AccountClient.Database::name, AccountClient.Database::id)),
            Map.of());
    return edges.record(new Listing(reply.exchange(), slug, ids));
  }

  /** Asks any edge for each page, and stops at the first that fails. */
  void listInPages(int limit) {
    String after = "";
    for (String cursor = ""; cursor != null; ) {
      String path =
          path("/databases?limit=" + limit + (cursor.isEmpty() ? "" : "&cursor=" + cursor));
      Timed<JsonNode> reply = call(edges.any(), "GET", path, null);
      JsonNode page = reply.map(json -> json, MissingNode.getInstance());
      Map<String, String> ids =
          page.path("databases")
              .valueStream()
              .collect(
                  toMap(each -> each.path("Name").asText(), each -> each.path("DbId").asText()));
      cursor = page.path("next_cursor").textValue();
      after =
          edges.record(new Listing(reply.exchange(), slug, ids, after, cursor != null)).through();
    }
  }

  /** Any call with the account's API token. The caller records it. */
  Timed<JsonNode> call(EdgeClient via, String method, String path, @Nullable JsonNode body) {
    return call(via, method, path, Map.of(), body);
  }

  Timed<JsonNode> call(
      EdgeClient via,
      String method,
      String path,
      Map<String, String> headers,
      @Nullable JsonNode body) {
    return Edges.send(
        via,
        edge -> edge.call(HttpMethod.valueOf(method), path, apiToken, headers, body, json -> json));
  }

  UsageReading readUsage(EdgeClient via) {
    return record("", Edges.send(via, edge -> at(edge).usage()));
  }

  UsageReading readUsageOfAllDatabases(EdgeClient via) {
    return record("", Edges.send(via, edge -> at(edge).usageOfAllDatabases()));
  }

  void readUsage(EdgeClient via, CheckedDatabase database) {
    String name = database.name().database();
    record(database.id(), Edges.send(via, edge -> at(edge).databaseUsage(name)));
  }

  private UsageReading record(String id, Timed<Usage> reply) {
    Usage usage = reply.map(read -> read, NO_USAGE);
    return edges.record(
        new UsageReading(
            reply.exchange(),
            slug,
            id,
            usage.writes(),
            usage.rowsWritten(),
            usage.storageBytes(),
            usage.databases()));
  }

  String path(String below) {
    return "/v1/organizations/" + slug + below;
  }

  private AccountClient at(EdgeClient edge) {
    return edge.account(slug, apiToken);
  }
}
