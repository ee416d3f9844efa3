package dev.flotilla.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Reply;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The management calls below one path, with one token. Each blocks, and gives the answer as it
 * came, which is what {@code --json} prints. A failure throws {@link Reply.FailedException}.
 */
public record ManagementClient(EdgeClient edge, String path, String token) {
  private static final int ATTEMPTS = 3;
  private static final int MAX_PAGE = 200;

  public static ObjectNode object() {
    return JsonNodeFactory.instance.objectNode();
  }

  /** The calls below more parts of the path, which are escaped here. */
  public ManagementClient at(String... parts) {
    StringBuilder longer = new StringBuilder(path);
    for (String part : parts) {
      longer.append('/').append(EdgeClient.segment(part));
    }
    return new ManagementClient(edge, longer.toString(), token);
  }

  /** The same call with a query string. */
  public ManagementClient with(Map<String, String> parameters) {
    QueryStringEncoder uri = new QueryStringEncoder(path);
    parameters.forEach(uri::addParam);
    return new ManagementClient(edge, uri.toString(), token);
  }

  /** The same call, for one that may take long. */
  public ManagementClient within(Duration timeout) {
    return new ManagementClient(new EdgeClient(edge.http(), edge.url(), timeout), path, token);
  }

  public JsonNode get() {
    return send(HttpMethod.GET, Map.of(), null).value();
  }

  /** The last page of a list, with the first {@code limit} items of all pages in {@code field}. */
  public JsonNode getPages(String field, Map<String, String> filter, int limit) {
    Map<String, String> query = new LinkedHashMap<>(filter);
    ArrayNode items = JsonNodeFactory.instance.arrayNode();
    ObjectNode page;
    do {
      query.put("limit", Integer.toString(Math.min(MAX_PAGE, limit - items.size())));
      page = (ObjectNode) with(query).get();
      page.path(field).forEach(items::add);
      query.put("cursor", page.path("next_cursor").asText());
    } while (page.hasNonNull("next_cursor") && items.size() < limit);
    page.remove("next_cursor");
    return page.set(field, items);
  }

  public JsonNode post(JsonNode body) {
    return send(HttpMethod.POST, Map.of(), body).value();
  }

  public JsonNode put(JsonNode body) {
    return send(HttpMethod.PUT, Map.of(), body).value();
  }

  public JsonNode patch(JsonNode body) {
    return send(HttpMethod.PATCH, Map.of(), body).value();
  }

  public JsonNode delete() {
    return send(HttpMethod.DELETE, Map.of(), null).value();
  }

  /** Creates or deletes a database. An unknown outcome is settled by asking again with one key. */
  public JsonNode idempotent(HttpMethod method, @Nullable JsonNode body) {
    return idempotent(method, body, UUID.randomUUID().toString());
  }

  public JsonNode idempotent(HttpMethod method, @Nullable JsonNode body, String idempotencyKey) {
    Map<String, String> key = Map.of("Idempotency-Key", idempotencyKey);
    Reply<JsonNode> first = send(method, key, body);
    for (int attempt = 1; attempt < ATTEMPTS && first.unknown(); attempt++) {
      Reply<JsonNode> again = send(method, key, body);
      if (again.ok()) {
        return again.value();
      }
    }
    return first.value(); // That a repeat was refused says nothing of the first attempt.
  }

  private Reply<JsonNode> send(
      HttpMethod method, Map<String, String> headers, @Nullable JsonNode body) {
    return edge.call(method, path, token, headers, body, json -> json).join();
  }
}
