package dev.flotilla.edge.api.hrana;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.ImmutableMap;
import dev.flotilla.edge.ClientLoop;
import dev.flotilla.edge.api.route.Headers;
import dev.flotilla.edge.api.route.Routes;
import dev.flotilla.edge.api.route.Urls;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.http.RequestHead;
import dev.flotilla.edge.http.Response;
import dev.flotilla.edge.http.Service;
import dev.flotilla.edge.http.Shortcut;
import dev.flotilla.edge.http.parse.Head;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.Address;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.edge.socket.SocketEndpoint;
import dev.flotilla.hrana.BodyFormat;
import dev.flotilla.hrana.JsonEncoding;
import dev.flotilla.hrana.ProtobufEncoding;
import dev.flotilla.hrana.StatementList;
import dev.flotilla.hrana.VersionOne;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Release;
import dev.flotilla.wire.shard.Grant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A database's URL, which opens a WebSocket, and those below it that run SQL or probe for it. */
public final class HranaEndpoints {
  private static final byte[] PIPELINE = "/pipeline".getBytes(US_ASCII);
  private static final byte[] CURSOR = "/cursor".getBytes(US_ASCII);

  /** By the segments below the database's URL. The first that fits counts. */
  private static final ImmutableMap<List<String>, BodyFormat> FORMATS =
      ImmutableMap.of(
          List.of("v2", "pipeline"), new BodyFormat.Pipeline(new JsonEncoding()),
          List.of("v3", "pipeline"), new BodyFormat.Pipeline(new JsonEncoding()),
          List.of("v3-protobuf", "pipeline"), new BodyFormat.Pipeline(new ProtobufEncoding()),
          List.of("v2", "cursor"), new BodyFormat.Cursor(new JsonEncoding()),
          List.of("v3", "cursor"), new BodyFormat.Cursor(new JsonEncoding()),
          List.of("v3-protobuf", "cursor"), new BodyFormat.Cursor(new ProtobufEncoding()),
          List.of("v1", "execute"), VersionOne.EXECUTE,
          List.of("v1", "batch"), VersionOne.BATCH,
          List.of(), new StatementList());

  private static final String VERSION = "flotilla " + Release.THIS.name();

  /** Clients send these with no token. They say nothing of the database. */
  private static final ImmutableMap<String, Supplier<Response>> PROBES =
      ImmutableMap.of(
          "v1", () -> Response.empty(200),
          "v2", () -> Response.empty(200),
          "v3", () -> Response.empty(200),
          "v3-protobuf", () -> Response.empty(200),
          "health", () -> Response.json(ApiJson.object("ok", true)),
          "version", () -> Response.ok("text/plain", VERSION.getBytes(US_ASCII)));

  private record Target(Address address, BodyFormat format) {}

  private final ClientLoop clientLoop;
  private final Urls urls;
  private final SocketEndpoint sockets;
  private final QueryBodies bodies;
  private final QueryShortcut shortcut;
  private final int maxBodyBytes;

  /** By {@link Head#identify}. */
  private final KnownEndpoints known;

  private final Buffer key = new Buffer();

  public HranaEndpoints(ClientLoop clientLoop, Urls urls, KnownEndpoints known) {
    this.clientLoop = clientLoop;
    this.urls = urls;
    this.known = known;
    this.sockets = new SocketEndpoint(clientLoop);
    this.bodies = new QueryBodies(clientLoop);
    this.shortcut = new QueryShortcut(clientLoop, bodies, known);
    this.maxBodyBytes = clientLoop.context().limits().requestBytes();
  }

  /** See {@link Service#shortcut}. */
  public @Nullable Shortcut shortcut(Head head, Shortcut.Responder responder) {
    if (!(head.targetEndsWith(PIPELINE) || head.targetEndsWith(CURSOR))
        || head.contentLength() > maxBodyBytes
        || head.hasField(LibsqlClient.HEADER)
        || head.hasField(Headers.ENCRYPTION_KEY)) {
      return null;
    }
    QueryEndpoint endpoint = known.get(head.identify(key.clear(), urls.usesHosts()));
    return endpoint == null ? learn(responder.request()) : shortcut.to(endpoint);
  }

