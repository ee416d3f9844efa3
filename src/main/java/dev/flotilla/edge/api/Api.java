package dev.flotilla.edge.api;

import dev.flotilla.edge.Edge;
import dev.flotilla.edge.http.Budget;
import dev.flotilla.edge.http.Request;
import dev.flotilla.edge.http.Service;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.transport.Network.Handler;

/** Every URL that an edge serves. */
public final class Api implements Service {
  private final Budget budget;
  private final HranaEndpoints hrana;
  private final Routes routes;

  public Api(NodeContext context, Edge edge) {
    Urls urls = new Urls(edge.settings());
    this.budget = new Budget(context);
    this.hrana = new HranaEndpoints(context, edge.queries(), urls, budget);
    this.routes = new Routes(edge.management(), budget, new Auditor(context));
    new ConsoleFiles(context).addTo(routes);
    new WatchApi(context, edge.management()).addTo(routes);
    new SearchApi(edge.management()).addTo(routes);
    new OperatorApi(edge.management()).addTo(routes);
    new MoveApi(edge.management()).addTo(routes);
    new NodeApi(edge.management()).addTo(routes);
    new AccountApi(edge.management()).addTo(routes);
    new ApiTokenApi(edge.management()).addTo(routes);
    new DatabaseApi(edge.management(), urls).addTo(routes);
  }

  @Override
  public Handler accept(Request request) {
    return hrana.accept(request).orElseGet(() -> routes.accept(request));
  }

  @Override
  public Budget budget() {
    return budget;
  }
}
