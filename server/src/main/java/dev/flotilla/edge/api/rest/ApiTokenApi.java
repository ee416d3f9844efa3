package dev.flotilla.edge.api.rest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.auth.Claims;
import dev.flotilla.edge.api.route.ApiCall;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.api.route.Fields;
import dev.flotilla.edge.api.route.Routes;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.manage.ApiTokenRegistry;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.ApiToken;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An account's calls about its API tokens. */
public final class ApiTokenApi {
  /** With a group or scopes, Turso makes a token of less power. Ours would have it all. */
  record NewToken(@Nullable String organization, Fields.@Nullable Unused group) {}

  private static final String TOKENS = "/v1/auth/api-tokens";
  private static final int NEVER = -1;

  private final ApiTokenRegistry tokens;

  public ApiTokenApi(Management management) {
    this.tokens = management.apiTokens();
  }

  public void addTo(Routes routes) {
    routes.forAccount(Endpoint.get(TOKENS), (account, _) -> list(account));
    routes.forAccount(Endpoint.post(TOKENS + "/{token}"), NewToken.class, this::create);
    routes.forAccount(Endpoint.delete(TOKENS + "/{token}"), this::revoke);
    // Turso's OpenAPI file has the first of these, and its client calls the second.
    for (String path : List.of("/v1/auth/validate", TOKENS + "/validate")) {
      routes.forAccount(
          Endpoint.get(path), (_, _) -> completedFuture(ApiJson.object("exp", NEVER)));
    }
  }

  private CompletableFuture<?> list(Claims.Api account) {
    return tokens
        .list(account)
        .thenApply(live -> ApiJson.object("tokens", live.stream().map(ApiTokenApi::view).toList()));
  }

  private CompletableFuture<?> create(Claims.Api account, ApiCall call, NewToken body) {
    if (body.organization() != null && !body.organization().equals(account.slug())) {
      throw Code.BAD_REQUEST.because("\"organization\" can only be " + account.slug());
    }
    return tokens
        .create(account, call.get("token"), call.deadline())
        .thenApply(minted -> view(minted.record()).put("token", minted.jwt()));
  }

  private CompletableFuture<?> revoke(Claims.Api account, ApiCall call) {
    String name = call.get("token");
    return tokens
        .revoke(account, name, call.deadline())
        .thenApply(_ -> ApiJson.object("token", name));
  }

  private static ObjectNode view(ApiToken token) {
    return ApiJson.object()
        .put("name", token.getName())
        .put("id", Long.toString(token.getSerial()))
        .put("created_at", Views.time(token.getCreatedAtMillis()));
  }
}
