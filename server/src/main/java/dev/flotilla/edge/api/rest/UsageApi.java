package dev.flotilla.edge.api.rest;

import static dev.flotilla.edge.api.route.Routes.ORGANIZATION;
import static java.util.Comparator.comparingLong;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import dev.flotilla.auth.Claims;
import dev.flotilla.auth.Scope;
import dev.flotilla.catalog.Reaches;
import dev.flotilla.edge.api.route.ApiCall;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.api.route.Routes;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.locate.Names;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.usage.Usages;
import dev.flotilla.wire.catalog.Reach;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.shard.ObjectInfo;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Breakdown;
import dev.flotilla.wire.usage.BreakdownQuery;
import dev.flotilla.wire.usage.BreakdownQuery.Order;
import dev.flotilla.wire.usage.DatabaseUsage;
import dev.flotilla.wire.usage.SlowStatement;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The calls that say what an account, a group or a database has used. */
public final class UsageApi {
  private static final int MAX_LISTED = 10_000;
  private static final double NANOS_PER_MILLI = 1e6;

  private final Management management;

  public UsageApi(Management management) {
    this.management = management;
  }

  public void addTo(Routes routes) {
    routes.forAccount(inPeriod("/usage").taking("prefix"), this::ofAccount);
    routes.forAccount(inPeriod("/groups/{group}/usage").taking("prefix"), this::ofGroup);
    routes.forAccount(inPeriod("/databases/{name}/usage"), this::ofDatabase);
    routes.forAccount(
        inPeriod("/usage/databases").taking("group", "prefix", "order", "limit", "cursor"),
        this::byDatabase);
    routes.forAccount(
        Endpoint.get(ORGANIZATION + "/usage/statements")
            .taking("database", "prefix", "limit")
            .openTo(Scope.READ),
        this::slowest);
  }

  private static Endpoint inPeriod(String path) {
    return Endpoint.get(ORGANIZATION + path).taking("from", "to").openTo(Scope.READ);
  }

  private CompletableFuture<?> ofAccount(Claims.Api account, ApiCall call) {
    Period period = Period.of(call);
    Reach reach = Filters.reach(account, call);
    if (!Reaches.isWhole(reach)) {
      return breakdown(query(account, reach, period).setLimit(1))
          .thenApply(found -> ApiJson.object("organization", sum(found, reach, period)));
    }
    var usage =
        period.equals(Period.ALWAYS)
            ? management.accounts().usage(account)
            : management.bills().ofAccount(period.query(account));
    return usage.thenApply(counted -> ApiJson.object("organization", period.view(counted)));
  }

  /** A group that has been deleted is known by its databases. */
  private CompletableFuture<?> ofGroup(Claims.Api account, ApiCall call) {
    Period period = Period.of(call);
    String group = Names.check("a group's name", call.get("group"));
    Reach reach = Filters.reach(account, call);
    return breakdown(query(account, reach, period).setGroup(group).setLimit(1))
        .thenCompose(found ->
            found.getFirstCount() > 0 || found.hasFolded()
                ? completedFuture(found)
                : management.groups().get(account, group).thenApply(_ -> found))
        .thenApply(found -> ApiJson.object("group", sum(found, reach, period).put("name", group)));
  }

  private CompletableFuture<?> ofDatabase(Claims.Api account, ApiCall call) {
    Period period = Period.of(call);
    String name = call.get("name");
    CompletableFuture<ObjectInfo> live = management.databases().describe(account, name);
    if (period.equals(Period.ALWAYS)) {
      return live.thenApply(it -> view(it.getDatabase().getRoute().getId(), it.getUsage(), period));
    }
    BreakdownQuery query =
        query(account, account.reach(), period).setName(name).setLimit(MAX_LISTED).build();
    return live.thenApply(object -> Optional.of(object.getDatabase().getRoute()))
        .exceptionallyCompose(thrown ->
            Failure.of(thrown).code() == Code.NOT_FOUND
                ? completedFuture(Optional.empty())
                : failedFuture(thrown))
        .thenCompose(route -> ofName(query, route, period));
  }

  /** The live database's usage, or else that of the last to have had the name in the period. */
  private CompletableFuture<ObjectNode> ofName(
      BreakdownQuery query, Optional<Route> live, Period period) {
    return management
        .bills()
        .breakdown(query, live.map(route -> Set.of(route.getShard())).orElse(Set.of()))
        .thenApply(found ->
            found.getFirstList().stream()
                .filter(it -> live.isEmpty() || live.get().getId().equals(it.getId()))
                .max(comparingLong(DatabaseUsage::getCreatedAtMillis))
                .map(it -> view(it.getId(), it.getUsage(), period))
                .or(() -> live.map(route -> view(route.getId(), Usages.NONE, period)))
                .orElseThrow(() ->
                    Code.NOT_FOUND.because(
                        "no database was named "
                            + query.getName()
                            + " in that period, or its usage has been folded into its group's")));
  }

