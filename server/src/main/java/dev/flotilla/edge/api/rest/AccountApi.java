package dev.flotilla.edge.api.rest;

import static com.google.common.base.Strings.nullToEmpty;
import static dev.flotilla.auth.Scope.GROUP_CREATE;
import static dev.flotilla.auth.Scope.GROUP_DELETE;
import static dev.flotilla.auth.Scope.GROUP_ROTATE_CREDS;
import static dev.flotilla.auth.Scope.ORG_READ;
import static dev.flotilla.auth.Scope.READ;
import static dev.flotilla.edge.api.route.Routes.ORGANIZATION;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.auth.Claims;
import dev.flotilla.auth.Powers;
import dev.flotilla.catalog.Reaches;
import dev.flotilla.edge.api.route.ApiCall;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.api.route.Endpoint.Trait;
import dev.flotilla.edge.api.route.Fields;
import dev.flotilla.edge.api.route.Routes;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.manage.Groups;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.control.UpdateAccount;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An account's calls about itself, its groups and the locations that they can have. */
public final class AccountApi {
  /** Turso's CLI capitalizes the names, and asks for the latest version of libSQL. */
  record NewGroup(
      @JsonAlias("Name") String name,
      @JsonAlias("Location") @Nullable String location,
      @JsonAlias("Version") @Nullable String version,
      Fields.@Nullable Unused extensions) {}

  record Settings(Boolean acceptPushes) {}

  private static final String GROUPS = ORGANIZATION + "/groups";
  private static final String GROUP = GROUPS + "/{group}";

  private final Management management;
  private final Groups groups;

  public AccountApi(Management management) {
    this.management = management;
    this.groups = management.groups();
  }

  public void addTo(Routes routes) {
    routes.forAccount(Endpoint.get("/v1/locations").openTo(READ), (_, _) -> locations());
    routes.forAccount(
        Endpoint.get("/v1/organizations").with(Trait.UNSCOPED), (account, _) -> listOwn(account));
    routes.forAccount(
        Endpoint.get(ORGANIZATION).openTo(READ, ORG_READ), (account, _) -> get(account));
    routes.forAccount(Endpoint.patch(ORGANIZATION), Settings.class, this::configure);
    routes.forAccount(Endpoint.get(GROUPS).openTo(READ), (account, _) -> listGroups(account));
    routes.forAccount(
        Endpoint.post(GROUPS).openTo(GROUP_CREATE), NewGroup.class, this::createGroup);
    routes.forAccount(
        Endpoint.get(GROUP).openTo(READ),
        (account, call) -> view(groups.get(account, call.get("group"))));
    routes.forAccount(
        Endpoint.delete(GROUP).openTo(GROUP_DELETE),
        (account, call) -> view(groups.delete(account, call.get("group"), call.deadline())));
    routes.forAccount(
        Endpoint.post(GROUP + "/auth/rotate").openTo(GROUP_ROTATE_CREDS),
        (account, call) ->
            groups
                .rotate(account, call.get("group"), call.deadline())
                .thenApply(_ -> ApiJson.object()));
  }

  private CompletableFuture<?> locations() {
    return completedFuture(ApiJson.object("locations", management.fleet().locations()));
  }

  private CompletableFuture<?> listOwn(Claims.Api account) {
    return management
        .accounts()
        .get(account)
        .thenApply(own -> ApiJson.object("organizations", List.of(view(account, own))));
  }

  private CompletableFuture<?> get(Claims.Api account) {
    return management
        .accounts()
        .get(account)
        .thenApply(own -> ApiJson.object("organization", view(account, own)));
  }

  /** The account's limits and settings are only for a token that may read all of it. */
  private static ObjectNode view(Claims.Api caller, Account account) {
    Powers powers = caller.powers();
    return powers.allows(ORG_READ) || (powers.allows(READ) && Reaches.isWhole(powers.reach()))
        ? Views.account(account)
        : Views.account(account).retain("id", "slug", "name");
  }

  private CompletableFuture<?> configure(Claims.Api account, ApiCall call, Settings body) {
    UpdateAccount change =
        UpdateAccount.newBuilder()
            .setAccount(account.account())
            .setByTenant(account.isTenant())
            .setKeepStorageLimit(true)
            .setAcceptPushes(body.acceptPushes())
            .build();
    return management
        .accounts()
        .update(change, call.deadline())
        .thenApply(own -> ApiJson.object("organization", Views.account(own)));
  }

  private CompletableFuture<?> listGroups(Claims.Api account) {
    return groups
        .list(account)
        .thenApply(all ->
            ApiJson.object(
                "groups",
                all.stream()
                    .filter(it -> account.powers().seesGroup(it.getName()))
                    .map(Views::group)
                    .toList()));
  }

  private CompletableFuture<?> createGroup(Claims.Api account, ApiCall call, NewGroup body) {
    if (!List.of("", "latest").contains(nullToEmpty(body.version()))) {
      throw Code.BAD_REQUEST.because("\"version\" can only be latest");
    }
    return view(groups.create(account, body.name(), nullToEmpty(body.location()), call.deadline()));
  }

  private static CompletableFuture<?> view(CompletableFuture<Group> group) {
    return group.thenApply(found -> ApiJson.object("group", Views.group(found)));
  }
}
