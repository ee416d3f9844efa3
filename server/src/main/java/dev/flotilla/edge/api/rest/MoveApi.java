package dev.flotilla.edge.api.rest;

import static dev.flotilla.edge.api.route.Routes.ADMIN;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import dev.flotilla.auth.Claims;
import dev.flotilla.edge.api.route.ApiCall;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.api.route.Fields;
import dev.flotilla.edge.api.route.Routes;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.wire.catalog.Database;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The operator's calls that move a database to another shard, and follow the move. */
public final class MoveApi {
  record Move(Fields.Count shard) {}

  private static final String PATH = ADMIN + "/organizations/{org}/databases/{name}/move";

  private final Management management;

  public MoveApi(Management management) {
    this.management = management;
  }

  public void addTo(Routes routes) {
    routes.forOperator(Endpoint.post(PATH), Move.class, this::start);
    routes.forOperator(
        Endpoint.get(PATH),
        call -> answer(call, it -> management.databases().watchMove(it, call.get("name"))));
  }

  private CompletableFuture<?> start(ApiCall call, Move body) {
    int shard = Ints.saturatedCast(body.shard().value());
    return answer(
        call, it -> management.databases().move(it, call.get("name"), shard, call.deadline()));
  }

  private CompletableFuture<?> answer(
      ApiCall call, Function<Claims.Api, CompletableFuture<Database>> ask) {
    return management
        .accounts()
        .identify(call.get("org"))
        .thenCompose(ask)
        .thenApply(MoveApi::view);
  }

  private static ObjectNode view(Database database) {
    return ApiJson.object()
        .put("id", database.getRoute().getId())
        .put("shard", database.getRoute().getShard())
        .put("moving_to", database.hasMovingTo() ? database.getMovingTo().getShard() : null)
        .put("called_off", Strings.emptyToNull(database.getMoveCalledOff()));
  }
}
