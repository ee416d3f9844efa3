package dev.flotilla.edge.api.rest;

import static dev.flotilla.edge.api.route.Routes.ADMIN;
import static dev.flotilla.edge.api.route.Routes.ORGANIZATION;
import static java.util.Objects.requireNonNull;

import dev.flotilla.auth.Claims;
import dev.flotilla.auth.EndUser;
import dev.flotilla.auth.Issuer;
import dev.flotilla.auth.Permission;
import dev.flotilla.auth.Scope;
import dev.flotilla.auth.TokenTerms;
import dev.flotilla.edge.JwksOrigins;
import dev.flotilla.edge.api.route.ApiCall;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.api.route.Endpoint.Trait;
import dev.flotilla.edge.api.route.Fields;
import dev.flotilla.edge.api.route.Routes;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.manage.Databases;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.runtime.Failure.Code;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The calls that mint tokens for queries. */
public final class MintApi {
  record Mint(
      Fields.@Nullable Unused permissions,
      @Nullable List<@Nullable Permission> fineGrainedPermissions) {}

  record DatabaseMint(
      Fields.@Nullable Unused permissions,
      @Nullable List<@Nullable Permission> fineGrainedPermissions,
      EndUserFields.@Nullable User user,
      EndUserFields.@Nullable SignIn signIn,
      @Nullable List<@Nullable String> changes) {}

  private final Management management;
  private final JwksOrigins jwksOrigins;

  public MintApi(Management management, JwksOrigins jwksOrigins) {
    this.jwksOrigins = jwksOrigins;

    this.management = management;
  }

  public void addTo(Routes routes) {
    routes.forAccount(
        mint(ORGANIZATION + "/databases/{name}").openTo(Scope.DB_MINT_TOKEN),
        DatabaseMint.class,
        this::forDatabase);
    routes.forAccount(
        mint(ORGANIZATION + "/groups/{group}").openTo(Scope.GROUP_MINT_TOKEN),
        Mint.class,
        (account, call, body) ->
            forGroup(account, call, terms(call, body.fineGrainedPermissions())));
    routes.forOperator(
        mint(ADMIN + "/organizations/{org}/databases/{name}"),
        call ->
            management
                .accounts()
                .identify(call.get("org"))
                .thenCompose(account -> forDatabase(account, call, terms(call), claims -> claims)));
  }

  private static Endpoint mint(String owner) {
    return Endpoint.post(owner + "/auth/tokens")
        .taking("authorization", "expiration", "foreign_keys")
        .with(Trait.HARMLESS);
  }

  private CompletableFuture<?> forDatabase(Claims.Api account, ApiCall call, DatabaseMint body) {
    TokenTerms terms = terms(call, body.fineGrainedPermissions());
    EndUserFields.User user = body.user();
    EndUserFields.SignIn signIn = body.signIn();
    if (user == null && signIn == null) {
      if (body.changes() != null) {
        throw Code.BAD_REQUEST.because("\"changes\" needs \"user\" or \"sign_in\"");
      }
      return forDatabase(account, call, terms, claims -> claims);
    }
    if ((user != null && signIn != null) || terms.tableRules() != null || terms.foreignKeysOff()) {
      throw Code.BAD_REQUEST.because(
          "give only one of \"user\", \"sign_in\", \"fine_grained_permissions\" and"
              + " foreign_keys=off");
    }
    List<String> changes = EndUserFields.tables(body.changes());
    if (user != null) {
      EndUser identity = user.identity();
      return forDatabase(account, call, terms, it -> new Claims.User(it, changes, identity));
    }
    Issuer issuer = requireNonNull(signIn).checked(jwksOrigins);
    return forDatabase(account, call, terms, it -> new Claims.AppKey(it, changes, issuer));
  }

  private CompletableFuture<?> forDatabase(
      Claims.Api account,
      ApiCall call,
      TokenTerms terms,
      Function<Claims.ForDatabase, Claims> kind) {
    Databases databases = management.databases();
    return databases
        .describe(account, call.get("name"))
        .thenApply(object ->
            ApiJson.object("jwt", databases.token(account, object.getDatabase(), terms, kind)));
  }

  private CompletableFuture<?> forGroup(Claims.Api account, ApiCall call, TokenTerms terms) {
    return management
        .groups()
        .token(account, call.get("group"), terms)
        .thenApply(jwt -> ApiJson.object("jwt", jwt));
  }

  private TokenTerms terms(ApiCall call, @Nullable List<@Nullable Permission> permissions) {
    return permissions == null ? terms(call) : terms(call).limitedTo(Permission.sum(permissions));
  }

  private TokenTerms terms(ApiCall call) {
    TokenTerms terms =
        TokenTerms.parse(
            call.parameter("authorization", "full-access"), call.parameter("expiration", "never"));
    return switch (call.parameter("foreign_keys", "on")) {
      case "on" -> terms;
      case "off" -> terms.withForeignKeysOff();
      default -> throw Code.BAD_REQUEST.because("foreign_keys must be on or off");
    };
  }
}
