package dev.flotilla.edge.api.rest;

import static com.google.common.base.Strings.emptyToNull;
import static com.google.common.base.Strings.isNullOrEmpty;
import static dev.flotilla.auth.Scope.API_TOKENS;
import static dev.flotilla.auth.Scope.ORG_READ;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.auth.Claims;
import dev.flotilla.auth.Powers;
import dev.flotilla.auth.Scope;
import dev.flotilla.auth.TokenTerms;
import dev.flotilla.catalog.Reaches;
import dev.flotilla.edge.api.route.ApiCall;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.api.route.Endpoint.Trait;
import dev.flotilla.edge.api.route.Routes;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.locate.Names;
import dev.flotilla.edge.manage.ApiTokenRegistry;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.ApiToken;
import dev.flotilla.wire.catalog.Reach;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An account's calls about its API tokens. */
public final class ApiTokenApi {
  /** Turso's clients send an empty group unasked. */
  record NewToken(
      @Nullable String organization,
      @Nullable String group,
      @Nullable List<@Nullable String> scopes,
      @Nullable String prefix,
      @Nullable String expiration) {}

  private static final String TOKENS = "/v1/auth/api-tokens";
  private static final int NEVER = -1;

  private final Management management;
  private final ApiTokenRegistry tokens;

  public ApiTokenApi(Management management) {
    this.management = management;
    this.tokens = management.apiTokens();
  }

  public void addTo(Routes routes) {
    routes.forAccount(
        Endpoint.get(TOKENS).openTo(ORG_READ, API_TOKENS), (account, _) -> list(account));
    routes.forAccount(
        Endpoint.post(TOKENS + "/{token}").openTo(API_TOKENS), NewToken.class, this::create);
    routes.forAccount(Endpoint.delete(TOKENS + "/{token}").openTo(API_TOKENS), this::revoke);
    // Turso's OpenAPI file has the first of these, and its client calls the second.
    for (String path : List.of("/v1/auth/validate", TOKENS + "/validate")) {
      routes.forAccount(Endpoint.get(path).with(Trait.UNSCOPED), (account, _) -> validate(account));
    }
  }

  private static CompletableFuture<?> validate(Claims.Api account) {
    long seconds = account.powers().expiresAtSeconds();
    return completedFuture(ApiJson.object("exp", seconds == Powers.NEVER ? NEVER : seconds));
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
    Optional<Duration> lifetime =
        TokenTerms.lifetime(requireNonNullElse(body.expiration(), "never"));
    List<@Nullable String> scopes = body.scopes();
    if (scopes == null && !isNullOrEmpty(body.group())) {
      throw Code.BAD_REQUEST.because("a token for a \"group\" needs \"scopes\"");
    }
    return reach(account, body)
        .thenCompose(reach ->
            tokens.create(
                account,
                call.get("token"),
                scopes == null ? Set.of() : Scope.parse(scopes, reach),
                reach,
                lifetime,
                call.deadline()))
        .thenApply(minted -> view(minted.record()).put("token", minted.jwt()));
  }

  private CompletableFuture<Reach> reach(Claims.Api account, NewToken body) {
    String prefix = body.prefix() == null ? "" : Names.check("\"prefix\"", body.prefix());
    CompletableFuture<Reach> ofGroup =
        isNullOrEmpty(body.group())
            ? completedFuture(Reaches.WHOLE)
            : management.groups().get(account, body.group()).thenApply(Reaches::of);
    return ofGroup.thenApply(reach -> reach.toBuilder().setPrefix(prefix).build());
  }

  private CompletableFuture<?> revoke(Claims.Api account, ApiCall call) {
    String name = call.get("token");
    return tokens
        .revoke(account, name, call.deadline())
        .thenApply(_ -> ApiJson.object("token", name));
  }

  private static ObjectNode view(ApiToken token) {
    long expiresAtSeconds = token.getExpiresAtSeconds();
    ObjectNode view =
        ApiJson.object()
            .put("name", token.getName())
            .put("id", Long.toString(token.getSerial()))
            .put("created_at", Views.time(token.getCreatedAtMillis()))
            .put("group", emptyToNull(token.getReach().getGroup()))
            .put("prefix", emptyToNull(token.getReach().getPrefix()))
            .put("expires_at", expiresAtSeconds == 0 ? null : Views.time(expiresAtSeconds * 1000))
            .removeNulls();
    return token.getScopesCount() == 0
        ? view
        : view.putPOJO("scopes", List.copyOf(token.getScopesList()));
  }
}
