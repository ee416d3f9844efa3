package dev.flotilla.edge.api.rest;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.auth.Claims;
import dev.flotilla.auth.Scope;
import dev.flotilla.edge.api.route.ApiCall;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.api.route.Endpoint.Trait;
import dev.flotilla.edge.api.route.Routes;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.pages.Page;
import dev.flotilla.wire.copy.CheckpointList;
import dev.flotilla.wire.pages.Checkpoint;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The calls about a database's checkpoints. */
public final class CheckpointApi {
  record Create(String name) {}

  private static final String CHECKPOINTS = Routes.ORGANIZATION + "/databases/{name}/checkpoints";

  private final Management management;

  public CheckpointApi(Management management) {
    this.management = management;
  }

  public void addTo(Routes routes) {
    routes.forAccount(
        Endpoint.post(CHECKPOINTS).with(Trait.SLOW).openTo(Scope.DB_CONFIGURE),
        Create.class,
        this::create);
    routes.forAccount(Endpoint.get(CHECKPOINTS).openTo(Scope.READ), this::list);
    routes.forAccount(
        Endpoint.delete(CHECKPOINTS + "/{checkpoint}").with(Trait.SLOW).openTo(Scope.DB_CONFIGURE),
        this::delete);
  }

  private CompletableFuture<?> create(Claims.Api account, ApiCall call, Create body) {
    return management
        .checkpoints()
        .create(account, call.get("name"), body.name(), call.deadline())
        .thenApply(made -> ApiJson.object("checkpoint", view(made)));
  }

  private CompletableFuture<?> list(Claims.Api account, ApiCall call) {
    return all(account, call.get("name"))
        .thenApply(
            all -> ApiJson.object("checkpoints", all.stream().map(CheckpointApi::view).toList()));
  }

  private CompletableFuture<List<Checkpoint>> all(Claims.Api account, String database) {
    return management
        .checkpoints()
        .list(account, database)
        .thenApply(CheckpointList::getCheckpointsList);
  }

  private CompletableFuture<?> delete(Claims.Api account, ApiCall call) {
    String name = call.get("checkpoint");
    return management
        .checkpoints()
        .delete(account, call.get("name"), name, call.deadline())
        .thenApply(_ -> ApiJson.object("checkpoint", name));
  }

  private static ObjectNode view(Checkpoint checkpoint) {
    return ApiJson.object()
        .put("name", checkpoint.getName())
        .put("created_at", Views.time(checkpoint.getCreatedAtMillis()))
        .put("storage_bytes", (long) checkpoint.getKeptPages() * Page.BYTES);
  }
}
