package dev.flotilla.edge.api;

import static dev.flotilla.edge.api.Routes.ADMIN;
import static dev.flotilla.edge.api.Routes.ORGANIZATION;

import dev.flotilla.auth.Claims;
import dev.flotilla.auth.Terms;
import dev.flotilla.edge.api.Endpoint.Trait;
import dev.flotilla.edge.http.Json;
import dev.flotilla.edge.manage.Databases;
import dev.flotilla.edge.manage.Management;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The calls that mint tokens for queries. */
final class MintApi {
  record Mint(Fields.@Nullable Unused permissions) {}

  private final Management management;

  MintApi(Management management) {
    this.management = management;
  }

  void addTo(Routes routes) {
    routes.forAccount(
        mint(ORGANIZATION + "/databases/{name}"),
        Mint.class,
        (account, call, _) -> forDatabase(account, call));
    routes.forAccount(
        mint(ORGANIZATION + "/groups/{group}"),
        Mint.class,
        (account, call, _) -> forGroup(account, call));
    routes.forOperator(
        mint(ADMIN + "/organizations/{org}/databases/{name}"),
        call ->
            management
                .accounts()
                .identify(call.get("org"))
                .thenCompose(account -> forDatabase(account, call)));
  }

  private static Endpoint mint(String owner) {
    return Endpoint.post(owner + "/auth/tokens")
        .taking("authorization", "expiration")
        .with(Trait.HARMLESS);
  }

  private CompletableFuture<?> forDatabase(Claims.Api account, Call call) {
    Terms terms = terms(call);
    Databases databases = management.databases();
    return databases
        .describe(account, call.get("name"))
        .thenApply(
            object -> Json.object("jwt", databases.token(account, object.getDatabase(), terms)));
  }

  private CompletableFuture<?> forGroup(Claims.Api account, Call call) {
    return management
        .groups()
        .token(account, call.get("group"), terms(call))
        .thenApply(jwt -> Json.object("jwt", jwt));
  }

  private static Terms terms(Call call) {
    return Terms.parse(
        call.parameter("authorization", "full-access"), call.parameter("expiration", "never"));
  }
}
