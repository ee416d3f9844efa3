package dev.flotilla.edge.api.rest;

import static dev.flotilla.edge.api.route.Routes.ADMIN;
import static dev.flotilla.edge.api.route.Routes.ORGANIZATION;

import dev.flotilla.auth.Claims;
import dev.flotilla.auth.Permission;
import dev.flotilla.auth.Scope;
import dev.flotilla.auth.TokenTerms;
import dev.flotilla.edge.api.route.ApiCall;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.api.route.Endpoint.Trait;
import dev.flotilla.edge.api.route.Fields;
import dev.flotilla.edge.api.route.Routes;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.manage.Databases;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Failure.Code;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The calls that mint tokens for queries. */
public final class MintApi {
  record Mint(
      Fields.@Nullable Unused permissions,
      @Nullable List<@Nullable Permission> fineGrainedPermissions) {}

  /** An earlier node would refuse such a token, or run its statements with the keys on. */
  private static final int KEYS_OFF_LEVEL = 6;

  private final NodeContext context;
  private final Management management;

  public MintApi(NodeContext context, Management management) {
    this.context = context;
    this.management = management;
  }

  public void addTo(Routes routes) {
    routes.forAccount(
        mint(ORGANIZATION + "/databases/{name}").openTo(Scope.DB_MINT_TOKEN),
        Mint.class,
        (account, call, body) -> forDatabase(account, call, terms(call, body)));
    routes.forAccount(
        mint(ORGANIZATION + "/groups/{group}").openTo(Scope.GROUP_MINT_TOKEN),
        Mint.class,
        (account, call, body) -> forGroup(account, call, terms(call, body)));
    routes.forOperator(
        mint(ADMIN + "/organizations/{org}/databases/{name}"),
        call ->
            management
                .accounts()
                .identify(call.get("org"))
                .thenCompose(account -> forDatabase(account, call, terms(call))));
  }

  private static Endpoint mint(String owner) {
    return Endpoint.post(owner + "/auth/tokens")
        .taking("authorization", "expiration", "foreign_keys")
        .with(Trait.HARMLESS);
  }

  private CompletableFuture<?> forDatabase(Claims.Api account, ApiCall call, TokenTerms terms) {
    Databases databases = management.databases();
    return databases
        .describe(account, call.get("name"))
        .thenApply(
            object -> ApiJson.object("jwt", databases.token(account, object.getDatabase(), terms)));
  }

  private CompletableFuture<?> forGroup(Claims.Api account, ApiCall call, TokenTerms terms) {
    return management
        .groups()
        .token(account, call.get("group"), terms)
        .thenApply(jwt -> ApiJson.object("jwt", jwt));
  }

  private TokenTerms terms(ApiCall call, Mint body) {
    List<@Nullable Permission> permissions = body.fineGrainedPermissions();
    return permissions == null ? terms(call) : terms(call).limitedTo(Permission.sum(permissions));
  }

  private TokenTerms terms(ApiCall call) {
    TokenTerms terms =
        TokenTerms.parse(
            call.parameter("authorization", "full-access"), call.parameter("expiration", "never"));
    return switch (call.parameter("foreign_keys", "on")) {
      case "on" -> terms;
      case "off" -> {
        if (context.level().get() < KEYS_OFF_LEVEL) {
          throw Code.BAD_REQUEST.because(
              "a token cannot have foreign_keys=off until the operator has finalized the fleet's"
                  + " upgrade");
        }
        yield terms.withForeignKeysOff();
      }
      default -> throw Code.BAD_REQUEST.because("foreign_keys must be on or off");
    };
  }
}
