package dev.flotilla.edge.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import dev.flotilla.edge.Address;
import dev.flotilla.edge.Front;
import dev.flotilla.edge.Queries;
import dev.flotilla.edge.http.Head;
import dev.flotilla.edge.http.Request;
import dev.flotilla.edge.http.Response;
import dev.flotilla.edge.http.Service;
import dev.flotilla.edge.http.Shortcut;
import dev.flotilla.edge.socket.SocketEndpoint;
import dev.flotilla.hrana.Encoding;
import dev.flotilla.hrana.JsonEncoding;
import dev.flotilla.hrana.ProtobufEncoding;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.BytesCache;
import dev.flotilla.runtime.Failure;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Hrana's URLs. A database's own opens a WebSocket. Below it, each version over HTTP has a probe, a
 * pipeline and a cursor.
 */
final class HranaEndpoints {
  private static final byte[] PIPELINE = "/pipeline".getBytes(US_ASCII);
  private static final byte[] CURSOR = "/cursor".getBytes(US_ASCII);

  private static final Encoding JSON = new JsonEncoding();
  private static final Map<String, Encoding> VERSIONS =
      Map.of("v2", JSON, "v3", JSON, "v3-protobuf", new ProtobufEncoding());

  private final Front front;
  private final Urls urls;
  private final SocketEndpoint sockets;
  private final QueryBodies bodies;
  private final QueryShortcut shortcut;
  private final int maxBodyBytes;

  /** By {@link Head#identify}. */
  private final BytesCache<QueryEndpoint> known;

  private final Buffer key = new Buffer();

  HranaEndpoints(Front front, Urls urls, BytesCache<QueryEndpoint> known) {
    this.front = front;
    this.urls = urls;
    this.known = known;
    this.sockets = new SocketEndpoint(front);
    this.bodies = new QueryBodies(front);
    this.shortcut = new QueryShortcut(front, bodies);
    this.maxBodyBytes = front.context().limits().requestBytes();
  }

  /** See {@link Service#shortcut}. */
  @Nullable Shortcut shortcut(Head head, Shortcut.Responder responder) {
    if (!(head.targetEndsWith(PIPELINE) || head.targetEndsWith(CURSOR))
        || head.contentLength() > maxBodyBytes
        || head.hasField(Headers.ENCRYPTION_KEY)) {
      return null;
    }
    QueryEndpoint endpoint = known.get(head.identify(key.clear(), urls.usesHosts()));
    return endpoint == null ? learn(responder.request()) : shortcut.to(endpoint);
  }

  private @Nullable Shortcut learn(Request request) {
    Optional<Address> address = addressOfQuery(request);
    if (address.isEmpty() || !request.method().equals("POST")) {
      return null;
    }
    try {
      QueryEndpoint endpoint = authorize(request, address.get());
      known.put(key, endpoint);
      return shortcut.to(endpoint);
    } catch (Failure refusal) {
      return null;
    }
  }

  /** Empty if the request is for no endpoint of Hrana's. */
  Optional<Service.Handler> accept(Request request) {
    List<String> path = request.path();
    if (SocketEndpoint.isHandshake(request)) {
      return urls.parse(request, path)
          .map(address -> Service.Handler.of(sockets.accept(request, address)));
    }
    if (!path.isEmpty() && VERSIONS.containsKey(path.getLast())) {
      return urls.parse(request, path.subList(0, path.size() - 1)).map(_ -> probe(request));
    }
    return addressOfQuery(request).map(address -> query(request, address));
  }

  /** Clients send it with no token. */
  private static Service.Handler probe(Request request) {
    return request.method().equals("GET")
        ? Service.Handler.of(Response.empty(200))
        : Routes.wrongMethod(request, "GET");
  }

  /** Empty unless the path is that of a pipeline or a cursor. */
  private Optional<Address> addressOfQuery(Request request) {
    List<String> path = request.path();
    int version = path.size() - 2;
    return version >= 0
            && VERSIONS.containsKey(path.get(version))
            && List.of("pipeline", "cursor").contains(path.getLast())
        ? urls.parse(request, path.subList(0, version))
        : Optional.empty();
  }

  private QueryEndpoint authorize(Request request, Address address) {
    List<String> path = request.path();
    return new QueryEndpoint(
        front.authorize(request.bearerToken(), address),
        requireNonNull(VERSIONS.get(path.get(path.size() - 2))),
        path.getLast().equals("cursor"));
  }

  private Service.Handler query(Request request, Address address) {
    if (!request.method().equals("POST")) {
      return Routes.wrongMethod(request, "POST");
    }
    QueryEndpoint endpoint = authorize(request, address);
    Queries.Caller caller = new Queries.Caller(request.idempotencyKey(), request::isAwaited);
    return Service.Handler.whole(
        front.budget(),
        maxBodyBytes,
        front.intake(endpoint.access().grant().getAccount()),
        body -> bodies.run(endpoint, caller, body));
  }
}
