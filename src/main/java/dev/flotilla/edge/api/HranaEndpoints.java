package dev.flotilla.edge.api;

import com.google.protobuf.ByteString;
import dev.flotilla.edge.Address;
import dev.flotilla.edge.Front;
import dev.flotilla.edge.Queries;
import dev.flotilla.edge.http.Budget;
import dev.flotilla.edge.http.Request;
import dev.flotilla.edge.http.Response;
import dev.flotilla.edge.http.Service;
import dev.flotilla.edge.socket.SocketEndpoint;
import dev.flotilla.hrana.Encoding;
import dev.flotilla.hrana.JsonEncoding;
import dev.flotilla.hrana.Output;
import dev.flotilla.hrana.ProtobufEncoding;
import dev.flotilla.runtime.Buffer;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * Hrana's URLs. A database's own opens a WebSocket. Below it, each version over HTTP has a probe, a
 * pipeline and a cursor.
 */
final class HranaEndpoints {
  static final AsciiString DATABASE_ID = AsciiString.cached("Flotilla-Database-Id");

  private static final Encoding JSON = new JsonEncoding();
  private static final Map<String, Encoding> VERSIONS =
      Map.of("v2", JSON, "v3", JSON, "v3-protobuf", new ProtobufEncoding());

  private final Front front;
  private final Urls urls;
  private final Budget budget;
  private final SocketEndpoint sockets;
  private final int maxBodyBytes;

  HranaEndpoints(Front front, Urls urls) {
    this.front = front;
    this.urls = urls;
    this.budget = front.budget();
    this.sockets = new SocketEndpoint(front);
    this.maxBodyBytes = front.context().limits().requestBytes();
  }

  /** Empty if the request is for no endpoint of Hrana's. */
  Optional<Service.Handler> accept(Request request) {
    List<String> path = request.path();
    if (SocketEndpoint.isHandshake(request)) {
      return urls.parse(request, path)
          .map(address -> Service.Handler.of(sockets.accept(request, address)));
    }
    boolean isProbe = !path.isEmpty() && VERSIONS.containsKey(path.getLast());
    int version = path.size() - (isProbe ? 1 : 2);
    Encoding encoding = version < 0 ? null : VERSIONS.get(path.get(version));
    if (encoding == null) {
      return Optional.empty();
    }
    return urls.parse(request, path.subList(0, version))
        .flatMap(address ->
            isProbe ? Optional.of(probe(request)) : endpoint(request, address, encoding));
  }

  /** Clients send it with no token. */
  private static Service.Handler probe(Request request) {
    return request.method().equals("GET")
        ? Service.Handler.of(Response.empty(200))
        : Routes.wrongMethod(request, "GET");
  }

  private Optional<Service.Handler> endpoint(Request request, Address address, Encoding encoding) {
    boolean isCursor = request.path().getLast().equals("cursor");
    if (!isCursor && !request.path().getLast().equals("pipeline")) {
      return Optional.empty();
    }
    if (!request.method().equals("POST")) {
      return Optional.of(Routes.wrongMethod(request, "POST"));
    }
    Queries.Access access = front.authorize(request.bearerToken(), address);
    Queries.Caller caller = new Queries.Caller(request.idempotencyKey(), request::isAwaited);
    return Optional.of(
        Service.Handler.whole(
            budget,
            maxBodyBytes,
            front.intake(access.grant().getAccount()),
            body ->
                isCursor
                    ? cursor(access, caller, encoding, body)
                    : pipeline(access, caller, encoding, body)));
  }

  private CompletableFuture<Response> pipeline(
      Queries.Access access, Queries.Caller caller, Encoding encoding, ByteString body) {
    Buffer requests = new Buffer();
    return budget
        .decode(body.size(), () -> encoding.readPipeline(Buffer.wrap(body.toByteArray()), requests))
        .thenCompose(baton ->
            respond(
                run(access, baton, requests, caller),
                encoding,
                (answer, out) -> encoding.writePipeline(requests, answer, out)));
  }

  private CompletableFuture<Response> cursor(
      Queries.Access access, Queries.Caller caller, Encoding encoding, ByteString body) {
    Buffer requests = new Buffer();
    return budget
        .decode(body.size(), () -> encoding.readCursor(Buffer.wrap(body.toByteArray()), requests))
        .thenCompose(baton ->
            respond(run(access, baton, requests, caller), encoding, encoding::writeCursor));
  }

  private CompletableFuture<Queries.Result> run(
      Queries.Access access, String baton, Buffer requests, Queries.Caller caller) {
    return budget.holding(requests.size(), () -> front.run(access, baton, requests, caller));
  }

  private CompletableFuture<Response> respond(
      CompletableFuture<Queries.Result> query,
      Encoding encoding,
      BiConsumer<Buffer, Output> write) {
    return query.thenCompose(result ->
        budget.encode(
            result.answer().size(),
            () -> encode(result.answer(), encoding, write).with(DATABASE_ID, result.databaseId())));
  }

  private static Response encode(
      Buffer answer, Encoding encoding, BiConsumer<Buffer, Output> write) {
    Buffer body = new Buffer();
    if (answer.size() > Budget.SMALL_BYTES) {
      return Response.large(
          encoding.contentType(),
          out -> {
            write.accept(answer, new Output(body, piece -> drain(piece, out)));
            drain(body, out);
          });
    }
    write.accept(answer, new Output(body));
    return Response.ok(encoding.contentType(), Arrays.copyOf(body.array(), body.size()));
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
