package dev.flotilla.cli.accounts;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Longs;
import dev.flotilla.cli.terminal.Sizes;
import dev.flotilla.cli.terminal.Table;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The limits on use, which are the same for an organization and for a database. */
final class LimitOptions {
  @Option(
      names = "--requests-per-second",
      paramLabel = "N",
      description = "Refuse requests beyond this rate, or none.")
  private @Nullable String requestsPerSecond;

  @Option(
      names = "--request-millis",
      paramLabel = "N",
      description = "End a request that has run for this long, or none.")
  private @Nullable String requestMillis;

  @Option(
      names = "--quota",
      paramLabel = "COUNT=N",
      description =
          "A monthly quota of rows_read, rows_written, cpu_ms or egress_bytes. N may be none.")
  private @Nullable Map<String, String> quota;

  ObjectNode addTo(ObjectNode body) {
    if (requestsPerSecond != null) {
      put(body, "requests_per_second", requestsPerSecond);
    }
    if (requestMillis != null) {
      put(body, "request_millis", requestMillis);
    }
    if (quota != null) {
      quota.forEach((count, text) -> put(body.withObjectProperty("quota"), count, text));
    }
    return body;
  }

  private static void put(ObjectNode body, String field, String text) {
    if (text.equals("none") || field.endsWith("_bytes")) {
      body.put(field, Sizes.parseLimit(text));
    } else {
      Long number = Longs.tryParse(text);
      checkArgument(number != null, "%s must be a whole number, or none", field);
      body.put(field, number);
    }
  }

  /** Adds a row for each limit that is set. */
  static Table show(JsonNode settings, Table table) {
    if (settings.hasNonNull("requests_per_second")) {
      table.row("Requests a second", settings.path("requests_per_second").asText());
    }
    if (settings.hasNonNull("request_millis")) {
      table.row("Time limit", settings.path("request_millis").asText() + " ms");
    }
    settings
        .path("quota")
        .propertyStream()
        .filter(it -> it.getValue().isNumber())
        .forEach(it -> table.row("Quota of " + it.getKey(), it.getValue().asText()));
    return table;
  }
}
