package dev.flotilla.edge.api.route;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.audit.AuditLog;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.http.RequestHead;
import dev.flotilla.edge.http.RequestLog;
import dev.flotilla.edge.http.Response;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Failure;
import dev.flotilla.wire.audit.AuditEntry;
import dev.flotilla.wire.audit.Caller;
import io.micrometer.core.instrument.Counter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts management calls on the audit list, whatever their outcome. */
public final class Auditor {
  private static final Logger LOG = LoggerFactory.getLogger(Auditor.class);

  /** The only fields of a body that are kept, and only if they look like names or numbers. */
  private static final Set<String> DETAILS =
      Set.of(
          "name",
          "slug",
          "group",
          "location",
          "shard",
          "site",
          "host",
          "drain",
          "storage_limit_bytes",
          "history_seconds",
          "size_limit",
          "expiration",
          "prefix",
          "block_reads",
          "block_writes",
          "accept_pushes",
          "read_regions",
          "delete_protection",
          "requests_per_second",
          "request_millis",
          "quota.rows_read",
          "quota.rows_written",
          "quota.cpu_ms",
          "quota.egress_bytes",
          "quota",
          "suspended",
          "region",
          "source",
          "checkpoint",
          "organization",
          "to",
          "accept_data_loss",
          "accept_older",
          "discard_backup",
          "select.group",
          "select.prefix",
          "select.names",
          "read_only",
          "dry_run",
          "if_user_version",
          "canary",
          "max_failures");

  /** Of a field that is a list. */
  private static final int MAX_ELEMENTS = 8;

  private static final List<String> PARAMETERS = List.of("authorization", "expiration", "force");

  private final Edge edge;
  private final NodeContext context;
  private final AuditLog log;
  private final Counter calls;

  public Auditor(Edge edge) {
    this.edge = edge;
    this.context = edge.context();
    this.log = AuditLog.ofCalls(context, edge.shards());
    this.calls = context.metrics().counter("flotilla.edge.management.calls");
  }

  /** The same handler, audited. */
  Routes.Handler watch(Routes.Handler handler) {
    return call -> {
      Routes.Admitted admitted;
      try {
        admitted = handler.admit(call);
      } catch (Failure refusal) {
        return _ -> {
          describe(call, ByteString.EMPTY);
          return () -> completedFuture(record(call, Response.of(refusal)));
        };
      }
      return body -> {
        describe(call, body);
        Supplier<CompletableFuture<Response>> respond = admitted.read(body);
        return () ->
            completedFuture(respond)
                .thenCompose(Supplier::get)
                .exceptionally(thrown -> Response.of(Failure.of(thrown)))
                .thenApply(response -> record(call, response))
                .thenCompose(this::onceSaved);
      };
    };
  }

  /** No crash may leave a confirmed change off the list. */
  private CompletableFuture<Response> onceSaved(Response response) {
    return response.status() < 300
        ? log.save().thenApply(_ -> response)
        : completedFuture(response);
  }

  /** Notes all that the request itself says, on its connection's loop. */
  private void describe(ApiCall call, ByteString body) {
    RequestHead request = call.request();
    AuditEntry.Builder entry =
        call.audit()
            .setAddress(
                edge.settings()
                    .trustedProxies()
                    .callerOf(request.address(), request.list("x-forwarded-for")))
            .setMethod(request.method())
            .setPath(request.safePath(this::isShown));
    addDetails(entry, request, body);
  }

  private Response record(ApiCall call, Response response) {
    AuditEntry.Builder entry = call.audit().setStatus(response.status());
    if (entry.getRequestId().isEmpty()) {
      entry.setRequestId(RequestLog.newId(context, call.request()));
    }
    RequestLog.label(response, entry.getRequestId());
    String organization =
        entry.getOrganization().isEmpty()
            ? call.placeholders().getOrDefault("org", entry.getDetailsOrDefault("slug", ""))
            : entry.getOrganization();
    log.add(entry.setOrganization(isShown(organization) ? organization : ""));
    calls.increment();
    if (entry.getCaller() == Caller.OPERATOR) {
      LOG.atInfo()
          .addKeyValue("request_id", entry.getRequestId())
          .addKeyValue("method", entry.getMethod())
          .addKeyValue("path", entry.getPath())
          .addKeyValue("status", entry.getStatus())
          .log("An operator's call");
    }
    return response;
  }

  private void addDetails(AuditEntry.Builder entry, RequestHead request, ByteString body) {
    try {
      for (String parameter : PARAMETERS) {
        request.parameter(parameter).ifPresent(value -> addDetail(entry, parameter, value));
      }
      if (!body.isEmpty()) {
        addFields(entry, ApiJson.parse(body));
      }
    } catch (Failure malformed) {
      entry.putDetails("malformed", "true");
    }
  }

  private void addFields(AuditEntry.Builder entry, JsonNode fields) {
    for (Map.Entry<String, JsonNode> field : fields.properties()) {
      JsonNode value = field.getValue();
      if (field.getKey().equals("seed")) {
        addDetail(entry, "seed", value.path("name").asText(value.path("value").asText()));
      } else if (value.isObject()) {
        value
            .properties()
            .forEach(it -> addField(entry, field.getKey() + "." + it.getKey(), it.getValue()));
      } else {
        addField(entry, field.getKey(), value);
      }
    }
  }

  private void addField(AuditEntry.Builder entry, String name, JsonNode value) {
    if (DETAILS.contains(name)) {
      addDetail(entry, name, value.asText());
      for (int i = 0; value.isArray() && i < Math.min(value.size(), MAX_ELEMENTS); i++) {
        addDetail(entry, name + "." + i, value.get(i).asText());
      }
    }
  }

  /** A name may be a hash, and so look like one of the fleet's secrets. */
  private boolean isShown(String text) {
    return RequestHead.isPlain(text)
        || (RequestHead.isLikeSecret(text)
            && !edge.management().isOperator(text)
            && !edge.settings().isSecret(text));
  }

  private void addDetail(AuditEntry.Builder entry, String name, String value) {
    if (isShown(value)) {
      entry.putDetails(name, value);
    }
  }
}
