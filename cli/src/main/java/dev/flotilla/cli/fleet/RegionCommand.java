package dev.flotilla.cli.fleet;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.flotilla.cli.fleet.ShardCommand.RESTORE_RISK;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.restore.ShardRestores;
import dev.flotilla.client.Reply;
import dev.flotilla.edge.manage.RegionRestores;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "region", description = "Repair a region by hand.")
public final class RegionCommand {
  @Command(
      name = "restore",
      description = {
        "Bring a lost region's databases back from the backup, on another region's hosts.",
        "They keep their URLs and tokens. Groups that were pinned there move too.",
        RESTORE_RISK
      })
  void restore(
      @Parameters(paramLabel = "REGION", description = "None of its hosts may be running.")
          String region,
      @Option(
              names = "--to",
              required = true,
              paramLabel = "REGION",
              description = "The region that takes its place.")
          String to,
      @Option(names = "--accept-data-loss", description = "Accept that risk.") boolean accepted,
      @Option(names = "--accept-older", description = ShardCommand.ACCEPT_OLDER)
          boolean acceptOlder,
      @Mixin Target target)
      throws IOException, InterruptedException {
    checkArgument(
        accepted, "this can lose data. %s Pass --accept-data-loss to go ahead.", RESTORE_RISK);
    JsonNode begun = begin(target.admin().at("regions", region, "restore"), to, acceptOlder);
    List<Integer> shards = begun.path("shards").valueStream().map(JsonNode::asInt).toList();
    ShardRestores restores = new ShardRestores(target.admin(), target.dir(), acceptOlder);
    Collection<JsonNode> answers = restores.restore(shards);
    target.print(
        ManagementClient.object()
            .putPOJO("shards", answers)
            .putPOJO("recovered", restores.recoverDeleted()),
        "Restored %s shards in %s. `flotilla status` names what they have lost."
            .formatted(answers.size(), to));
  }

  private static JsonNode begin(ManagementClient restore, String to, boolean acceptOlder) {
    ObjectNode order = ManagementClient.object().put("to", to).put("accept_data_loss", true);
    if (acceptOlder) {
      order.put("accept_older", true); // An edge of 0.6.0 refuses the field.
    }
    while (true) {
      try {
        return restore.post(order);
      } catch (Reply.FailedException e) {
        if (!e.reply().message().contains(RegionRestores.STILL_READING)) {
          throw e;
        }
        System.err.println("Still checking the backup. Nothing has been changed yet.");
      }
    }
  }
}
