package dev.flotilla.cli.fleet;

import com.fasterxml.jackson.databind.JsonNode;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.terminal.Table;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "release",
    description = "Let a database whose SQL crashed a host run SQL again. For the operator.")
public final class ReleaseCommand implements Callable<Integer> {
  @Parameters(paramLabel = "ID", description = "The database's id, from `flotilla status`.")
  private String id;

  @Mixin private Target target;

  @Override
  public Integer call() throws IOException {
    JsonNode answer = target.admin().at("quarantine", id).delete();
    JsonNode missed = answer.path("unreachable");
    target.print(
        answer,
        missed.isEmpty()
            ? "No host keeps " + id + " in quarantine."
            : "Do it again once these hosts answer: " + Table.list(missed));
    return 0;
  }
}
