package dev.flotilla.edge.api.rest;

import static com.google.common.base.Strings.nullToEmpty;
import static dev.flotilla.edge.api.route.Routes.ORGANIZATION;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.annotation.JsonAlias;
import dev.flotilla.auth.Claims;
import dev.flotilla.edge.api.route.ApiCall;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.api.route.Fields;
import dev.flotilla.edge.api.route.Routes;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.manage.Groups;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.runtime.Failure.Code;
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
    routes.forAccount(Endpoint.get("/v1/locations"), (_, _) -> locations());
    routes.forAccount(Endpoint.get("/v1/organizations"), (account, _) -> listOwn(account));
    routes.forAccount(Endpoint.get(ORGANIZATION), (account, _) -> get(account));
    routes.forAccount(Endpoint.patch(ORGANIZATION), Settings.class, this::configure);
    routes.forAccount(Endpoint.get(GROUPS), (account, _) -> listGroups(account));
    routes.forAccount(Endpoint.post(GROUPS), NewGroup.class, this::createGroup);
    routes.forAccount(
        Endpoint.get(GROUP), (account, call) -> view(groups.get(account, call.get("group"))));
    routes.forAccount(
        Endpoint.delete(GROUP),
        (account, call) -> view(groups.delete(account, call.get("group"), call.deadline())));
    routes.forAccount(
        Endpoint.post(GROUP + "/auth/rotate"),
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
        .thenApply(own -> ApiJson.object("organizations", List.of(Views.account(own))));
  }

  private CompletableFuture<?> get(Claims.Api account) {
    return management
        .accounts()
        .get(account)
        .thenApply(own -> ApiJson.object("organization", Views.account(own)));
  }

  private CompletableFuture<?> configure(Claims.Api account, ApiCall call, Settings body) {
    management.checkPushSetting(body.acceptPushes());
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
        .thenApply(all -> ApiJson.object("groups", all.stream().map(Views::group).toList()));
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
