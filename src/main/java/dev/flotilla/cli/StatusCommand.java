package dev.flotilla.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "status",
    description = {
      "Show the fleet's nodes and shards, and what is stuck and why.",
      "The exit status is 3 if anything is stuck."
    })
final class StatusCommand implements Callable<Integer> {
  private static final int STUCK = 3;

  @Mixin private Target target;

  @Override
  public Integer call() throws IOException {
    JsonNode status = target.admin().at("status").get();
    target.print(status, nodes(status) + "\n\n" + shards(status) + "\n\n" + verdict(status));
    return status.path("stuck").isEmpty() ? 0 : STUCK;
  }

  private static Table nodes(JsonNode status) {
    Table table = new Table().row("NODE", "SITE", "ROLES", "FEED LAG", "STATE");
    for (JsonNode node : status.path("nodes")) {
      String up = node.path("name").equals(status.path("sequencer")) ? "up, sequencer" : "up";
      table.row(
          node.path("name").asText(),
          node.path("site").asText(),
          Table.list(node.path("roles")),
          node.path("feed_lag").asText("-"),
          node.path("reachable").asBoolean() ? up : "DOWN");
    }
    return table;
  }

  private static Table shards(JsonNode status) {
    Table table = new Table().row("SHARD", "KIND", "DATABASES", "LEADER", "OTHER MEMBERS");
    for (JsonNode shard : status.path("shards")) {
      table.row(
          shard.path("shard").asText(),
          shard.path("kind").asText(),
          shard.hasNonNull("leader") ? shard.path("databases").asText() : "?",
          shard.path("leader").asText("NONE"),
          otherMembers(shard));
    }
    return table;
  }

  /** Each is named with its role, unless it is a plain follower. */
  private static String otherMembers(JsonNode shard) {
    List<String> others = new ArrayList<>();
    for (JsonNode member : shard.path("members")) {
      String role =
          shard
              .path("replicas")
              .valueStream()
              .filter(replica -> replica.path("node").equals(member))
              .map(replica -> replica.path("role").asText())
              .findFirst()
              .orElse("absent");
      if (!member.equals(shard.path("leader"))) {
        others.add(member.asText() + (role.equals("follower") ? "" : " (" + role + ")"));
      }
    }
    return String.join(", ", others);
  }

  private static String verdict(JsonNode status) {
    StringBuilder text =
        new StringBuilder(status.path("stuck").isEmpty() ? "Nothing is stuck." : "Stuck:");
    status.path("stuck").forEach(reason -> text.append("\n  - ").append(reason.asText()));
    return text.toString();
  }
}