  private @Nullable Shortcut learn(RequestHead request) {
    Target target = targetOf(request).orElse(null);
    if (target == null || !request.method().equals("POST") || !QueryShortcut.takes(target.format)) {
      return null;
    }
    try {
      QueryEndpoint endpoint =
          new QueryEndpoint(authorize(request, target).closingUnseen(), target.format);
      known.put(key, endpoint);
      return shortcut.to(endpoint);
    } catch (Failure refusal) {
      return null;
    }
  }

  /** See {@link Service#refuser}. */
  public Service.@Nullable Refuser refuser(RequestHead request) {
    try {
      BodyFormat format =
          targetOf(request).map(Target::format).filter(QueryShortcut::takes).orElse(null);
      if (format == null) {
        return null;
      }
      LibsqlClient libsql =
          LibsqlClient.of(request, Grant.getDefaultInstance(), urls, clientLoop.context());
      return (start, failure) -> QueryBodies.refusal(format, libsql, start, failure);
    } catch (Failure malformedUrl) {
      return null;
    }
  }

  /** Empty if the request is for none of these URLs. */
  public Optional<Service.Handler> accept(RequestHead request) {
    List<String> path = request.path();
    if (SocketEndpoint.isHandshake(request)) {
      return urls.parse(request, path)
          .map(address -> Service.Handler.of(sockets.accept(request, address)));
    }
    // A database may bear a probe's name, so a query is looked for first.
    return targetOf(request).map(target -> query(request, target)).or(() -> probe(request));
  }

  private Optional<Service.Handler> probe(RequestHead request) {
    List<String> path = request.path();
    Supplier<Response> answer = path.isEmpty() ? null : PROBES.get(path.getLast());
    if (answer == null || path.equals(List.of("health"))) { // That one is the edge's own.
      return Optional.empty();
    }
    return urls.parse(request, path.subList(0, path.size() - 1))
        .map(_ ->
            request.method().equals("GET")
                ? Service.Handler.of(answer.get())
                : Routes.wrongMethod(request, "GET"));
  }

  private Optional<Target> targetOf(RequestHead request) {
    List<String> path = request.path();
    for (Map.Entry<List<String>, BodyFormat> each : FORMATS.entrySet()) {
      int base = path.size() - each.getKey().size();
      if (base >= 0
          && path.subList(base, path.size()).equals(each.getKey())
          && (base < path.size() || request.method().equals("POST"))) {
        return urls.parse(request, path.subList(0, base))
            .map(address -> new Target(address, each.getValue()));
      }
    }
    return Optional.empty();
  }

  private Access authorize(RequestHead request, Target target) {
    return clientLoop.authorize(request.bearerToken(), target.address);
  }

  private Service.Handler query(RequestHead request, Target target) {
    if (!request.method().equals("POST")) {
      return Routes.wrongMethod(request, "POST");
    }
    Access access = authorize(request, target);
    request.chargeTo(access.tenant());
    Queries.Caller caller = Queries.Caller.overHttp(request.idempotencyKey(), request);
    LibsqlClient libsql =
        QueryShortcut.takes(target.format)
            ? LibsqlClient.of(request, access.grant(), urls, clientLoop.context())
            : null;
    Access marked = libsql != null && libsql.carriesSetting() ? access : access.closingUnseen();
    QueryEndpoint endpoint =
        new QueryEndpoint(
            LibsqlClient.readsInfinity(request) ? marked : marked.refusingInfinity(),
            target.format);
    return Service.Handler.decoded(
        clientLoop.budget(),
        maxBodyBytes,
        clientLoop.intake(access),
        (body, release) -> bodies.run(endpoint, caller, libsql, body, release));
  }
}
