package dev.flotilla.edge.api.rest;

import static dev.flotilla.edge.api.route.Routes.ADMIN;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.api.route.Routes;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.manage.BusiestDatabases;
import dev.flotilla.edge.manage.BusiestDatabases.Row;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.wire.status.BusyDatabase;
import dev.flotilla.wire.status.DatabaseWaits;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The operator's call that names the fleet's busiest databases. */
public record BusiestApi(Management management) {
  public void addTo(Routes routes) {
    routes.forOperator(
        Endpoint.get(ADMIN + "/busiest"),
        _ -> management.fleet().status().thenCompose(status -> view(status.busiest())));
  }

  private CompletableFuture<ObjectNode> view(BusiestDatabases busiest) {
    Stream<Row> all = Stream.concat(busiest.byRequests().stream(), busiest.byCpu().stream());
    return management
        .finder()
        .slugs(all.map(row -> row.database().getAccount()))
        .thenApply(slugs ->
            ApiJson.object("by_requests", view(busiest.byRequests(), slugs))
                .putPOJO("by_cpu", view(busiest.byCpu(), slugs)));
  }

  private static List<ObjectNode> view(List<Row> rows, Map<Long, String> slugs) {
    return rows.stream().map(row -> view(row, slugs)).toList();
  }

  private static ObjectNode view(Row row, Map<Long, String> slugs) {
    BusyDatabase database = row.database();
    DatabaseWaits waits = row.waits();
    boolean isSampled = waits.getWaiting() + waits.getAnswered() > 0;
    return ApiJson.object()
        .put("organization", Strings.emptyToNull(slugs.get(database.getAccount())))
        .put("name", database.getName())
        .put("id", database.getId())
        .put("shard", database.getShard())
        .put("leader", row.leader())
        .put("requests_per_second", round(database.getRequestsPerSecond()))
        .put("busy_cores", round(database.getBusyCores()))
        .put("waiting_queries", waits.getWaiting())
        .put(
            "mean_wait_millis",
            waits.getAnswered() == 0
                ? null
                : round(waits.getAnsweredMillis() / waits.getAnswered()))
        .put("longest_wait_millis", isSampled ? round(waits.getLongestMillis()) : null);
  }

  private static Double round(double value) {
    return Math.round(value * 1_000) / 1_000.0;
  }
}
