package dev.flotilla.check.call;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Throwables;
import dev.flotilla.client.Answer;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Reply;
import dev.flotilla.client.Sql;
import dev.flotilla.client.Trust;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The calls that the client library lacks: sockets, cursors, protobuf and exports. */
public final class Streaming implements AutoCloseable {
  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .sslContext(Trust.forJdk())
          .build();

  public StreamOnSocket openSocket(EdgeClient edge, CheckedDatabase database) {
    return new StreamOnSocket(client, edge, database);
  }

  /** Leaves its stream open. */
  public CompletableFuture<Reply<Answer>> cursor(
      EdgeClient edge, CheckedDatabase database, @Nullable String baton, List<Sql> statements) {
    var body = BodyPublishers.ofString(Hrana.cursor(baton, statements).toString());
    return send(edge, database, "v3/cursor", HttpRequest.newBuilder().POST(body))
        .thenApply(reply -> reply.map(bytes -> Hrana.cursorAnswer(bytes, statements.size())));
  }

  public CompletableFuture<Reply<Answer>> protobuf(
      EdgeClient edge,
      CheckedDatabase database,
      @Nullable String baton,
      List<Sql> statements,
      boolean close) {
    var body = BodyPublishers.ofByteArray(Protobuf.pipeline(baton, statements, close));
    return send(edge, database, "v3-protobuf/pipeline", HttpRequest.newBuilder().POST(body))
        .thenApply(reply -> reply.map(bytes -> Protobuf.answer(bytes, statements.size())));
  }

  public CompletableFuture<Reply<byte[]>> download(
      EdgeClient edge, CheckedDatabase database, String path) {
    return send(edge, database, path, HttpRequest.newBuilder());
  }

  private CompletableFuture<Reply<byte[]>> send(
      EdgeClient edge, CheckedDatabase database, String path, HttpRequest.Builder request) {
    request
        .uri(edge.url().resolve("/db/" + database.name() + "/" + path))
        .header("Authorization", "Bearer " + database.token());
    return client
        .sendAsync(request.build(), BodyHandlers.ofByteArray())
        .orTimeout(edge.timeout().toNanos(), NANOSECONDS)
        .handle((response, thrown) -> thrown == null ? reply(response) : failure(thrown));
  }

  private static Reply<byte[]> reply(HttpResponse<byte[]> response) {
    HttpHeaders headers = new DefaultHttpHeaders();
    response.headers().map().forEach(headers::set);
    int status = response.statusCode();
    if (status / 100 == 2) {
      return new Reply<>(status, headers, response.body(), "", "");
    }
    JsonNode error = Hrana.lines(response.body()).getFirst();
    return new Reply<>(
        status, headers, null, error.path("code").asText(), error.path("message").asText());
  }

  private static Reply<byte[]> failure(Throwable thrown) {
    boolean unsent =
        Throwables.getCausalChain(thrown).stream().anyMatch(ConnectException.class::isInstance);
    int status = unsent ? Reply.NOT_SENT : Reply.LOST;
    return new Reply<>(status, EmptyHttpHeaders.INSTANCE, null, "LOST", thrown.toString());
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}
