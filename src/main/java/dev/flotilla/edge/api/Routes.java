package dev.flotilla.edge.api;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.flotilla.auth.Claims;
import dev.flotilla.auth.Terms;
import dev.flotilla.edge.http.Budget;
import dev.flotilla.edge.http.Request;
import dev.flotilla.edge.http.Response;
import dev.flotilla.edge.http.Service;
import dev.flotilla.edge.manage.Management;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The table of management calls, by method and path. */
final class Routes {
  /** Checks a call's token, and says what to do with its body. */
  interface Endpoint {
    Function<ByteString, CompletableFuture<Response>> admit(Call call);
  }

  /** A request, with the segments that matched the placeholders of its route. */
  record Call(Request request, Map<String, String> placeholders) {
    String get(String placeholder) {
      return requireNonNull(placeholders.get(placeholder), placeholder);
    }

    String token() {
      return request.bearerToken();
    }

    Terms terms() {
      return Terms.parse(
          request.parameter("authorization").orElse("full-access"),
          request.parameter("expiration").orElse("never"));
    }
  }

  /** An account's call. An answer that is not a {@link Response} is sent as JSON. */
  interface AccountAction {
    CompletableFuture<?> run(Claims.Api account, Call call, Body body);
  }

  private record Row(String method, List<String> pattern, Endpoint endpoint) {
    Optional<Map<String, String>> match(List<String> path) {
      if (path.size() != pattern.size()) {
        return Optional.empty();
      }
      Map<String, String> placeholders = new HashMap<>();
      for (int i = 0; i < path.size(); i++) {
        String part = pattern.get(i);
        if (part.startsWith("{")) {
          placeholders.put(part.substring(1, part.length() - 1), path.get(i));
        } else if (!part.equals(path.get(i))) {
          return Optional.empty();
        }
      }
      return Optional.of(placeholders);
    }
  }

  private final Budget budget;
  private final List<Row> rows = new ArrayList<>();

  Routes(Budget budget) {
    this.budget = budget;
  }

  /** Adds a route such as {@code GET /v1/organizations/{org}}. */
  void add(String route, Endpoint endpoint) {
    List<String> parts = Splitter.on(CharMatcher.anyOf(" /")).omitEmptyStrings().splitToList(route);
    rows.add(new Row(parts.getFirst(), parts.subList(1, parts.size()), endpoint));
  }

  /** Adds a route below {@code /v1/organizations/{org}}, for that account's API token. */
  void addForAccount(Management management, String method, String path, AccountAction action) {
    add(
        method + " /v1/organizations/{org}" + path,
        call -> {
          Claims.Api account = management.authorize(call.token(), call.get("org"));
          return body -> respond(action.run(account, call, new Body(body)));
        });
  }

  Service.Handler accept(Request request) {
    List<String> allowed = new ArrayList<>();
    for (Row row : rows) {
      Optional<Map<String, String>> match = row.match(request.path());
      if (match.isEmpty()) {
        continue;
      }
      if (row.method().equals(request.method())) {
        return Service.Handler.whole(
            budget, Budget.SMALL_BYTES, row.endpoint().admit(new Call(request, match.get())));
      }
      allowed.add(row.method());
    }
    return allowed.isEmpty()
        ? Service.Handler.of(Response.error(404, "NO_SUCH_ROUTE", "no call matches " + request))
        : wrongMethod(request, String.join(", ", allowed));
  }

  static Service.Handler wrongMethod(Request request, String allowed) {
    return Service.Handler.of(
        Response.error(405, "METHOD_NOT_ALLOWED", request + " is not allowed; use " + allowed)
            .with(HttpHeaderNames.ALLOW, allowed));
  }

  static CompletableFuture<Response> respond(CompletableFuture<?> answer) {
    return answer.thenApply(
        value -> value instanceof Response response ? response : Response.json(value));
  }
}
