package dev.flotilla.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "shard", description = "Repair a shard by hand.")
final class ShardCommand {
  private static final String RISK =
      "Writes that only its absent members hold are lost, and deletes among them are undone.";

  @Command(
      name = "override",
      description = {
        "Let a shard that cannot prove its safety go on with the members that are up.",
        "Use it only if the absent members will never return.",
        RISK
      })
  void override(
      @Parameters(
              paramLabel = "SHARD",
              arity = "1..*",
              description = "Their numbers, from `flotilla status`.")
          List<Integer> shards,
      @Option(names = "--accept-data-loss", description = "Accept that risk.") boolean accepted,
      @Mixin Target target)
      throws IOException {
    checkArgument(accepted, "this can lose data. %s Pass --accept-data-loss to go ahead.", RISK);
    for (int shard : shards) {
      JsonNode answer =
          target
              .admin()
              .at("shards", Integer.toString(shard), "override")
              .post(Api.object().put("accept_data_loss", true));
      target.print(
          answer, "Shard " + shard + " has a leader. `flotilla status` names what it has lost.");
    }
  }
}
