package dev.flotilla.edge.api.live;

import dev.flotilla.edge.ClientLoop;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.http.Budget;
import dev.flotilla.edge.http.RequestHead;
import dev.flotilla.edge.http.Service;
import dev.flotilla.edge.http.Service.Handler;
import dev.flotilla.edge.http.Shortcut;
import dev.flotilla.edge.http.parse.Head;
import dev.flotilla.edge.live.EventIds;
import dev.flotilla.edge.operation.OperationCache;
import dev.flotilla.edge.operation.SignIns;
import dev.flotilla.edge.query.InsightReports;
import dev.flotilla.edge.sync.Syncs;
import dev.flotilla.transfer.Transfers;
import org.jspecify.annotations.Nullable;

/**
 * Adds the URLs by which clients follow a database, and end users call it, to the rest, for one
 * client loop.
 */
public final class LiveApi implements Service {
  private final Service rest;
  private final DatabaseRoutes routes;
  private final OperationShortcut calls;

  public LiveApi(
      Service rest,
      Edge edge,
      ClientLoop clientLoop,
      Transfers transfers,
      OperationCache operations,
      SignIns signIns) {
    this.rest = rest;
    this.routes = new DatabaseRoutes(edge);
    EventIds ids = new EventIds(edge.context(), edge.settings().tokenSecrets().getFirst());
    new ChangesApi(edge.subscriptions(), ids, clientLoop.bridge()).addTo(routes);
    new SyncApi(edge.context(), new Syncs(edge, transfers), clientLoop).addTo(routes);
    OperationApi endUsers = new OperationApi(clientLoop, operations, signIns);
    endUsers.addTo(routes);
    this.calls = new OperationShortcut(endUsers, routes);
    new InsightsApi(new InsightReports(edge.queries()), edge.budget(), clientLoop.bridge())
        .addTo(routes);
  }

  @Override
  public Handler accept(RequestHead request) {
    return routes.accept(request).orElseGet(() -> rest.accept(request));
  }

  @Override
  public @Nullable Shortcut shortcut(Head head, Shortcut.Responder responder) {
    Shortcut query = rest.shortcut(head, responder);
    return query == null ? calls.find(head, responder) : query;
  }

  @Override
  public @Nullable Refuser refuser(RequestHead request) {
    return rest.refuser(request);
  }

  @Override
  public Budget budget() {
    return rest.budget();
  }
}
