package dev.flotilla.edge.query;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Futures;
import dev.flotilla.sql.text.StatementShape;
import dev.flotilla.storage.Records;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.hrana.Nothing;
import dev.flotilla.wire.hrana.PipelineRequest;
import dev.flotilla.wire.hrana.Row;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.usage.Insight;
import dev.flotilla.wire.usage.InsightList;
import dev.flotilla.wire.usage.InsightQuery;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a database's insights from the hosts that have run its statements. Use it on the node's
 * loop.
 */
public record InsightReports(Queries queries) {
  /** {@code plan} is null if the statement has none, or SQLite cannot be asked for it. */
  public record Line(Insight counts, @Nullable String plan) {
    public int sizeBytes() {
      return counts.getSerializedSize() + (plan == null ? 0 : plan.length());
    }
  }

  /** A host that is down has lost its counts, so it is not waited for long. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Merely compiling some others, such as a PRAGMA, can have an effect. */
  private static final Pattern PLANNED =
      Pattern.compile("(?i)(SELECT|WITH|VALUES|INSERT|REPLACE|UPDATE|DELETE)\\b");

  // The columns of EXPLAIN QUERY PLAN.
  private static final int ID = 0;
  private static final int PARENT = 1;
  private static final int DETAIL = 3;

  /** The first {@code limit} statements, with the highest {@code order} first. */
  public CompletableFuture<List<Line>> of(Access access, ToLongFunction<Insight> order, int limit) {
    return queries
        .describe(access)
        .thenCompose(object -> {
          Route route = object.getDatabase().getRoute();
          Set<String> hosts = new TreeSet<>(object.getReplicasList());
          hosts.addAll(object.getReadsByCopyMap().keySet());
          return gather(route.getId(), hosts)
              .thenApply(parts -> top(parts, order, limit))
              .thenCompose(top -> withPlans(access.pinnedTo(route), top));
        });
  }

  private CompletableFuture<Stream<InsightList>> gather(String id, Set<String> hosts) {
    return ask(id, hosts.stream())
        .thenCompose(first ->
            ask(
                    id,
                    first.stream()
                        .flatMap(it -> it.getCopiesList().stream())
                        .distinct()
                        .filter(it -> !hosts.contains(it)))
                .thenApply(rest -> Stream.concat(first.stream(), rest.stream())));
  }

  private CompletableFuture<List<InsightList>> ask(String id, Stream<String> hosts) {
    InsightQuery query = InsightQuery.newBuilder().setDatabaseId(id).build();
    Network network = queries.deliveries.context.network();
    var answers =
        hosts
            .map(host -> network.call(host, ShardCalls.INSIGHTS, query, TIMEOUT))
            .map(answer -> answer.exceptionally(_ -> InsightList.getDefaultInstance()))
            .toList();
    return Futures.all(answers)
        .thenApply(_ -> answers.stream().map(CompletableFuture::resultNow).toList());
  }

  private static List<Insight> top(
      Stream<InsightList> parts, ToLongFunction<Insight> order, int limit) {
    return parts
        .flatMap(part -> part.getStatementsList().stream())
        .collect(toMap(Insight::getSql, it -> it, InsightReports::sum))
        .values()
        .stream()
        .sorted(Comparator.comparingLong(order).reversed().thenComparing(Insight::getSql))
        .limit(limit)
        .toList();
  }

  private static Insight sum(Insight one, Insight other) {
    return one.toBuilder()
        .setRuns(one.getRuns() + other.getRuns())
        .setErrors(one.getErrors() + other.getErrors())
        .setTotalNanos(one.getTotalNanos() + other.getTotalNanos())
        .setRowsRead(one.getRowsRead() + other.getRowsRead())
        .setRowsWritten(one.getRowsWritten() + other.getRowsWritten())
        .setLongestNanos(Math.max(one.getLongestNanos(), other.getLongestNanos()))
        .build();
  }

  /** The plans take one ordinary request, so a database that is over a limit shows none. */
  private CompletableFuture<List<Line>> withPlans(Access access, List<Insight> statements) {
    List<String> planned =
        statements.stream()
            .map(Insight::getSql)
            .filter(sql -> PLANNED.matcher(sql).lookingAt() && !sql.endsWith(StatementShape.CUT))
            .toList();
    return explain(access, planned)
        .exceptionally(_ -> Map.of())
        .thenApply(
            plans -> statements.stream().map(it -> new Line(it, plans.get(it.getSql()))).toList());
  }

  private CompletableFuture<Map<String, String>> explain(Access access, List<String> texts) {
    if (texts.isEmpty()) {
      return completedFuture(Map.of());
    }
    PipelineRequest.Builder pipeline = PipelineRequest.newBuilder();
    for (String sql : texts) {
      pipeline
          .addRequestsBuilder()
          .getExecuteBuilder()
          .getStmtBuilder()
          .setSql("EXPLAIN QUERY PLAN " + sql);
    }
    pipeline.addRequestsBuilder().setClose(Nothing.getDefaultInstance());
    return queries
        .run(access, "", Buffer.of(pipeline.build()), Queries.THE_EDGE)
        .thenApply(ran -> {
          Answer answer = Records.parse(Answer.parser(), ran.answer().toByteString());
          Map<String, String> plans = new HashMap<>();
          for (int i = 0; i < texts.size(); i++) {
            List<Row> rows = answer.getResults(i).getOk().getExecute().getResult().getRowsList();
            if (!rows.isEmpty()) {
              plans.put(texts.get(i), outline(rows));
            }
          }
          return plans;
        });
  }

  /** One step on each line, indented below its parent. */
  private static String outline(List<Row> steps) {
    Map<Long, Integer> depths = new HashMap<>();
    StringJoiner lines = new StringJoiner("\n");
    for (Row step : steps) {
      int depth = depths.getOrDefault(step.getValues(PARENT).getInteger(), -1) + 1;
      depths.put(step.getValues(ID).getInteger(), depth);
      lines.add("  ".repeat(depth) + step.getValues(DETAIL).getText().toStringUtf8());
    }
    return lines.toString();
  }
}
