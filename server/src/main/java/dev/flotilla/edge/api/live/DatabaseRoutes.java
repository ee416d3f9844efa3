package dev.flotilla.edge.api.live;

import static java.util.Objects.requireNonNull;

import dev.flotilla.auth.Claims;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.api.route.Routes;
import dev.flotilla.edge.api.route.Urls;
import dev.flotilla.edge.http.RequestHead;
import dev.flotilla.edge.http.Service.Handler;
import dev.flotilla.edge.http.parse.Head;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.Address;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.wire.shard.TableRules;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;

/** A table of calls that lie below a database's URL, and take a token that can query it. */
final class DatabaseRoutes {
  /** One request, with the segments that stand for its endpoint's placeholders. */
  record Asked(RequestHead request, Access access, Map<String, String> placeholders) {}

  private record Call(
      BiFunction<String, Address, Access> authorize, Function<Asked, Handler> serve) {}

  /** A browser's {@code EventSource} can set no header, so some calls take the token like this. */
  static final String TOKEN_PARAMETER = "auth_token";

  /** The segments of {@code /db/{org}/{name}}. With fewer, a call's name could be a database's. */
  private static final int BASE_SEGMENTS = 3;

  private final Urls urls;
  private final Queries queries;
  private final Map<Endpoint, Call> calls = new LinkedHashMap<>();

  DatabaseRoutes(Edge edge) {
    this.urls = new Urls(edge.settings());
    this.queries = edge.queries();
  }

  void add(Endpoint endpoint, Function<Asked, Handler> serve) {
    calls.put(endpoint, new Call(queries::authorize, serve));
  }

  /**
   * Only such a call takes a user token or an app key, which then has the rights of {@code rules}.
   */
  void addForEndUsers(
      Endpoint endpoint,
      Function<Claims.ForEndUser, TableRules> rules,
      Function<Asked, Handler> serve) {
    calls.put(
        endpoint, new Call((token, address) -> queries.authorize(token, address, rules), serve));
  }

  /** Empty if the path is not one of these calls'. */
  Optional<Handler> accept(RequestHead request) {
    List<String> rest = belowDatabase(request);
    List<Endpoint> matching =
        calls.keySet().stream().filter(it -> it.match(rest).isPresent()).toList();
    if (matching.isEmpty()) {
      return Optional.empty();
    }
    return addressOf(request)
        .map(address ->
            matching.stream()
                .filter(endpoint -> endpoint.method().equals(request.method()))
                .findFirst()
                .map(endpoint ->
                    callOf(endpoint).serve().apply(authorize(endpoint, request, address)))
                .orElseGet(() -> Routes.wrongMethod(request, matching.getFirst().method())));
  }

  /** Empty if the request is not for this call. Throws if its token or its head is refused. */
  Optional<Asked> ask(Endpoint endpoint, RequestHead request) {
    return endpoint
        .match(belowDatabase(request))
        .filter(_ -> endpoint.method().equals(request.method()))
        .flatMap(_ -> addressOf(request))
        .map(address -> authorize(endpoint, request, address));
  }

  /** See {@link Head#identify}. */
  Buffer identify(Head head, Buffer out) {
    return head.identify(out, urls.usesHosts());
  }

  private Asked authorize(Endpoint endpoint, RequestHead request, Address address) {
    String token = request.bearerToken();
    if (token.isEmpty() && endpoint.parameters().contains(TOKEN_PARAMETER)) {
      token = request.parameter(TOKEN_PARAMETER).orElse("");
    }
    Access access = callOf(endpoint).authorize().apply(token, address);
    endpoint.check(request);
    request.admit(access.tenant());
    return new Asked(request, access, endpoint.match(belowDatabase(request)).orElseThrow());
  }

  private Call callOf(Endpoint endpoint) {
    return requireNonNull(calls.get(endpoint));
  }

  private Optional<Address> addressOf(RequestHead request) {
    return urls.parse(request, request.path().subList(0, baseOf(request.path())));
  }

  private static List<String> belowDatabase(RequestHead request) {
    List<String> path = request.path();
    return path.subList(baseOf(path), path.size());
  }

  private static int baseOf(List<String> path) {
    return path.size() > BASE_SEGMENTS && path.getFirst().equals("db") ? BASE_SEGMENTS : 0;
  }
}
