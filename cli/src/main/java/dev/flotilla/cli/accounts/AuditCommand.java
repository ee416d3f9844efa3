package dev.flotilla.cli.accounts;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.terminal.Table;
import dev.flotilla.cli.terminal.Wording;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "audit",
    description = "List the latest management calls, newest first.",
    footerHeading = Wording.EXAMPLES,
    footer = {
      "  flotilla audit --caller operator",
      "  flotilla audit acme --db shop --method delete"
    })
public final class AuditCommand implements Callable<Integer> {

  @Parameters(
      arity = "0..1",
      paramLabel = "SLUG",
      description = "Only the calls about this organization.")
  private String organization = "";

  @Option(
      names = "--caller",
      paramLabel = "KIND",
      description = "Only those of one kind: operator, account, denied or expiry.")
  private @Nullable String caller;

  @Option(names = "--db", paramLabel = "NAME", description = "Only those about this database.")
  private String database = "";

  @Option(
      names = "--method",
      paramLabel = "METHOD",
      description = "Only those of one method: POST, PUT, PATCH or DELETE.")
  private @Nullable String method;

  @Option(names = "--limit", paramLabel = "N", description = "How many to list (default: 50).")
  private int limit = 50;

  @Mixin private Target target;

  @Override
  public Integer call() throws IOException {
    Map<String, String> query = new LinkedHashMap<>(Map.of("organization", organization));
    query.put("database", database);
    if (method != null) {
      query.put("method", Ascii.toUpperCase(method));
    }
    if (caller != null) {
      query.put("caller", caller);
    }
    JsonNode all = target.admin().at("audit").getPages("entries", query, limit);
    String gaps =
        gap("these ledger shards do not answer", all.path("unreachable"))
            + gap("these nodes have not reported all of theirs", all.path("unreported"))
            + loss("calls", all);
    target.print(all, table(all.path("entries")) + gaps);
    return 0;
  }

  /** What to say under a list that the ledger keeps. */
  public static String loss(String items, JsonNode list) {
    return list.hasNonNull("lost_before")
        ? "\n\nSome %s from before %s may be missing, as a ledger shard was lost."
            .formatted(items, list.path("lost_before").asText())
        : "";
  }

  private static String gap(String reason, JsonNode names) {
    return names.isEmpty()
        ? ""
        : "\n\nSome calls may be missing, as " + reason + ": " + Table.list(names);
  }

  private static String caller(JsonNode entry) {
    JsonNode token = entry.path("api_token");
    String kind = entry.path("caller").asText();
    return token.isObject()
        ? kind + ":" + token.path("name").asText("#" + token.path("id").asText())
        : kind;
  }

  private static Table table(JsonNode entries) {
    Table table = new Table().row("TIME", "CALLER", "STATUS", "CALL", "DETAILS", "REQUEST ID");
    for (JsonNode entry : entries) {
      table.row(
          entry.path("time").asText(),
          caller(entry),
          entry.path("status").asText(),
          entry.path("method").asText() + " " + entry.path("path").asText(),
          entry
              .path("details")
              .propertyStream()
              .map(detail -> detail.getKey() + "=" + detail.getValue().asText())
              .collect(joining(" ")),
          entry.path("request_id").asText());
    }
    return table;
  }
}
