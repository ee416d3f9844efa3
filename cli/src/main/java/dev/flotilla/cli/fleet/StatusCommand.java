package dev.flotilla.cli.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.terminal.Table;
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
public final class StatusCommand implements Callable<Integer> {
  private static final int STUCK = 3;

  @Mixin private Target target;

  @Override
  public Integer call() throws IOException {
    JsonNode status = target.admin().at("status").get();
    target.print(
        status,
        nodes(status) + "\n\n" + shards(status) + "\n\n" + notices(status) + verdict(status));
    return status.path("stuck").isEmpty() ? 0 : STUCK;
  }

  private static Table nodes(JsonNode status) {
    Table table = new Table().row("NODE", "SITE", "ROLES", "RELEASE", "FEED LAG", "STATE");
    for (JsonNode node : status.path("nodes")) {

      table.row(
          node.path("name").asText(),
          node.path("site").asText(),
          Table.list(node.path("roles")),
          node.path("release").asText("?"),
          node.path("feed_lag").asText("-"),
          state(node, node.path("name").equals(status.path("sequencer"))));
    }
    return table;
  }

  private static String state(JsonNode node, boolean isSequencer) {
    String health = node.path("reachable").asBoolean() ? "up" : "DOWN";
    String duty = isSequencer ? ", sequencer" : "";
    return switch (node.path("state").asText()) {
      case "drained" ->
          node.path("has_set_aside").asBoolean()
              ? "drained, but has copies to salvage"
              : "drained, safe to stop";
      case "draining" -> health + duty + ", draining";
      default -> health + duty;
    };
  }

  private static String notices(JsonNode status) {
    JsonNode backedUp = status.path("backed_up_as_of");
    return level(status.path("upgrade"))
        + (backedUp.isTextual() ? "Backed up as of " + backedUp.asText() + ".\n\n" : "")
        + notice("Under way:", status.path("changes"))
        + notice("Warnings:", status.path("warnings"))
        + notice("In quarantine, until `flotilla release ID`:", status.path("quarantined"));
  }

  private static String level(JsonNode upgrade) {
    boolean isFinal = upgrade.path("level").equals(upgrade.path("newest_level"));
    return "The fleet is at level "
        + upgrade.path("level")
        + (isFinal ? ".\n\n" : ", and an upgrade is under way: see `flotilla fleet upgrade`.\n\n");
  }

  private static String notice(String heading, JsonNode sentences) {
    return sentences.isEmpty() ? "" : list(heading, sentences) + "\n\n";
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
    return status.path("stuck").isEmpty()
        ? "Nothing is stuck." + singlePoints(status)
        : list("Stuck:", status.path("stuck"));
  }

  /** A clean status lets any one node stop, unless the fleet is too small to have a spare. */
  private static String singlePoints(JsonNode status) {
    StringBuilder text = new StringBuilder();
    ImmutableMap.of("host", 3, "routing", 3, "control", 2)
        .forEach((role, needed) -> {
          long nodes =
              status
                  .path("nodes")
                  .valueStream()
                  .filter(node -> node.path("state").asText().equals("active"))
                  .filter(node ->
                      node.path("roles").valueStream().anyMatch(it -> it.asText().equals(role)))
                  .count();
          if (nodes < needed) {
            text.append(
                "%nIt takes %s %s nodes for one to be stopped, and the fleet has %s."
                    .formatted(needed, role, nodes));
          }
        });
    return text.toString();
  }

  static String list(String heading, JsonNode sentences) {
    StringBuilder text = new StringBuilder(heading);
    sentences.forEach(sentence -> text.append("\n  - ").append(sentence.asText()));
    return text.toString();
  }
}
