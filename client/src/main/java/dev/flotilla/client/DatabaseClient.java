package dev.flotilla.client;

import static dev.flotilla.client.EdgeClient.segment;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Queries to one database, on one edge. Each call is one Hrana pipeline. */
public final class DatabaseClient {
  /** A statement's answer, and whether it is known to have left no transaction open. */
  public record Step(Answer answer, boolean isAutocommit) {}

  private final EdgeClient edge;
  private final String path;
  private final String token;
  private final Map<String, String> headers;

  DatabaseClient(EdgeClient edge, String org, String name, String token) {
    this(edge, "/db/" + segment(org) + "/" + segment(name) + "/", token, Map.of());
  }

  private DatabaseClient(EdgeClient edge, String path, String token, Map<String, String> headers) {
    this.edge = edge;
    this.path = path;
    this.token = token;
    this.headers = headers;
  }

  /** A client whose requests carry this idempotency key. */
  public DatabaseClient withKey(String key) {
    return new DatabaseClient(edge, path, token, Map.of("Idempotency-Key", key));
  }

  /** Runs the statements on a stream of their own, each whatever became of the others. */
  public CompletableFuture<Reply<Answer>> execute(Sql... statements) {
    return stream(null, List.of(statements), /* close= */ true);
  }

  /**
   * Runs the statements in one transaction, which is rolled back at the first error. The last
   * result, after those of the statements, is the commit's.
   */
  public CompletableFuture<Reply<Answer>> transaction(List<Sql> statements) {
    return post(
        Pipelines.transaction(statements),
        json -> Pipelines.transactionAnswer(json, statements.size()));
  }

  /** Runs the statements on the stream that {@code baton} continues, or on a new one. */
  public CompletableFuture<Reply<Answer>> stream(
      @Nullable String baton, List<Sql> statements, boolean close) {
    return post(
        Pipelines.statements(baton, statements, close),
        json -> Pipelines.statementsAnswer(json, statements.size()));
  }

  /** Runs one statement as {@link #stream} does, and leaves the stream open. */
  public CompletableFuture<Reply<Step>> step(@Nullable String baton, Sql statement) {
    return post(Pipelines.step(baton, statement), Pipelines::stepAnswer);
  }

  /** Fills an empty database from a SQLite file or a SQL dump that fits in memory. */
  public CompletableFuture<Reply<byte[]>> upload(byte[] file) {
    FullHttpRequest request = Http.request(HttpMethod.POST, path + "v1/upload", file);
    request.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + token);
    return edge.http().send(edge.url(), request, edge.timeout());
  }

  private <T> CompletableFuture<Reply<T>> post(byte[] body, Function<JsonNode, T> decoder) {
    return edge.send(HttpMethod.POST, path + "v2/pipeline", token, headers, body, decoder);
  }
}