  private CompletableFuture<?> byDatabase(Claims.Api account, ApiCall call) {
    Period period = Period.of(call);
    int limit = call.limit(MAX_LISTED);
    Reach reach = Filters.reach(account, call);
    BreakdownQuery.Builder query =
        query(account, reach, period).setOrder(order(call)).setLimit(limit + 1);
    call.parameter("group").ifPresent(account.powers()::checkWithin);
    call.parameter("group").ifPresent(it -> query.setGroup(Names.check("a group's name", it)));
    call.parameter("cursor").ifPresent(it -> query.setAfter(after(it, query.getOrder())));
    return breakdown(query)
        .thenApply(found -> {
          List<DatabaseUsage> page = found.getFirstList().stream().limit(limit).toList();
          boolean goesOn = query.getOrder() == Order.NAME && found.getFirstCount() > limit;
          return sum(found, reach, period)
              .putPOJO("databases", page.stream().map(UsageApi::view).toList())
              .putPOJO(
                  "folded",
                  found.hasFolded() && reach.getPrefix().isEmpty()
                      ? Views.usage(found.getFolded())
                      : null)
              .put(
                  "next_cursor",
                  goesOn ? page.getLast().getName() + "." + page.getLast().getId() : null);
        });
  }

  private CompletableFuture<?> slowest(Claims.Api account, ApiCall call) {
    String database = call.parameter("database").map(it -> Names.check("database", it)).orElse("");
    Reach reach = Filters.reach(account, call);
    return management
        .bills()
        .slowest(Period.ALWAYS.query(account), reach, database, call.limit())
        .thenApply(
            found -> ApiJson.object("statements", found.stream().map(UsageApi::view).toList()));
  }

  private CompletableFuture<Breakdown> breakdown(BreakdownQuery.Builder query) {
    return management.bills().breakdown(query.build());
  }

  private static BreakdownQuery.Builder query(Claims.Api account, Reach reach, Period period) {
    return BreakdownQuery.newBuilder()
        .setPeriod(period.query(account))
        .setGroup(reach.getGroup())
        .setGroupId(reach.getGroupId())
        .setPrefix(reach.getPrefix());
  }

  private static ObjectNode sum(Breakdown found, Reach reach, Period period) {
    ObjectNode view = period.view(found.getSum());
    return Reaches.isWhole(reach) ? view : view.put("complete", !found.getIncomplete());
  }

  private static Order order(ApiCall call) {
    return switch (call.parameter("order", "name")) {
      case "name" -> Order.NAME;
      case "writes" -> Order.WRITES;
      case "rows_written" -> Order.ROWS_WRITTEN;
      case "rows_read" -> Order.ROWS_READ;
      case "requests" -> Order.REQUESTS;
      case "cpu_ms" -> Order.CPU;
      case "egress_bytes" -> Order.EGRESS_BYTES;
      case "storage_bytes" -> Order.STORAGE_BYTES;
      case "history_bytes" -> Order.HISTORY_BYTES;
      default ->
          throw Code.BAD_REQUEST.because(
              "order must be name, writes, rows_written, rows_read, requests, cpu_ms,"
                  + " egress_bytes, storage_bytes or history_bytes");
    };
  }

  /** Counts change between pages, so only the order of names has a cursor. */
  private static DatabaseUsage.Builder after(String cursor, Order order) {
    List<String> parts = Splitter.on('.').splitToList(cursor);
    if (parts.size() != 2 || order != Order.NAME) {
      throw Code.BAD_REQUEST.because("cursor must be the next_cursor of an earlier page by name");
    }
    return DatabaseUsage.newBuilder().setName(parts.getFirst()).setId(parts.getLast());
  }

  /** Turso's client reads {@code usage}, and its OpenAPI file says {@code total}. */
  private static ObjectNode view(String id, Usage usage, Period period) {
    return ApiJson.object(
        "database",
        period
            .view(usage)
            .put("uuid", id)
            .putPOJO("total", Views.usage(usage))
            .putPOJO("instances", List.of()));
  }

  private static ObjectNode view(DatabaseUsage database) {
    return ApiJson.object()
        .put("uuid", database.getId())
        .put("name", database.getName())
        .put("group", database.getGroup())
        .put("created_at", Views.time(database.getCreatedAtMillis()))
        .put("deleted", database.getDeleted())
        .putPOJO("usage", Views.usage(database.getUsage()));
  }

  private static ObjectNode view(SlowStatement statement) {
    return ApiJson.object()
        .put("database", statement.getDatabase())
        .put("sql", statement.getSql())
        .put("runs", statement.getRuns())
        .put("longest_ms", statement.getLongestNanos() / NANOS_PER_MILLI)
        .put("total_ms", statement.getTotalNanos() / NANOS_PER_MILLI)
        .put("rows_read", statement.getRowsRead())
        .put("last_at", Views.time(statement.getLastAtMillis()));
  }
}
