package dev.flotilla.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.net.UrlEscapers;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One edge. It and the clients that it hands out are values that cost nothing to make.
 *
 * @param url such as {@code http://127.0.0.1:7001}
 * @param timeout how long each call may take
 */
public record EdgeClient(Http http, URI url, Duration timeout) {
  private static final byte[] NO_BODY = {};

  public AdminClient admin(String adminToken) {
    return new AdminClient(this, adminToken);
  }

  public AccountClient account(String org, String apiToken) {
    return new AccountClient(this, org, apiToken);
  }

  /** {@code token} is the database's own, or its group's. */
  public DatabaseClient database(String org, String name, String token) {
    return new DatabaseClient(this, org, name, token);
  }

  /** The least that an edge can be asked. */
  public CompletableFuture<Reply<String>> health() {
    return http.getText(url.resolve("/health"), timeout);
  }

  /** Any call that answers in JSON. {@code path} starts with a slash, and is already escaped. */
  public CompletableFuture<Reply<JsonNode>> call(
      String method, String path, String token, @Nullable JsonNode body) {
    return call(HttpMethod.valueOf(method), path, token, Map.of(), body, json -> json);
  }

  /** The same, with headers, and with the answer decoded. */
  public <T> CompletableFuture<Reply<T>> call(
      HttpMethod method,
      String path,
      String token,
      Map<String, String> headers,
      @Nullable JsonNode body,
      Function<JsonNode, T> decoder) {
    return send(method, path, token, headers, body == null ? NO_BODY : Json.write(body), decoder);
  }

  <T> CompletableFuture<Reply<T>> send(
      HttpMethod method,
      String path,
      String token,
      Map<String, String> headers,
      byte[] body,
      Function<JsonNode, T> decoder) {
    FullHttpRequest request = Http.request(method, path, body);
    request.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + token);
    request.headers().set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
    headers.forEach(request.headers()::set);
    return http.send(url, request, timeout)
        .thenApply(reply -> reply.map(bytes -> decoder.apply(Json.read(bytes))));
  }

  /** Escapes one part of a path. */
  public static String segment(String name) {
    return UrlEscapers.urlPathSegmentEscaper().escape(name);
  }
}
