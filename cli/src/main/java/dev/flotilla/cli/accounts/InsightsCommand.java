package dev.flotilla.cli.accounts;

import com.fasterxml.jackson.databind.JsonNode;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.terminal.Table;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "insights", description = "Show what each of a database's statements has cost.")
final class InsightsCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NAME", description = "The database.")
  private String name = "";

  @Option(names = "--order", paramLabel = "COUNT", description = "total_ms, runs or rows_read.")
  private String order = "total_ms";

  @Option(names = "--limit", paramLabel = "N", description = "How many to list.")
  private int limit = 20;

  @Mixin private Target target;

  @Override
  public Integer call() throws IOException {
    JsonNode answer =
        new ManagementClient(target.edge(), "/db", target.databaseToken(name))
            .at(target.organization().slug(), name, "insights")
            .with(Map.of("order", order, "limit", Integer.toString(limit)))
            .get();
    Table table = new Table().row("TOTAL MS", "MAX MS", "RUNS", "ERRORS", "ROWS READ", "STATEMENT");
    for (JsonNode each : answer.path("statements")) {
      table.row(
          millis(each.path("total_ms")),
          millis(each.path("max_ms")),
          each.path("runs").asText(),
          each.path("errors").asText(),
          each.path("rows_read").asText(),
          each.path("sql").asText());
      each.path("plan")
          .asText("")
          .lines()
          .forEach(step -> table.row("", "", "", "", "", "  " + step));
    }
    target.print(answer, table);
    return 0;
  }

  private static String millis(JsonNode number) {
    return String.format(Locale.ROOT, "%.1f", number.asDouble());
  }
}
