package dev.flotilla.edge.api.live;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Ints;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.http.ApiJson;
import dev.flotilla.edge.http.Bridged;
import dev.flotilla.edge.http.Budget;
import dev.flotilla.edge.http.RequestHead;
import dev.flotilla.edge.http.Response;
import dev.flotilla.edge.http.Service.Handler;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.InsightReports;
import dev.flotilla.runtime.Bridge;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sql.resource.StatementCounts;
import dev.flotilla.wire.usage.Insight;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** Answers {@code GET /insights} below a database's URL. */
record InsightsApi(InsightReports reports, Budget budget, Bridge bridge) {
  /** For the full lists of a few hosts, and the request for their plans. */
  private static final int RESERVED_BYTES = 4 << 20;

  private static final double NANOS_PER_MILLI = 1e6;

  void addTo(DatabaseRoutes routes) {
    routes.add(
        Endpoint.get("/insights").taking("order", "limit"),
        asked -> {
          if (asked.access().grant().hasTableRules()) {
            throw Code.FORBIDDEN.because("a token for tables cannot see insights");
          }
          return Bridged.handler(
              bridge,
              new Handler(Budget.SMALL_BYTES, () -> answer(asked.request(), asked.access())));
        });
  }

  private CompletableFuture<Response> answer(RequestHead request, Access access) {
    ToLongFunction<Insight> order = order(request);
    int limit = limit(request);
    return budget.report(
        access.tenant(),
        RESERVED_BYTES,
        () -> reports.of(access, order, limit),
        lines -> lines.stream().mapToInt(InsightReports.Line::sizeBytes).sum(),
        lines -> ApiJson.object("statements", lines.stream().map(InsightsApi::view).toList()));
  }

  private static ToLongFunction<Insight> order(RequestHead request) {
    return switch (request.parameter("order").orElse("total_ms")) {
      case "total_ms" -> Insight::getTotalNanos;
      case "runs" -> Insight::getRuns;
      case "rows_read" -> Insight::getRowsRead;
      default -> throw Code.BAD_REQUEST.because("order must be total_ms, runs or rows_read");
    };
  }

  private static int limit(RequestHead request) {
    int most = StatementCounts.MAX_STATEMENTS;
    Integer limit = Ints.tryParse(request.parameter("limit").orElse(Integer.toString(most)));
    if (limit == null || limit < 1 || limit > most) {
      throw Code.BAD_REQUEST.because("limit must be from 1 to " + most);
    }
    return limit;
  }

  private static ObjectNode view(InsightReports.Line line) {
    Insight counts = line.counts();
    return ApiJson.object()
        .put("sql", counts.getSql())
        .put("runs", counts.getRuns())
        .put("errors", counts.getErrors())
        .put("total_ms", counts.getTotalNanos() / NANOS_PER_MILLI)
        .put("max_ms", counts.getLongestNanos() / NANOS_PER_MILLI)
        .put("rows_read", counts.getRowsRead())
        .put("rows_written", counts.getRowsWritten())
        .put("plan", line.plan());
  }
}
