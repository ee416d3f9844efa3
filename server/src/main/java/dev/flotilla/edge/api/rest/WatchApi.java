package dev.flotilla.edge.api.rest;

import static dev.flotilla.edge.api.route.Routes.ADMIN;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import dev.flotilla.edge.api.route.ApiCall;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.api.route.Routes;
import dev.flotilla.edge.audit.AuditList;
import dev.flotilla.edge.audit.Backlogs;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.http.Response;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.QueryPort;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.audit.AuditEntry;
import dev.flotilla.wire.audit.AuditQuery;
import dev.flotilla.wire.audit.Caller;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The calls that show how the fleet is, and what has been done to it. */
public final class WatchApi {
  private final NodeContext context;
  private final Management management;
  private final ShardClient shards;
  private final Backlogs backlogs;
  private final QueryPort port;

  public WatchApi(NodeContext context, Management management, ShardClient shards, QueryPort port) {
    this.port = port;
    this.shards = shards;
    this.backlogs = new Backlogs(context);
    this.context = context;
    this.management = management;
  }

  public void addTo(Routes routes) {
    ObjectNode ok = ApiJson.object("ok", true);
    routes.forAnyone("/health", _ -> completedFuture(ok));
    routes.forAnyone(
        "/ready",
        _ ->
            management
                .fleet()
                .reachRouting()
                .thenRun(port::checkRoomForClients)
                .thenApply(_ -> ok));
    routes.forOperator(Endpoint.get(ADMIN + "/status"), this::status);
    routes.forOperator(
        Endpoint.get(ADMIN + "/audit")
            .taking("organization", "database", "method", "caller", "limit", "cursor"),
        this::audit);
    routes.forOperator(
        Endpoint.get(ADMIN + "/routes"),
        _ -> completedFuture(ApiJson.object("routes", routes.list())));
  }

  /** A large fleet's status is megabytes of JSON, so the loop neither writes nor packs it. */
  private CompletableFuture<Response> status(ApiCall call) {
    boolean gzip = call.request().acceptsGzip();
    return management
        .fleet()
        .status()
        .thenCompose(status ->
            context.offload(() -> gzip ? Response.gzippedJson(status) : Response.json(status)));
  }

  private CompletableFuture<?> audit(ApiCall call) {
    Long before = Longs.tryParse(call.parameter("cursor", Long.toString(Long.MAX_VALUE)));
    if (before == null) {
      throw Code.BAD_REQUEST.because("cursor must be the next_cursor of an earlier page");
    }
    AuditQuery.Builder query =
        AuditQuery.newBuilder()
            .setOrganization(call.parameter("organization", ""))
            .setDatabase(call.parameter("database", ""))
            .setMethod(call.parameter("method").map(WatchApi::method).orElse(""))
            .setBeforeMicros(before)
            .setLimit(call.limit());
    call.parameter("caller").map(WatchApi::caller).ifPresent(query::addCallers);
    return AuditList.read(context.loop(), shards, backlogs, query.build())
        .thenApply(WatchApi::view);
  }

  private static String method(String name) {
    if (!List.of("POST", "PUT", "PATCH", "DELETE").contains(name)) {
      throw Code.BAD_REQUEST.because("method must be POST, PUT, PATCH or DELETE");
    }
    return name;
  }

  private static Caller caller(String name) {
    return switch (name) {
      case "operator" -> Caller.OPERATOR;
      case "account" -> Caller.ACCOUNT;
      case "denied" -> Caller.DENIED;
      case "expiry" -> Caller.EXPIRY;
      default ->
          throw Code.BAD_REQUEST.because("caller must be operator, account, denied or expiry");
    };
  }

  private static ObjectNode view(AuditList list) {
    return ApiJson.object("entries", list.entries().stream().map(WatchApi::view).toList())
        .putPOJO("unreachable", list.unreachable().stream().map(it -> "shard " + it).toList())
        .putPOJO("unreported", list.unreported())
        .put(
            "lost_before",
            list.lostBeforeMillis() == 0 ? null : Views.time(list.lostBeforeMillis()))
        .put(
            "next_cursor",
            list.more() ? Long.toString(list.entries().getLast().getTimeMicros()) : null);
  }

  private static ObjectNode view(AuditEntry.Token token) {
    return ApiJson.object()
        .put("id", Long.toString(token.getSerial()))
        .put("name", Strings.emptyToNull(token.getName()));
  }

  private static ObjectNode view(AuditEntry entry) {
    return ApiJson.object()
        .put("time", Views.time(entry.getTimeMicros() / 1_000))
        .put("request_id", entry.getRequestId())
        .put("edge", entry.getEdge())
        .put("caller", Ascii.toLowerCase(entry.getCaller().name()))
        .putPOJO("api_token", entry.hasApiToken() ? view(entry.getApiToken()) : null)
        .put("address", entry.getAddress())
        .put("method", entry.getMethod())
        .put("path", entry.getPath())
        .put("organization", entry.getOrganization())
        .putPOJO("details", new TreeMap<>(entry.getDetailsMap()))
        .put("status", entry.getStatus());
  }
}
