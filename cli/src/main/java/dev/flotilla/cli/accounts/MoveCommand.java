package dev.flotilla.cli.accounts;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.remote.Target;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "move",
    description = "Move a database to another shard while it serves. For the operator.")
final class MoveCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(200);

  @Parameters(paramLabel = "NAME", description = "The database.")
  private String name = "";

  @Option(
      names = "--to",
      required = true,
      paramLabel = "SHARD",
      description = "The shard's number, from `flotilla status`.")
  private int shard;

  @Option(names = "--no-wait", description = "Return as soon as the move has started.")
  private boolean noWait;

  @Mixin private Target target;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ManagementClient move =
        target.admin().at("organizations", target.organization().slug(), "databases", name, "move");
    JsonNode state = move.post(ManagementClient.object().put("shard", shard));
    while (!noWait && isMoving(state)) {
      Thread.sleep(POLL);
      state = move.get();
    }
    boolean there = state.path("shard").asInt() == shard;
    checkState(
        there || isMoving(state),
        "the move of %s was called off, because %s",
        name,
        state.path("called_off").asText("another move has followed it"));
    target.print(state, name + (there ? " is on shard " : " is moving to shard ") + shard + ".");
    return 0;
  }

  private boolean isMoving(JsonNode state) {
    return state.path("moving_to").asInt() == shard;
  }
}
