package dev.flotilla.cli.jobs;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Stopwatch;
import dev.flotilla.cli.data.Shell;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.terminal.ProgressBar;
import dev.flotilla.cli.terminal.Table;
import dev.flotilla.client.Reply;
import dev.flotilla.client.Result;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** One job, as the commands follow and show it. */
record JobClient(Target target, ManagementClient api, String id) {
  private static final Duration POLL = Duration.ofMillis(200);

  /** How long the edge may fail to say how a job is going. It covers a failover. */
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private static final int SHOWN_FAILURES = 20;

  static JobClient of(Target target, String id) throws IOException {
    return new JobClient(target, target.account().at("jobs", id), id);
  }

  static JobClient create(Target target, ObjectNode body) throws IOException {
    JsonNode made = target.account().at("jobs").idempotent(HttpMethod.POST, body);
    String id = made.at("/job/id").asText();
    long total = made.at("/job/total").asLong();
    System.err.printf(
        "Job %s has %s. It goes on if this command is stopped.%n",
        id, total == 1 ? "1 database" : total + " databases");
    return of(target, id);
  }

  /** Shows the job's progress until it ends, and gives the last answer about it. */
  JsonNode await() throws InterruptedException {
    try (ProgressBar bar = new ProgressBar("Starting")) {
      JsonNode answer = getPatiently();
      while (answer.at("/job/status").asText().equals("running")) {
        bar.describe(counts(answer.path("job")));
        Thread.sleep(POLL);
        answer = getPatiently();
      }
      return answer;
    }
  }

  private JsonNode getPatiently() throws InterruptedException {
    Stopwatch waited = Stopwatch.createStarted();
    while (true) {
      try {
        return api.get();
      } catch (Reply.FailedException e) {
        if (e.reply().status() / 100 == 4 || waited.elapsed().compareTo(PATIENCE) > 0) {
          throw e;
        }
        Thread.sleep(POLL);
      }
    }
  }

  /** Prints a job with its first failures, and gives the command's exit status. */
  int report(JsonNode answer) {
    target.print(answer, describe(answer.path("job")));
    return succeeded(answer) ? 0 : 1;
  }

  static boolean succeeded(JsonNode answer) {
    return answer.at("/job/status").asText().equals("done")
        && answer.at("/job/failed").asLong() == 0;
  }

  String describe(JsonNode job) {
    String kind = job.path("dry_run").asBoolean() ? "Dry run" : "Job";
    String summary =
        "%s %s is %s: %s.".formatted(kind, id, job.path("status").asText(), counts(job));
    if (job.path("failed").asLong() == 0) {
      return summary;
    }
    JsonNode failures = results(Map.of("status", "failed"), SHOWN_FAILURES);
    return "%s\n%s\n`flotilla job results %s --status failed` lists every failure."
        .formatted(summary, outcomes(failures), id);
  }

  JsonNode results(Map<String, String> filter, int limit) {
    return api.at("results").getPages("results", filter, limit);
  }

  static Table outcomes(JsonNode page) {
    Table table = new Table().row("DATABASE", "STATUS", "ERROR");
    for (JsonNode result : page.path("results")) {
      table.row(
          result.path("database").asText(),
          result.path("status").asText(),
          result.path("error").asText());
    }
    return table;
  }

  /** Prints every database's rows, under a new heading wherever the columns change. */
  void printRows() {
    JsonNode all = results(Map.of("status", "done"), Integer.MAX_VALUE);
    List<Table> tables = new ArrayList<>();
    JsonNode columns = MissingNode.getInstance();
    for (JsonNode result : all.path("results")) {
      if (tables.isEmpty() || !columns.equals(result.path("columns"))) {
        columns = result.path("columns");
        tables.add(new Table().addRow(line(Stream.of("database"), columns, JsonNode::asText)));
      }
      for (JsonNode row : result.path("rows")) {
        Stream<String> database = Stream.of(result.path("database").asText());
        tables.getLast().addRow(line(database, row, JobClient::cell));
      }
    }
    target.print(all, tables.stream().map(Table::withRule).collect(joining("\n\n")));
  }

  void printReduced(String sql) {
    JsonNode answer = api.at("reduce").post(ManagementClient.object().put("sql", sql));
    Table table = new Table().addRow(line(Stream.of(), answer.path("columns"), JsonNode::asText));
    answer.path("rows").forEach(row -> table.addRow(line(Stream.of(), row, JobClient::cell)));
    target.print(answer, table.withRule());
  }

  private static List<String> line(
      Stream<String> start, JsonNode items, Function<JsonNode, String> spelling) {
    return Stream.concat(start, items.valueStream().map(spelling)).toList();
  }

  private static String cell(JsonNode value) {
    return Shell.text(Result.value(value));
  }

  static String counts(JsonNode job) {
    return "%s of %s done, %s failed, %s skipped"
        .formatted(job.path("done"), job.path("total"), job.path("failed"), job.path("skipped"));
  }
}
