package dev.flotilla.edge.api;

import dev.flotilla.edge.ClientLoop;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.api.hrana.HranaEndpoints;
import dev.flotilla.edge.api.hrana.KnownEndpoints;
import dev.flotilla.edge.api.rest.AccountApi;
import dev.flotilla.edge.api.rest.ApiTokenApi;
import dev.flotilla.edge.api.rest.BusiestApi;
import dev.flotilla.edge.api.rest.CacheApi;
import dev.flotilla.edge.api.rest.CheckpointApi;
import dev.flotilla.edge.api.rest.DatabaseApi;
import dev.flotilla.edge.api.rest.JobApi;
import dev.flotilla.edge.api.rest.MintApi;
import dev.flotilla.edge.api.rest.MoveApi;
import dev.flotilla.edge.api.rest.NodeApi;
import dev.flotilla.edge.api.rest.OperatorApi;
import dev.flotilla.edge.api.rest.SearchApi;
import dev.flotilla.edge.api.rest.UsageApi;
import dev.flotilla.edge.api.rest.WatchApi;
import dev.flotilla.edge.api.route.Auditor;
import dev.flotilla.edge.api.route.Callers;
import dev.flotilla.edge.api.route.Headers;
import dev.flotilla.edge.api.route.Routes;
import dev.flotilla.edge.api.route.Urls;
import dev.flotilla.edge.http.Budget;
import dev.flotilla.edge.http.RequestHead;
import dev.flotilla.edge.http.Service;
import dev.flotilla.edge.http.Shortcut;
import dev.flotilla.edge.http.parse.Head;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.transport.Network.Handler;
import org.jspecify.annotations.Nullable;

/** Every URL that an edge serves. */
public final class Api {
  private final KnownEndpoints known = new KnownEndpoints();
  private final Urls urls;
  private final Routes routes;

  /** Make it on the node's loop. */
  public Api(Edge edge) {
    NodeContext context = edge.context();
    context.memoryGuard().addCache(known::clear);
    this.urls = new Urls(edge.settings());
    this.routes =
        new Routes(
            new Callers(edge.management()),
            new Auditor(edge),
            edge.queries().deliveries.port.scheduler());
    new ConsoleFiles(context).addTo(routes);
    new WatchApi(context, edge.management(), edge.shards(), edge.queries().deliveries.port)
        .addTo(routes);
    new SearchApi(edge.management()).addTo(routes);
    new BusiestApi(edge.management()).addTo(routes);
    new OperatorApi(edge.management()).addTo(routes);
    new MoveApi(edge.management()).addTo(routes);
    new NodeApi(edge.management()).addTo(routes);
    new CacheApi(edge, known::clear).addTo(routes);
    new AccountApi(edge.management()).addTo(routes);
    new UsageApi(edge.management()).addTo(routes);
    new CheckpointApi(edge.management()).addTo(routes);
    new MintApi(edge.management(), edge.settings().jwksOrigins()).addTo(routes);
    new ApiTokenApi(edge.management()).addTo(routes);
    new JobApi(context, edge.management(), edge.shards(), edge.budget()).addTo(routes);
    new DatabaseApi(
            edge.management(), urls, edge.queries().deliveries.port.scheduler(), known::onGone)
        .addTo(routes);
  }

  /** The service for the connections of one client loop. */
  public Service at(ClientLoop clientLoop) {
    HranaEndpoints hrana = new HranaEndpoints(clientLoop, urls, known);
    return new Service() {
      @Override
      public Handler accept(RequestHead request) {
        if (request.method().equals("OPTIONS")) {
          return routes.acceptOptions(request, clientLoop);
        }
        Headers.refuseEncryption(request);
        return hrana.accept(request).orElseGet(() -> routes.accept(request, clientLoop));
      }

      @Override
      public @Nullable Shortcut shortcut(Head head, Shortcut.Responder responder) {
        return hrana.shortcut(head, responder);
      }

      @Override
      public @Nullable Refuser refuser(RequestHead request) {
        return hrana.refuser(request);
      }

      @Override
      public Budget budget() {
        return clientLoop.budget();
      }
    };
  }
}
