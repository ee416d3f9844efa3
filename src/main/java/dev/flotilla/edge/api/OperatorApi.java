package dev.flotilla.edge.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Ints;
import dev.flotilla.auth.Terms;
import dev.flotilla.edge.http.Json;
import dev.flotilla.edge.manage.Accounts;
import dev.flotilla.edge.manage.Databases;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.control.UpdateAccount;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The calls below {@code /admin/v1}, which take the admin token. */
final class OperatorApi {
  private static final String LIMIT = "storage_limit_bytes";
  private static final String HISTORY = "history_seconds";
  private static final Duration MAX_HISTORY = Duration.ofDays(3_650);

  private final Management management;
  private final Accounts accounts;

  OperatorApi(Management management) {
    this.management = management;
    this.accounts = management.accounts();
  }

  void addTo(Routes routes) {
    routes.addForOperator("POST", "/organizations", (_, body) -> create(body));
    routes.addForOperator("GET", "/organizations/{org}", (call, _) -> get(call));
    routes.addForOperator("PATCH", "/organizations/{org}", this::update);
    routes.addForOperator("POST", "/organizations/{org}/auth/tokens", (call, _) -> mint(call));
    routes.addForOperator(
        "GET", "/organizations/{org}/databases/{name}", (call, _) -> locate(call));
    routes.addForOperator(
        "POST",
        "/organizations/{org}/databases/{name}/auth/tokens",
        (call, _) -> mintForDatabase(call));
    routes.addForOperator("POST", "/shards/{shard}/override", this::override);
    routes.addForOperator("DELETE", "/quarantine/{id}", (call, _) -> release(call.get("id")));
  }

  private CompletableFuture<?> create(Body body) {
    return accounts
        .create(body.string("slug"), body.count(LIMIT), history(body))
        .thenCompose(this::withToken);
  }

  private CompletableFuture<?> get(Call call) {
    return accounts.get(call.get("org")).thenApply(Views::account);
  }

  private CompletableFuture<?> update(Call call, Body body) {
    if (!body.mentions(LIMIT) && !body.has(HISTORY)) {
      throw Code.BAD_REQUEST.because("the body needs \"" + LIMIT + "\" or \"" + HISTORY + "\"");
    }
    UpdateAccount.Builder change =
        UpdateAccount.newBuilder().setKeepStorageLimit(!body.mentions(LIMIT));
    body.count(LIMIT).ifPresent(change::setStorageLimitBytes);
    history(body).ifPresent(change::setHistorySeconds);
    return accounts
        .identify(call.get("org"))
        .thenCompose(account -> accounts.update(change.setAccount(account.account()).build()))
        .thenApply(Views::account);
  }

  private static OptionalLong history(Body body) {
    OptionalLong seconds = body.count(HISTORY);
    if (seconds.orElse(1) < 1 || seconds.orElse(1) > MAX_HISTORY.toSeconds()) {
      throw Code.BAD_REQUEST.because(
          "\"" + HISTORY + "\" must be from 1 to " + MAX_HISTORY.toSeconds());
    }
    return seconds;
  }

  private CompletableFuture<?> override(Call call, Body body) {
    Integer shard = Ints.tryParse(call.get("shard"));
    if (shard == null) {
      throw Code.BAD_REQUEST.because("a shard is named by its number");
    }
    if (!body.flag("accept_data_loss").orElse(false)) {
      throw Code.BAD_REQUEST.because(
          "an override loses the writes, and undoes the deletes, that only the absent members hold;"
              + " to accept that, send \"accept_data_loss\": true");
    }
    return management
        .fleet()
        .override(shard)
        .thenApply(members -> Json.object().put("shard", shard).putPOJO("members", members));
  }

  private CompletableFuture<?> release(String id) {
    return management
        .fleet()
        .release(id)
        .thenApply(missed -> Json.object().put("id", id).putPOJO("unreachable", missed));
  }

  private CompletableFuture<?> mint(Call call) {
    return accounts.get(call.get("org")).thenCompose(this::withToken);
  }

  private CompletableFuture<?> mintForDatabase(Call call) {
    Terms terms = call.terms();
    Databases databases = management.databases();
    return accounts
        .identify(call.get("org"))
        .thenCompose(account ->
            databases
                .describe(account, call.get("name"))
                .thenApply(object ->
                    Json.object("jwt", databases.token(account, object.getDatabase(), terms))));
  }

  private CompletableFuture<?> locate(Call call) {
    return accounts
        .identify(call.get("org"))
        .thenCompose(account -> management.databases().describe(account, call.get("name")))
        .thenApply(object ->
            Views.forOperator(object.getDatabase())
                .put("organization", call.get("org"))
                .put("leader", object.getLeader())
                .putPOJO("replicas", List.copyOf(object.getReplicasList()))
                .put("history_from", Views.time(object.getHistoryFromMillis()))
                .putPOJO("configuration", Views.configuration(object.getDatabase()))
                .putPOJO("usage", Views.usage(object.getUsage())));
  }

  private CompletableFuture<ObjectNode> withToken(Account account) {
    return management
        .apiTokens()
        .forOperator(account)
        .thenApply(token -> Views.account(account).put("api_token", token));
  }
}
