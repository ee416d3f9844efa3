package dev.flotilla.compare;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.flotilla.compare.Target.Item;
import dev.flotilla.compare.Tenant.Query;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** One tenant's database in Flotilla, through any edge and {@link Via}. Thread-safe. */
final class HranaDatabase {
  private static final String CLOSE = ",{\"type\":\"close\"}";
  private static final String COMMIT = sql("COMMIT");

  private final Tenant tenant;
  private final Clients clients;
  private final String path;
  private final String token;
  private final Map<JsonPort, HranaSockets> sockets = new ConcurrentHashMap<>();

  HranaDatabase(Tenant tenant, Clients clients, String organization, String token) {
    this.tenant = tenant;
    this.clients = clients;
    this.path = "/db/" + organization + "/" + tenant.name();
    this.token = token;
  }

  CompletableFuture<?> setUp(JsonPort edge) {
    List<String> statements = tenant.setUp().stream().map(HranaDatabase::sql).toList();
    return transaction(edge, /* write= */ true, statements);
  }

  CompletableFuture<Item> query(JsonPort edge, Via via, Query query, int id) {
    boolean write = query == Query.WRITE;
    String statement = statement(query, id);
    CompletableFuture<JsonNode> result =
        switch (via) {
          case HTTP ->
              post(edge, "null", execute(statement) + CLOSE).thenApply(it -> result(it, 0));
          case WEBSOCKET -> sockets(edge).execute(statement).thenApply(it -> it.path("result"));
          case BATCH -> transaction(edge, write, List.of(statement(Query.READ, id), statement));
          case INTERACTIVE -> converse(edge, write, statement(Query.READ, id), statement);
        };
    return result.thenApply(HranaDatabase::item);
  }

  private HranaSockets sockets(JsonPort edge) {
    return sockets.computeIfAbsent(
        edge,
        _ ->
            new HranaSockets(
                clients.requestsPerSocket(),
                count ->
                    new HranaSocket(clients.loop(tenant.number() + count), edge, path, token)));
  }

  /** Gives the result of the last statement. */
  private CompletableFuture<JsonNode> transaction(
      JsonPort edge, boolean write, List<String> statements) {
    int count = statements.size();
    String steps =
        IntStream.rangeClosed(0, count)
            .mapToObj(i ->
                ",{\"condition\":{\"type\":\"ok\",\"step\":"
                    + i
                    + "},\"stmt\":"
                    + (i < count ? statements.get(i) : COMMIT)
                    + "}")
            .collect(joining());
    String batch =
        "{\"type\":\"batch\",\"batch\":{\"steps\":[{\"stmt\":" + begin(write) + "}" + steps + "]}}";
    return post(edge, "null", batch + CLOSE)
        .thenApply(answer -> {
          JsonNode results = result(answer, 0).path("step_results");
          if (!results.path(count + 1).isObject()) {
            throw new IllegalStateException("not committed: " + answer);
          }
          return results.get(count);
        });
  }

  /** Gives the result of the second statement, once that is committed. */
  private CompletableFuture<JsonNode> converse(
      JsonPort edge, boolean write, String first, String second) {
    return post(edge, "null", execute(begin(write)) + "," + execute(first))
        .thenCompose(begun -> post(edge, baton(begun, 1), execute(second)))
        .thenCompose(ran ->
            post(edge, baton(ran, 0), execute(COMMIT) + CLOSE)
                .thenApply(committed -> {
                  result(committed, 0);
                  return result(ran, 0);
                }));
  }

  private CompletableFuture<JsonNode> post(JsonPort edge, String baton, String requests) {
    return edge.post(
        path + "/v2/pipeline", token, "{\"baton\":" + baton + ",\"requests\":[" + requests + "]}");
  }

  private String statement(Query query, int id) {
    return "{\"sql\":\""
        + tenant.statement(query)
        + "\",\"args\":[{\"type\":\"integer\",\"value\":\""
        + id
        + "\"}]}";
  }

  private static String begin(boolean write) {
    return sql(write ? "BEGIN IMMEDIATE" : "BEGIN DEFERRED");
  }

  private static String sql(String text) {
    return "{\"sql\":\"" + text + "\"}";
  }

  private static String execute(String statement) {
    return "{\"type\":\"execute\",\"stmt\":" + statement + "}";
  }

  private static String baton(JsonNode answer, int lastRequest) {
    result(answer, lastRequest);
    return "\"" + answer.required("baton").textValue() + "\"";
  }

  /** Throws if that request failed. */
  private static JsonNode result(JsonNode answer, int request) {
    JsonNode result = answer.path("results").path(request).path("response").path("result");
    if (result.isMissingNode()) {
      throw new IllegalStateException("no result: " + answer);
    }
    return result;
  }

  private static Item item(JsonNode result) {
    JsonNode rows = result.path("rows");
    if (rows.size() != 1) {
      throw new IllegalStateException("not one row: " + result);
    }
    JsonNode row = rows.get(0);
    return new Item(
        Long.parseLong(row.path(0).path("value").asText()), row.path(1).path("value").asText());
  }
}
