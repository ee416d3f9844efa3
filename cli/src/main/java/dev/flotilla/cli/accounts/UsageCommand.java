package dev.flotilla.cli.accounts;

import com.fasterxml.jackson.databind.JsonNode;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.terminal.Sizes;
import dev.flotilla.cli.terminal.Table;
import java.io.IOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "usage", description = "Show what an organization, a group or a database has used.")
public final class UsageCommand implements Callable<Integer> {
  @Parameters(arity = "0..1", paramLabel = "DB", description = "Only this database.")
  private @Nullable String database;

  @Option(names = "--group", paramLabel = "NAME", description = "Only this group.")
  private @Nullable String group;

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "Only the databases whose names start like this.")
  private @Nullable String prefix;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "Count from the hour of this RFC 3339 time.")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "TIME", description = "Count up to this time.")
  private @Nullable String to;

  @Option(
      names = "--top",
      paramLabel = "COUNT",
      description =
          "List the databases with the most writes, rows_written, rows_read, requests, cpu_ms,"
              + " egress_bytes, storage_bytes or history_bytes.")
  private @Nullable String top;

  @Option(names = "--slowest", description = "List the slowest statements of the last day.")
  private boolean slowest;

  @Option(names = "--limit", paramLabel = "N", description = "How many to list (default: 50).")
  private @Nullable String limit;

  @Mixin private Target target;

  @Override
  public Integer call() throws IOException {
    if (slowest) {
      printSlowest(get("usage", "statements").path("statements"));
    } else if (top != null) {
      printTop(get("usage", "databases").path("databases"));
    } else if (database != null) {
      print(get("databases", database, "usage").at("/database/usage"));
    } else if (group != null) {
      print(sumOf(get("groups", group, "usage").path("group")));
    } else {
      print(sumOf(get("usage").path("organization")));
    }
    return 0;
  }

  /**
   * Every option that the path does not hold is sent, so the edge refuses those that do not fit.
   */
  private JsonNode get(String... path) throws IOException {
    Map<String, String> parameters = new HashMap<>();
    BiConsumer<String, @Nullable String> put =
        (name, value) -> parameters.compute(name, (_, _) -> value);
    put.accept("database", path[0].equals("databases") ? null : database);
    put.accept("group", path[0].equals("groups") ? null : group);
    put.accept("prefix", prefix);
    put.accept("from", from);
    put.accept("to", to);
    put.accept("order", top);
    put.accept("limit", limit);
    return target.account().at(path).with(parameters).get();
  }

  private static JsonNode sumOf(JsonNode answer) {
    if (!answer.path("complete").asBoolean(true)) {
      System.err.println("This leaves out deleted databases whose names are no longer kept.");
    }
    return answer.path("usage");
  }

  private void print(JsonNode usage) throws IOException {
    Table table = new Table();
    if (database == null) {
      table.row("Databases", count(usage, "databases"));
    }
    table
        .row("Storage", size(usage, "storage_bytes"))
        .row("History", size(usage, "history_bytes"))
        .row("Writes", count(usage, "writes"))
        .row("Rows written", count(usage, "rows_written"))
        .row("Rows read", count(usage, "rows_read"))
        .row("Requests", count(usage, "requests"))
        .row("CPU", count(usage, "cpu_ms") + " ms")
        .row("Egress", size(usage, "egress_bytes"));
    target.print(usage, table);
  }

  private void printTop(JsonNode databases) throws IOException {
    Table table =
        new Table()
            .row(
                "NAME",
                "GROUP",
                "STORAGE",
                "HISTORY",
                "WRITES",
                "ROWS WRITTEN",
                "ROWS READ",
                "REQUESTS",
                "CPU MS",
                "EGRESS");
    for (JsonNode each : databases) {
      JsonNode usage = each.path("usage");
      table.row(
          each.path("name").asText() + (each.path("deleted").asBoolean() ? " (deleted)" : ""),
          each.path("group").asText(),
          size(usage, "storage_bytes"),
          size(usage, "history_bytes"),
          count(usage, "writes"),
          count(usage, "rows_written"),
          count(usage, "rows_read"),
          count(usage, "requests"),
          count(usage, "cpu_ms"),
          size(usage, "egress_bytes"));
    }
    target.print(databases, table);
  }

  private void printSlowest(JsonNode statements) throws IOException {
    Table table = new Table().row("LONGEST", "RUNS", "ROWS READ", "DATABASE", "STATEMENT");
    for (JsonNode each : statements) {
      table.row(
          count(each, "longest_ms") + " ms",
          count(each, "runs"),
          count(each, "rows_read"),
          each.path("database").asText(),
          each.path("sql").asText());
    }
    target.print(statements, table);
  }

  private static String size(JsonNode usage, String field) {
    return Sizes.format(usage.path(field).asLong());
  }

  private static String count(JsonNode usage, String field) {
    return String.format(Locale.ROOT, "%,d", usage.path(field).asLong());
  }
}
