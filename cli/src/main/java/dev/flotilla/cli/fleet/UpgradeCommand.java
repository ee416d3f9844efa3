package dev.flotilla.cli.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.terminal.Table;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "upgrade",
    description = {
      "Show each node's release and the fleet's level, and which nodes may restart now.",
      "Until the upgrade is finalized, any node can go back to the release before."
    })
final class UpgradeCommand implements Callable<Integer> {
  @Option(
      names = "--finalize",
      description = "Raise the fleet to the new release's level. There is no way back.")
  private boolean finalizes;

  @Mixin private Target target;

  @Override
  public Integer call() throws IOException {
    if (finalizes) {
      JsonNode answer = target.admin().at("upgrade", "finalize").post(ManagementClient.object());
      target.print(answer, "The fleet is at level " + answer.path("level") + ".");
    } else {
      JsonNode status = target.admin().at("status").get();
      JsonNode upgrade = status.path("upgrade");
      target.print(
          summary(status), nodes(status) + "\n\n" + progress(upgrade) + "\n" + advice(upgrade));
    }
    return 0;
  }

  /** The parts of the status that concern an upgrade. */
  private static JsonNode summary(JsonNode status) {
    ObjectNode summary = status.path("upgrade").deepCopy();
    ArrayNode nodes = summary.putArray("nodes");
    for (JsonNode node : status.path("nodes")) {
      nodes.add(
          node.<ObjectNode>deepCopy()
              .retain("name", "site", "reachable", "release", "newest_level", "restart_obstacle"));
    }
    return summary;
  }

  private static Table nodes(JsonNode status) {
    Table table = new Table().row("NODE", "SITE", "RELEASE", "NEWEST LEVEL", "MAY RESTART");
    for (JsonNode node : status.path("nodes")) {
      table.row(
          node.path("name").asText(),
          node.path("site").asText(),
          node.path("release").asText("?"),
          node.path("newest_level").asText("?"),
          mayRestart(node));
    }
    return table;
  }

  private static String mayRestart(JsonNode node) {
    if (node.hasNonNull("restart_obstacle")) {
      return "no: " + node.path("restart_obstacle").asText();
    }
    return node.path("reachable").asBoolean() ? "yes" : "yes: it does not answer";
  }

  private static String progress(JsonNode upgrade) {
    JsonNode newest = upgrade.path("newest_level");
    String level = "The fleet is at level " + upgrade.path("level");
    if (newest.equals(upgrade.path("level"))) {
      return level + ", and there is nothing to finalize.";
    }
    return upgrade.path("obstacles").isEmpty()
        ? level + ". Every node can run level " + newest + ", so `--finalize` can raise it."
        : StatusCommand.list(
            level + ", and cannot be raised to " + newest + " yet:", upgrade.path("obstacles"));
  }

  private static String advice(JsonNode upgrade) {
    JsonNode together = upgrade.path("restart_together");
    return together.isEmpty()
        ? "No further node can restart now without an outage."
        : "These may restart now, all at once: " + Table.list(together) + ".";
  }
}
