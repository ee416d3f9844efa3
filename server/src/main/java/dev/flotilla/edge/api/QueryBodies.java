package dev.flotilla.edge.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.edge.ClientLoop;
import dev.flotilla.edge.Queries;
import dev.flotilla.edge.http.Budget;
import dev.flotilla.edge.http.Response;
import dev.flotilla.hrana.Output;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.wire.hrana.SqlError;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/**
 * Codes queries and answers of any size within a client loop's budget, the large ones off its loop.
 */
final class QueryBodies {
  static final String DATABASE_ID = "Flotilla-Database-Id";

  private final ClientLoop clientLoop;
  private final Budget budget;

  QueryBodies(ClientLoop clientLoop) {
    this.clientLoop = clientLoop;
    this.budget = clientLoop.budget();
  }

  static boolean isLarge(Buffer answer) {
    return answer.size() > Budget.SMALL_BYTES;
  }

  CompletableFuture<Response> run(QueryEndpoint endpoint, Queries.Caller caller, ByteString body) {
    Buffer requests = new Buffer();
    return budget
        .decode(
            body.size(),
            () ->
                endpoint
                    .format()
                    .read(Buffer.wrap(body.toByteArray()), requests.reserve(body.size())))
        .thenCompose(baton ->
            budget.holding(
                requests.size(), () -> clientLoop.run(endpoint.access(), baton, requests, caller)))
        .thenCompose(result -> respond(endpoint, requests, result.databaseId(), result.answer()));
  }

  /** It keeps both buffers. */
  CompletableFuture<Response> respond(
      QueryEndpoint endpoint, Buffer requests, String databaseId, Buffer answer) {
    return completedFuture(answer.size())
        .thenCompose(size ->
            budget.encode(endpoint.account(), size, () -> encode(endpoint, requests, answer)))
        .thenApply(response -> response.with(DATABASE_ID, databaseId));
  }

  private static Response encode(QueryEndpoint endpoint, Buffer requests, Buffer answer) {
    SqlError error = endpoint.format().errorIn(answer).orElse(null);
    if (error != null) {
      return Response.error(400, error.getCode(), error.getMessage());
    }
    Buffer body = new Buffer();
    String contentType = endpoint.format().contentType();
    if (isLarge(answer)) {
      return Response.large(
          endpoint.account(),
          contentType,
          out -> {
            endpoint.format().write(requests, answer, new Output(body, piece -> drain(piece, out)));
            drain(body, out);
          });
    }
    endpoint.format().write(requests, answer, new Output(body));
    return Response.ok(contentType, Arrays.copyOf(body.array(), body.size()));
  }

  private static void drain(Buffer piece, OutputStream out) {
    try {
      out.write(piece.array(), 0, piece.size());
      piece.clear();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
