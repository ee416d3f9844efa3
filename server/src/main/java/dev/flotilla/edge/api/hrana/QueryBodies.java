package dev.flotilla.edge.api.hrana;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.edge.ClientLoop;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.http.Budget;
import dev.flotilla.edge.http.Response;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.hrana.BodyFormat;
import dev.flotilla.hrana.EncodedResult;
import dev.flotilla.hrana.LostTransaction;
import dev.flotilla.hrana.Output;
import dev.flotilla.limits.Tenant;
import dev.flotilla.protocol.BatonFlags;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.hrana.SqlError;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Codes queries and answers of any size within a client loop's budget, the large ones off its loop.
 */
public final class QueryBodies {
  static final String DATABASE_ID = "Flotilla-Database-Id";
  static final String SERVED_BY = "Flotilla-Served-By";

  private final ClientLoop clientLoop;
  private final Budget budget;

  QueryBodies(ClientLoop clientLoop) {
    this.clientLoop = clientLoop;
    this.budget = clientLoop.budget();
  }

  public static boolean isLarge(Buffer answer) {
    return answer.size() > Budget.SMALL_BYTES;
  }

  CompletableFuture<Response> run(
      QueryEndpoint endpoint,
      Queries.Caller caller,
      @Nullable LibsqlClient libsql,
      ByteString body,
      Runnable onDecoded) {
    Buffer requests = new Buffer();
    return budget
        .decode(
            body.size(),
            () ->
                endpoint
                    .format()
                    .read(Buffer.wrap(body.toByteArray()), requests.reserve(body.size())))
        .whenComplete((_, _) -> onDecoded.run())
        .thenApply(sent -> {
          String baton = libsql == null ? sent : libsql.batonBeside(sent);
          String current = TrackedTransactions.current(baton, caller.idempotencyKey(), requests);
          if (BatonFlags.awaitsEnd(baton)) {
            closeIfLeft(endpoint, baton, current);
          }
          return current;
        })
        .thenCompose(baton ->
            BatonFlags.in(baton).isLost()
                    && QueryShortcut.takes(endpoint.format())
                    && !TrackedTransactions.isRepeat(baton, caller.idempotencyKey(), requests)
                ? refuse(endpoint, libsql, baton, requests, TrackedTransactions.lost())
                : run(endpoint, caller, libsql, baton, requests));
  }

  private CompletableFuture<Response> run(
      QueryEndpoint endpoint,
      Queries.Caller caller,
      @Nullable LibsqlClient libsql,
      String baton,
      Buffer requests) {
    String own = QueryShortcut.takes(endpoint.format()) ? BatonFlags.original(baton) : baton;
    String sent = libsql != null && baton.isEmpty() ? libsql.firstBaton() : own;
    Buffer adapted = libsql == null ? requests : libsql.adapt(own, requests);
    return budget
        .holding(
            endpoint.tenant(),
            requests.array().length,
            () -> clientLoop.run(endpoint.access().checkCurrent(), sent, adapted, caller))
        .thenCompose(result ->
            libsql == null
                ? endFailedCommit(endpoint, requests, result)
                : completedFuture(
                    takesUrl(endpoint.format()) ? finish(endpoint, libsql, result) : result))
        .thenCompose(result -> respond(endpoint, requests, result))
        .exceptionallyCompose(thrown -> {
          Failure failure = Failure.of(thrown);
          if (libsql != null && !baton.isEmpty() && failure.code() == Code.STREAM_EXPIRED) {
            return leaveExpired(endpoint, caller, libsql, own, requests, failure);
          }
          if (libsql != null && TrackedTransactions.endsForLibsql(baton, failure)) {
            return refuse(endpoint, libsql, BatonFlags.lost(baton), requests, failure);
          }
          return TrackedTransactions.covers(baton, requests, failure)
              ? refuse(
                  endpoint,
                  libsql,
                  TrackedTransactions.batonAfter(baton, caller.idempotencyKey(), requests, failure),
                  requests,
                  failure)
              : failedFuture(failure);
        });
  }

  private CompletableFuture<Queries.Result> endFailedCommit(
      QueryEndpoint endpoint, Buffer requests, Queries.Result result) {
    SqlError error =
        QueryShortcut.takes(endpoint.format())
            ? FailedCommit.in(requests, result.answer()).orElse(null)
            : null;
    if (error == null) {
      return completedFuture(result);
    }
    String baton = EncodedResult.batonIn(result.answer());
    return clientLoop
        .run(endpoint.access(), baton, FailedCommit.rollback(), Queries.THE_EDGE)
        .handle((rolledBack, _) -> {
          String last = rolledBack == null ? baton : EncodedResult.batonIn(rolledBack.answer());
          Buffer answer = LostTransaction.answer(requests, error, BatonFlags.lost(last));
          return new Queries.Result(result.database(), result.servedBy(), answer);
        });
  }

