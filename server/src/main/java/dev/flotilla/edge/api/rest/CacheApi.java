package dev.flotilla.edge.api.rest;

import static dev.flotilla.edge.api.route.Routes.ADMIN;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.edge.Edge;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.api.route.Routes;
import dev.flotilla.edge.http.ApiJson;
import java.util.concurrent.CompletableFuture;

/** Lets an operator rehearse cold caches, without restarting an edge that may also be a host. */
public final class CacheApi {
  private final Edge edge;
  private final Runnable forgetEndpoints;

  public CacheApi(Edge edge, Runnable forgetEndpoints) {
    this.edge = edge;
    this.forgetEndpoints = forgetEndpoints;
  }

  public void addTo(Routes routes) {
    routes.forOperator(Endpoint.delete(ADMIN + "/caches"), _ -> empty());
  }

  private CompletableFuture<?> empty() {
    edge.forgetRoutesAndTokens();
    forgetEndpoints.run();
    return completedFuture(ApiJson.object());
  }
}
