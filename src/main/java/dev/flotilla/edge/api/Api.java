package dev.flotilla.edge.api;

import dev.flotilla.edge.Front;
import dev.flotilla.runtime.Bridge;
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
  private final Bridge bridge;

  /** Make it on the node's loop. It is then used on the front's. */
  public Api(Edge edge, Front front) {
    this(edge, front, routes(edge));
  }

  public Api(Edge edge, Front front, Api sibling) {
    this(edge, front, sibling.routes);
  }

  private Api(Edge edge, Front front, Routes routes) {
    this.budget = new Budget(front.context());
    this.bridge = front.bridge();
    this.hrana = new HranaEndpoints(front, new Urls(edge.settings()), budget);
    this.routes = routes;
  }

  private static Routes routes(Edge edge) {
    NodeContext context = edge.context();
    Urls urls = new Urls(edge.settings());
    Routes routes = new Routes(edge.management(), new Auditor(context));
    new ConsoleFiles(context).addTo(routes);
    new WatchApi(context, edge.management()).addTo(routes);
    new SearchApi(edge.management()).addTo(routes);
    new OperatorApi(edge.management()).addTo(routes);
    new MoveApi(edge.management()).addTo(routes);
    new NodeApi(edge.management()).addTo(routes);
    new AccountApi(edge.management()).addTo(routes);
    new ApiTokenApi(edge.management()).addTo(routes);
    new DatabaseApi(edge.management(), urls).addTo(routes);
    return routes;
  }

  @Override
  public Handler accept(Request request) {
    return hrana.accept(request).orElseGet(() -> routes.accept(request, budget, bridge));
  }

  @Override
  public Budget budget() {
    return budget;
  }
}