  private Queries.Result finish(
      QueryEndpoint endpoint, LibsqlClient libsql, Queries.Result result) {
    Buffer answer =
        libsql.finish(result.answer(), left -> clientLoop.close(endpoint.access(), left));
    return new Queries.Result(result.database(), result.servedBy(), answer);
  }

  /** libSQL keeps its baton after any HTTP error, and would send a dead one for good. */
  private CompletableFuture<Response> leaveExpired(
      QueryEndpoint endpoint,
      Queries.Caller caller,
      LibsqlClient libsql,
      String baton,
      Buffer requests,
      Failure expired) {
    if (LibsqlClient.isInTransaction(baton)) {
      return refuse(endpoint, libsql, BatonFlags.lost(baton), requests, expired);
    }
    if (LibsqlClient.onlyDescribes(requests) && libsql.canDoWithout(baton)) {
      return run(endpoint, caller, libsql, "", requests);
    }
    Buffer refusal = TrackedTransactions.refuse("", requests, expired);
    Buffer answer = takesUrl(endpoint.format()) ? libsql.redirect(refusal, baton) : refusal;
    return budget.encode(
        endpoint.tenant(), answer.size(), () -> encode(endpoint, requests, answer));
  }

  /** If a cursor gives it a URL, libSQL puts the path after the query. */
  private static boolean takesUrl(BodyFormat format) {
    return format instanceof BodyFormat.Pipeline;
  }

  private CompletableFuture<Response> refuse(
      QueryEndpoint endpoint,
      @Nullable LibsqlClient libsql,
      String baton,
      Buffer requests,
      Failure failure) {
    Buffer answer = TrackedTransactions.refuse(baton, requests, failure);
    if (BatonFlags.in(baton).isLost() ? BatonFlags.awaitsEnd(baton) : !baton.isEmpty()) {
      closeIfLeft(endpoint, baton, EncodedResult.batonIn(answer));
    }
    if (libsql != null && takesUrl(endpoint.format())) {
      var _ = libsql.redirect(answer, "");
    }
    return budget.encode(
        endpoint.tenant(), answer.size(), () -> encode(endpoint, requests, answer));
  }

  /** Once the client has ended a lost transaction, its host need not keep the lock any longer. */
  private void closeIfLeft(QueryEndpoint endpoint, String baton, String next) {
    if (!BatonFlags.awaitsEnd(next)) {
      clientLoop.close(endpoint.access(), BatonFlags.original(baton));
    }
  }

  /** See {@link dev.flotilla.edge.http.Service.Refuser}. */
  static Response refusal(
      BodyFormat format, @Nullable LibsqlClient libsql, ByteString start, Failure failure) {
    return TrackedTransactions.refuse(format, libsql, start, failure)
        .map(refusal -> {
          Buffer answer =
              libsql != null && takesUrl(format)
                  ? libsql.redirect(refusal.answer(), "")
                  : refusal.answer();
          return encodeSmall(
              format.contentType(), out -> format.write(refusal.requests(), answer, out));
        })
        .orElseGet(() -> Response.of(failure));
  }

  /** The response keeps both buffers. */
  CompletableFuture<Response> respond(
      QueryEndpoint endpoint, Buffer requests, Queries.Result result) {
    return respond(
        budget, endpoint.tenant(), result, () -> encode(endpoint, requests, result.answer()));
  }

  /** Like {@link #respond}, for an answer that is not Hrana's, which {@code json} writes. */
  public static CompletableFuture<Response> respondInJson(
      Budget budget, Tenant tenant, Queries.Result result, Consumer<Output> json) {
    return respond(
        budget, tenant, result, () -> encode(tenant, ApiJson.CONTENT_TYPE, result.answer(), json));
  }

  private static CompletableFuture<Response> respond(
      Budget budget, Tenant tenant, Queries.Result result, Supplier<Response> encode) {
    return completedFuture(result.answer().size())
        .thenCompose(size -> budget.encode(tenant, size, encode))
        .thenApply(response ->
            response.with(DATABASE_ID, result.databaseId()).with(SERVED_BY, result.servedBy()));
  }

  private static Response encode(QueryEndpoint endpoint, Buffer requests, Buffer answer) {
    SqlError error = endpoint.format().errorIn(answer).orElse(null);
    if (error != null) {
      return Response.error(400, error.getCode(), error.getMessage());
    }
    BodyFormat format = endpoint.format();
    return encode(
        endpoint.tenant(),
        format.contentType(),
        answer,
        out -> format.write(requests, answer, out));
  }

  private static Response encode(
      Tenant tenant, String contentType, Buffer answer, Consumer<Output> write) {
    if (isLarge(answer)) {
      Buffer body = new Buffer();
      return Response.large(
          tenant,
          contentType,
          out -> {
            write.accept(new Output(body, piece -> drain(piece, out)));
            drain(body, out);
          });
    }
    return encodeSmall(contentType, write);
  }

  private static Response encodeSmall(String contentType, Consumer<Output> write) {
    Buffer body = new Buffer();
    write.accept(new Output(body));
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
