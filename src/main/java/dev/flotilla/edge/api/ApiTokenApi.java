package dev.flotilla.edge.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.auth.Claims;
import dev.flotilla.edge.http.Json;
import dev.flotilla.edge.manage.ApiTokenRegistry;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.wire.catalog.ApiToken;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An account's calls about its API tokens. */
final class ApiTokenApi {
  /** With these, Turso makes a token of less power. Ours would have it all. */
  private static final List<String> UNSUPPORTED = List.of("group", "scopes");

  private static final int NEVER = -1;

  private final ApiTokenRegistry tokens;

  ApiTokenApi(Management management) {

    this.tokens = management.apiTokens();
  }

  void addTo(Routes routes) {
    routes.addForAnyAccount("GET /v1/auth/api-tokens", (account, _, _) -> list(account));
    routes.addForAnyAccount("POST /v1/auth/api-tokens/{token}", this::create);
    routes.addForAnyAccount(
        "DELETE /v1/auth/api-tokens/{token}", (account, call, _) -> revoke(account, call));
    // Turso's OpenAPI file has the first of these, and its client calls the second.
    for (String path : List.of("/v1/auth/validate", "/v1/auth/api-tokens/validate")) {
      routes.addForAnyAccount(
          "GET " + path, (_, _, _) -> completedFuture(Json.object("exp", NEVER)));
    }
  }

  private CompletableFuture<?> list(Claims.Api account) {
    return tokens
        .list(account)
        .thenApply(live -> Json.object("tokens", live.stream().map(ApiTokenApi::view).toList()));
  }

  private CompletableFuture<?> create(Claims.Api account, Call call, Body body) {
    UNSUPPORTED.forEach(body::refuse);
    return tokens
        .create(account, call.get("token"))
        .thenApply(minted -> view(minted.record()).put("token", minted.jwt()));
  }

  private CompletableFuture<?> revoke(Claims.Api account, Call call) {
    String name = call.get("token");
    return tokens.revoke(account, name).thenApply(_ -> Json.object("token", name));
  }

  private static ObjectNode view(ApiToken token) {
    return Json.object()
        .put("name", token.getName())
        .put("id", Long.toString(token.getSerial()))
        .put("created_at", Views.time(token.getCreatedAtMillis()));
  }
}
