package dev.flotilla.edge.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.edge.http.Json;
import dev.flotilla.edge.manage.Accounts;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Account;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** The calls below {@code /admin/v1}, which take the admin token. */
final class OperatorApi {
  private static final String LIMIT = "storage_limit_bytes";

  private final Management management;
  private final Accounts accounts;

  OperatorApi(Management management) {
    this.management = management;
    this.accounts = management.accounts();
  }

  void addTo(Routes routes) {
    add(routes, "POST", "/organizations", (_, body) -> create(body));
    add(routes, "GET", "/organizations/{org}", (call, _) -> get(call));
    add(routes, "PATCH", "/organizations/{org}", this::setLimit);
    add(routes, "POST", "/organizations/{org}/auth/tokens", (call, _) -> mint(call));
    add(routes, "GET", "/organizations/{org}/databases/{name}", (call, _) -> locate(call));
    add(routes, "GET", "/status", (_, _) -> management.fleet().status());
  }

  private void add(
      Routes routes,
      String method,
      String path,
      BiFunction<Routes.Call, Body, CompletableFuture<?>> action) {
    routes.add(
        method + " /admin/v1" + path,
        call -> {
          management.authorizeOperator(call.token());
          return body -> Routes.respond(action.apply(call, new Body(body)));
        });
  }

  private CompletableFuture<?> create(Body body) {
    return accounts.create(body.string("slug"), body.count(LIMIT)).thenApply(this::withToken);
  }

  private CompletableFuture<?> get(Routes.Call call) {
    return accounts.get(call.get("org")).thenApply(Views::account);
  }

  private CompletableFuture<?> setLimit(Routes.Call call, Body body) {
    if (!body.mentions(LIMIT)) {
      throw Code.BAD_REQUEST.because(
          "the body needs \"" + LIMIT + "\": a number, or null for none");
    }
    OptionalLong limit = body.count(LIMIT);
    return accounts
        .identify(call.get("org"))
        .thenCompose(account -> accounts.setLimit(account.account(), limit))
        .thenApply(Views::account);
  }

  private CompletableFuture<?> mint(Routes.Call call) {
    return accounts.get(call.get("org")).thenApply(this::withToken);
  }

  private CompletableFuture<?> locate(Routes.Call call) {
    return accounts
        .identify(call.get("org"))
        .thenCompose(account -> management.databases().describe(account, call.get("name")))
        .thenApply(object ->
            Json.object()
                .put("id", object.getDatabase().getRoute().getId())
                .put("shard", object.getDatabase().getRoute().getShard())
                .put("leader", object.getLeader())
                .putPOJO("replicas", List.copyOf(object.getReplicasList())));
  }

  private ObjectNode withToken(Account account) {
    return Views.account(account).put("api_token", accounts.apiToken(account));
  }
}
