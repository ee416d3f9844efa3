package dev.flotilla.cli.apps;

import com.fasterxml.jackson.databind.JsonNode;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.terminal.Prompt;
import dev.flotilla.cli.terminal.Sizes;
import dev.flotilla.cli.terminal.Table;
import dev.flotilla.cli.terminal.Wording;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "checkpoint",
    description = "Name a database's present content, to restore or branch it later.",
    footerHeading = Wording.EXAMPLES,
    footer = {
      "  flotilla db checkpoint create shop before-migration",
      "  flotilla db restore shop --checkpoint before-migration"
    })
public final class CheckpointCommand {
  private static final String DATABASE = "The database.";

  @Command(name = "create", description = "Make a checkpoint. It copies nothing.")
  void create(
      @Parameters(paramLabel = "DB", description = DATABASE) String database,
      @Parameters(paramLabel = "NAME", description = "Lower-case letters, digits and dashes.")
          String name,
      @Mixin Target target)
      throws IOException {
    JsonNode made = checkpoints(target, database).post(ManagementClient.object().put("name", name));
    target.print(made, "Created checkpoint " + name + " of " + database + ".");
  }

  @Command(name = "list", description = "List a database's checkpoints, oldest first.")
  void list(
      @Parameters(paramLabel = "DB", description = DATABASE) String database, @Mixin Target target)
      throws IOException {
    JsonNode answer = checkpoints(target, database).get();
    Table table = new Table().row("NAME", "CREATED", "STORAGE");
    for (JsonNode each : answer.path("checkpoints")) {
      table.row(
          each.path("name").asText(),
          each.path("created_at").asText(),
          Sizes.format(each.path("storage_bytes").asLong()));
    }
    target.print(
        answer, answer.path("checkpoints").isEmpty() ? database + " has no checkpoints." : table);
  }

  @Command(name = "delete", description = "Delete a checkpoint.")
  void delete(
      @Parameters(paramLabel = "DB", description = DATABASE) String database,
      @Parameters(paramLabel = "NAME", description = "The checkpoint.") String name,
      @Mixin Prompt prompt,
      @Mixin Target target)
      throws IOException {
    ManagementClient checkpoint = checkpoints(target, database).at(name);
    prompt.confirm("This deletes the checkpoint " + name + ", for good.", name);
    target.print(checkpoint.delete(), "Deleted checkpoint " + name + " of " + database + ".");
  }

  private static ManagementClient checkpoints(Target target, String database) throws IOException {
    return target.account().at("databases", database, "checkpoints");
  }
}
