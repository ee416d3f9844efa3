package dev.flotilla.check.call;

import static dev.flotilla.check.call.Hrana.JSON;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.client.Answer;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Reply;
import dev.flotilla.client.Result;
import dev.flotilla.client.Sql;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One Hrana stream on a WebSocket of its own. Its replies take the form that they would have over
 * HTTP, so the same judges hear them.
 */
public final class StreamOnSocket implements WebSocket.Listener, AutoCloseable {
  /** The errors of a whole pipeline. Any other is a statement's. */
  private static final Map<String, Integer> STATUSES =
      Map.of(
          "FORBIDDEN", 403,
          "NOT_FOUND", 404,
          "OVERLOADED", 429,
          "UNAVAILABLE", 503,
          "OUTCOME_UNKNOWN", 504);

  private final EdgeClient edge;
  private final HttpHeaders headers;
  private final CompletableFuture<WebSocket> opened;
  private final CompletableFuture<JsonNode> broken = new CompletableFuture<>();
  private final Map<Integer, CompletableFuture<JsonNode>> waiting = new ConcurrentHashMap<>();
  private final StringBuilder text = new StringBuilder();
  private CompletableFuture<WebSocket> sent;
  private int requests;

  /** A socket has no headers to judge, so those that an answer would have are taken as given. */
  StreamOnSocket(HttpClient client, EdgeClient edge, CheckedDatabase database) {
    this.edge = edge;
    headers =
        new DefaultHttpHeaders().set("Flotilla-Database-Id", database.id()).set("Retry-After", 1);
    String url = edge.url().toString().replaceFirst("http", "ws") + "/db/" + database.name() + "/";
    opened =
        client
            .newWebSocketBuilder()
            .subprotocols("hrana3")
            .connectTimeout(edge.timeout())
            .buildAsync(URI.create(url), this);
    sent = opened;
    send(JSON.createObjectNode().put("type", "hello").put("jwt", database.token()));
    var _ = request(JSON.createObjectNode().put("type", "open_stream"));
  }

  /** Sends each statement without waiting for the one before. */
  public CompletableFuture<Reply<Answer>> execute(List<Sql> statements) {
    List<CompletableFuture<JsonNode>> responses = new ArrayList<>();
    for (Sql sql : statements) {
      ObjectNode request = JSON.createObjectNode().put("type", "execute");
      Hrana.putStatement(request, sql);
      responses.add(request(request));
    }
    return CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
        .orTimeout(edge.timeout().toNanos(), NANOSECONDS)
        .handle((_, thrown) ->
            thrown == null
                ? reply(responses.stream().map(CompletableFuture::join).toList())
                : failure(
                    opened.isCompletedExceptionally() ? Reply.NOT_SENT : Reply.LOST,
                    "LOST",
                    thrown.toString()));
  }

  private CompletableFuture<JsonNode> request(ObjectNode request) {
    int id = ++requests;
    CompletableFuture<JsonNode> response = broken.copy();
    waiting.put(id, response);
    ObjectNode message = JSON.createObjectNode().put("type", "request").put("request_id", id);
    send(message.set("request", request.put("stream_id", 1)));
    return response;
  }

  private void send(JsonNode message) {
    sent =
        sent.thenCompose(socket -> socket.sendText(message.toString(), /* last= */ true))
            .whenComplete((_, thrown) -> {
              if (thrown != null) {
                broken.completeExceptionally(thrown);
              }
            });
  }

  private Reply<Answer> reply(List<JsonNode> responses) {
    List<Result> results = new ArrayList<>();
    for (JsonNode response : responses) {
      Result.Failed error = Hrana.failed(response);
      Integer status = STATUSES.get(error.code());
      if (status != null) {
        return failure(status, error.code(), error.message());
      }
      results.add(
          response.has("error") ? error : Hrana.rows(response.requiredAt("/response/result/rows")));
    }
    return new Reply<>(200, headers, new Answer(null, results), "", "");
  }

  private Reply<Answer> failure(int status, String code, String message) {
    return new Reply<>(status, headers, null, code, message);
  }

  @Override
  public @Nullable CompletionStage<?> onText(WebSocket socket, CharSequence part, boolean last) {
    text.append(part);
    if (last) {
      try {
        JsonNode message = JSON.readTree(text.toString());
        var response = waiting.remove(message.path("request_id").asInt());
        if (response != null) {
          response.complete(message);
        } else if (message.has("error")) {
          broken.complete(message);
        }
      } catch (JsonProcessingException e) {
        onError(socket, e);
      }
      text.setLength(0);
    }
    socket.request(1);
    return null;
  }

  @Override
  public @Nullable CompletionStage<?> onClose(WebSocket socket, int status, String reason) {
    onError(socket, new IllegalStateException("closed with " + status + " " + reason));
    return null;
  }

  @Override
  public void onError(WebSocket socket, Throwable error) {
    broken.completeExceptionally(error);
  }

  /** Just drops the connection, which must roll back what is open. */
  @Override
  public void close() {
    var _ = opened.thenAccept(WebSocket::abort);
  }
}
