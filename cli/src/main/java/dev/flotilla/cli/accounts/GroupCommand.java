package dev.flotilla.cli.accounts;

import com.fasterxml.jackson.databind.JsonNode;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.terminal.Table;
import dev.flotilla.cli.terminal.Wording;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "group",
    description = "Manage groups, whose databases share tokens and can share a location.",
    footerHeading = Wording.EXAMPLES,
    footer = "  flotilla group create europe --location site-2")
public final class GroupCommand {
  @Command(name = "create", description = "Create a group.")
  void create(
      @Parameters(paramLabel = "NAME", description = "Lower-case letters, digits and dashes.")
          String name,
      @Option(
              names = "--location",
              paramLabel = "SITE",
              description = "Keep its databases at this site (default: near their creator).")
          @Nullable String location,
      @Mixin Target target)
      throws IOException {
    JsonNode body = ManagementClient.object().put("name", name).put("location", location);
    target.print(target.account().at("groups").post(body), "Created group " + name + ".");
  }

  @Command(name = "list", description = "List the groups.")
  void list(@Mixin Target target) throws IOException {
    JsonNode answer = target.account().at("groups").get();
    Table table = new Table().row("NAME", "LOCATION");
    for (JsonNode group : answer.path("groups")) {
      table.row(group.path("name").asText(), group.at("/locations/0").asText("near the creator"));
    }
    target.print(answer, table);
  }

  @Command(name = "delete", description = "Delete a group that has no databases.")
  void delete(
      @Parameters(paramLabel = "NAME", description = "The group.") String name,
      @Mixin Target target)
      throws IOException {
    target.print(target.account().at("groups", name).delete(), "Deleted group " + name + ".");
  }
}
