package dev.flotilla.edge.api;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.flotilla.auth.Claims;
import dev.flotilla.edge.Front;
import dev.flotilla.edge.http.Bridged;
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
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/** The table of management calls, by method and path. */
final class Routes {
  /**
   * Checks a call's token, on the connection's loop, and says what the node's loop is to do with
   * its body.
   */
  interface Endpoint {
    Function<ByteString, CompletableFuture<Response>> admit(Call call);
  }

  /** An account's call. An answer that is not a {@link Response} is sent as JSON. */
  interface AccountAction {
    CompletableFuture<?> run(Claims.Api account, Call call, Body body);
  }

  private record Row(String method, List<String> pattern, boolean timed, Endpoint endpoint) {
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

  private final Management management;
  private final Auditor auditor;
  private final List<Row> rows = new ArrayList<>();

  Routes(Management management, Auditor auditor) {
    this.management = management;
    this.auditor = auditor;
  }

  /** Adds a route such as {@code GET /v1/organizations/{org}}. All but a GET are audited. */
  void add(String route, Endpoint endpoint) {
    add(route, /* timed= */ false, endpoint);
  }

  private void add(String route, boolean timed, Endpoint endpoint) {
    List<String> parts = Splitter.on(CharMatcher.anyOf(" /")).omitEmptyStrings().splitToList(route);
    String method = parts.getFirst();
    rows.add(
        new Row(
            method,
            parts.subList(1, parts.size()),
            timed,
            method.equals("GET") ? endpoint : auditor.watch(endpoint)));
  }

  /** Adds a route below {@code /admin/v1}, for the admin token. */
  void addForOperator(
      String method, String path, BiFunction<Call, Body, CompletableFuture<?>> action) {
    add(
        method + " /admin/v1" + path,
        call -> {
          management.authorizeOperator(call.token());
          return body -> respond(action.apply(call, new Body(body)));
        });
  }

  /** Adds a route below {@code /v1/organizations/{org}}, for that account's API token. */
  void addForAccount(String method, String path, AccountAction action) {
    addForAccount(method, path, /* timed= */ false, action);
  }

  private void addForAccount(String method, String path, boolean timed, AccountAction action) {
    add(
        method + " /v1/organizations/{org}" + path,
        timed,
        call -> ifLive(management.authorize(call.token(), call.get("org")), call, action));
  }

  /** Adds an account's create or delete, which is held to its {@link Deadline}. */
  void addTimed(String method, String path, AccountAction action) {
    addForAccount(
        method,
        path,
        /* timed= */ true,
        (account, call, body) -> {
          call.deadline().begin();
          return action.run(account, call, body);
        });
  }

  /** Adds a route that takes any account's API token. */
  void addForAnyAccount(String route, AccountAction action) {
    add(route, call -> ifLive(management.authorize(call.token()), call, action));
  }

  private Function<ByteString, CompletableFuture<Response>> ifLive(
      Claims.Api account, Call call, AccountAction action) {
    call.attribute(account);
    return body ->
        management
            .apiTokens()
            .checkLive(account)
            .thenCompose(_ -> respond(action.run(account, call, new Body(body))));
  }

  List<String> list() {
    return rows.stream().map(row -> row.method() + " /" + String.join("/", row.pattern())).toList();
  }

  Service.Handler accept(Request request, Front front) {
    List<String> allowed = new ArrayList<>();
    for (Row row : rows) {
      Optional<Map<String, String>> match = row.match(request.path());
      if (match.isEmpty()) {
        continue;
      }
      if (row.method().equals(request.method())) {
        return serve(
            row, new Call(request, match.get(), new Deadline(front.context().loop())), front);
      }
      allowed.add(row.method());
    }
    return allowed.isEmpty()
        ? Service.Handler.of(Response.error(404, "NO_SUCH_ROUTE", "no call matches " + request))
        : wrongMethod(request, String.join(", ", allowed));
  }

  private static Service.Handler serve(Row row, Call call, Front front) {
    var respond = row.endpoint().admit(call);
    return Service.Handler.whole(
        front.budget(),
        Budget.SMALL_BYTES,
        /* intake= */ null,
        body -> {
          Supplier<CompletableFuture<Response>> answer =
              () -> Bridged.response(front.bridge(), () -> respond.apply(body));
          return row.timed() ? call.deadline().keep(call.request().age(), answer) : answer.get();
        });
  }

  static Service.Handler wrongMethod(Request request, String allowed) {
    return Service.Handler.of(
        Response.error(405, "METHOD_NOT_ALLOWED", request + " is not allowed; use " + allowed)
            .with(HttpHeaderNames.ALLOW, allowed));
  }

  private static CompletableFuture<Response> respond(CompletableFuture<?> answer) {
    return answer.thenApply(
        value -> value instanceof Response response ? response : Response.json(value));
  }
}
