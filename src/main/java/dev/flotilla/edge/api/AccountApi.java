package dev.flotilla.edge.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.auth.Claims;
import dev.flotilla.edge.http.Json;
import dev.flotilla.edge.manage.Groups;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.wire.catalog.Group;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An account's calls about itself, its groups and the locations that they can have. */
final class AccountApi {
  private final Management management;
  private final Groups groups;

  AccountApi(Management management) {
    this.management = management;
    this.groups = management.groups();
  }

  void addTo(Routes routes) {
    routes.addForAnyAccount("GET /v1/locations", (_, _, _) -> locations());
    routes.addForAnyAccount("GET /v1/organizations", (account, _, _) -> listOwn(account));
    routes.addForAccount("GET", "", (account, _, _) -> get(account));
    routes.addForAccount("GET", "/usage", (account, _, _) -> usage(account));
    routes.addForAccount("GET", "/groups", (account, _, _) -> listGroups(account));
    routes.addTimed(
        "POST",
        "/groups",
        (account, _, body) ->
            view(groups.create(account, body.string("name"), body.string("location", ""))));
    routes.addForAccount(
        "GET",
        "/groups/{group}",
        (account, call, _) -> view(groups.get(account, call.get("group"))));
    routes.addTimed(
        "DELETE",
        "/groups/{group}",
        (account, call, _) -> view(groups.delete(account, call.get("group"))));
    routes.addForAccount(
        "POST", "/groups/{group}/auth/tokens", (account, call, _) -> mint(account, call));
    routes.addForAccount(
        "POST",
        "/groups/{group}/auth/rotate",
        (account, call, _) ->
            groups.rotate(account, call.get("group")).thenApply(_ -> Json.object()));
  }

  private CompletableFuture<?> locations() {
    return completedFuture(Json.object("locations", management.fleet().locations()));
  }

  private CompletableFuture<?> listOwn(Claims.Api account) {
    return management
        .accounts()
        .get(account.slug())
        .thenApply(own -> Json.object("organizations", List.of(Views.account(own))));
  }

  private CompletableFuture<?> get(Claims.Api account) {
    return management
        .accounts()
        .get(account.slug())
        .thenApply(own -> Json.object("organization", Views.account(own)));
  }

  private CompletableFuture<?> usage(Claims.Api account) {
    return management
        .accounts()
        .usage(account)
        .thenApply(usage -> Json.object("organization", Json.object("usage", Views.usage(usage))));
  }

  private CompletableFuture<?> listGroups(Claims.Api account) {
    return groups
        .list(account)
        .thenApply(all -> Json.object("groups", all.stream().map(Views::group).toList()));
  }

  private CompletableFuture<?> mint(Claims.Api account, Call call) {
    return groups
        .token(account, call.get("group"), call.terms())
        .thenApply(jwt -> Json.object("jwt", jwt));
  }

  private static CompletableFuture<?> view(CompletableFuture<Group> group) {
    return group.thenApply(found -> Json.object("group", Views.group(found)));
  }
}
