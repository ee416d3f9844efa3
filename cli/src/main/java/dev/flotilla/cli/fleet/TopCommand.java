package dev.flotilla.cli.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.terminal.Table;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "top", description = "Show the busiest databases, by requests and by CPU.")
public final class TopCommand implements Callable<Integer> {
  @Mixin private Target target;

  @Override
  public Integer call() throws IOException {
    JsonNode busiest = target.admin().at("busiest").get();
    target.print(
        busiest,
        table("MOST REQUESTS", busiest.path("by_requests"))
            + "\n\n"
            + table("MOST CPU", busiest.path("by_cpu")));
    return 0;
  }

  private static Table table(String title, JsonNode databases) {
    Table table =
        new Table()
            .row(
                title,
                "SHARD",
                "LEADER",
                "REQUESTS/S",
                "CORES",
                "WAITING",
                "MEAN MS",
                "LONGEST MS");
    for (JsonNode it : databases) {
      table.row(
          it.path("organization").asText("?") + "/" + it.path("name").asText(),
          it.path("shard").asText(),
          it.path("leader").asText(),
          number("%.1f", it.path("requests_per_second")),
          number("%.3f", it.path("busy_cores")),
          it.path("waiting_queries").asText(),
          number("%.1f", it.path("mean_wait_millis")),
          number("%.1f", it.path("longest_wait_millis")));
    }
    return table;
  }

  private static String number(String format, JsonNode value) {
    return value.isNumber() ? format.formatted(value.asDouble()) : "-";
  }
}
