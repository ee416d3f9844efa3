package dev.flotilla.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "usage", description = "Show what an organization, or one database, has used.")
final class UsageCommand implements Callable<Integer> {
  @Parameters(arity = "0..1", paramLabel = "DB", description = "Only this database.")
  private @Nullable String database;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "Count from the hour of this RFC 3339 time. Only for an organization.")
  private @Nullable String from;

  @Option(names = "--to", paramLabel = "TIME", description = "Count up to this time.")
  private @Nullable String to;

  @Mixin private Target target;

  @Override
  public Integer call() throws IOException {
    Map<String, String> period = new HashMap<>();
    Optional.ofNullable(from).ifPresent(time -> period.put("from", time));
    Optional.ofNullable(to).ifPresent(time -> period.put("to", time));
    JsonNode usage =
        database == null
            ? target.account().at("usage").with(period).get().at("/organization/usage")
            : target
                .account()
                .at("databases", database, "usage")
                .with(period)
                .get()
                .at("/database/usage");
    Table table = new Table();
    if (database == null) {
      table.row("Databases", count(usage, "databases"));
    }
    table
        .row("Storage", Sizes.format(usage.path("storage_bytes").asLong()))
        .row("History", Sizes.format(usage.path("history_bytes").asLong()))
        .row("Writes", count(usage, "writes"))
        .row("Rows written", count(usage, "rows_written"))
        .row("Rows read", count(usage, "rows_read"));
    target.print(usage, table);
    return 0;
  }

  private static String count(JsonNode usage, String field) {
    return String.format(Locale.ROOT, "%,d", usage.path(field).asLong());
  }
}
