package dev.flotilla.check.call;

import dev.flotilla.check.history.JsonLines;
import dev.flotilla.check.history.Micros;
import dev.flotilla.check.history.Operation;
import dev.flotilla.check.history.Operation.Chore;
import dev.flotilla.check.history.RecordedCall;
import dev.flotilla.client.Answer;
import dev.flotilla.client.ClusterFile;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Http;
import dev.flotilla.client.Reply;
import dev.flotilla.client.Result;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A cluster's edges, and the record of what is sent to them. */
public final class Edges implements AutoCloseable {
  /** Longer than any call may take, so that the judges see one that hangs. */
  private static final Duration TIMEOUT = Duration.ofSeconds(40);

  /** A reply, with its body if the status was 2xx. */
  public record Timed<T>(RecordedCall exchange, @Nullable T body) {
    public <U> U map(Function<T, U> part, U otherwise) {
      return body == null ? otherwise : part.apply(body);
    }
  }

  private final List<EdgeClient> edges;
  private final JsonLines<Operation> history;
  private final Http quiet = new Http();
  private final Streaming streaming = new Streaming();

  public Edges(ClusterFile cluster, Http http, JsonLines<Operation> history) {
    this.edges =
        cluster.edges().stream().map(edge -> new EdgeClient(http, edge.url(), TIMEOUT)).toList();
    this.history = history;
  }

  public List<EdgeClient> all() {
    return edges;
  }

  public EdgeClient any() {
    return edges.get(ThreadLocalRandom.current().nextInt(edges.size()));
  }

  /**
   * The same edge, through a thread that carries only the calls which have 3 s. A cold and starved
   * checker leaves answers unread for longer than that behind its queries.
   */
  public EdgeClient promptly(EdgeClient edge) {
    return new EdgeClient(quiet, edge.url(), TIMEOUT);
  }

  public Streaming streaming() {
    return streaming;
  }

  /** Makes a call and waits for it. The caller records it. */
  public static <T> Timed<T> send(
      EdgeClient edge, Function<EdgeClient, CompletableFuture<Reply<T>>> call) {
    long start = Micros.now();
    Reply<T> reply = call.apply(edge).join();
    long end = Micros.now();
    Optional<Result.Failed> failed =
        reply.body() instanceof Answer answer ? answer.failure() : Optional.empty();
    return new Timed<>(
        new RecordedCall(
            edge.url().getAuthority(),
            start,
            end,
            reply.status(),
            failed
                .map(error -> error.code().isEmpty() ? "NO_CODE" : error.code())
                .orElse(reply.code()),
            failed.map(Result.Failed::message).orElse(reply.message()),
            reply.databaseId(),
            reply.headers().contains("Retry-After")),
        reply.body());
  }

  public <T extends Operation> T record(T operation) {
    history.add(operation);
    return operation;
  }

  /** Makes and records a call that no judge needs the details of. */
  public <T> Timed<T> chore(
      String purpose, Function<EdgeClient, CompletableFuture<Reply<T>>> call) {
    Timed<T> timed = send(any(), call);
    record(new Chore(timed.exchange(), purpose));
    return timed;
  }

  @Override
  public void close() {
    streaming.close();
    quiet.close();
  }
}
