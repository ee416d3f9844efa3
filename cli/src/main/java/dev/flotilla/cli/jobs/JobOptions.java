package dev.flotilla.cli.jobs;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.cli.remote.ManagementClient;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose a job's databases, and say when it stops. */
final class JobOptions {
  @Option(names = "--group", paramLabel = "GROUP", description = "Only this group's databases.")
  private @Nullable String group;

  @Option(names = "--prefix", paramLabel = "TEXT", description = "Only names that start with this.")
  private @Nullable String prefix;

  @Option(names = "--names", paramLabel = "NAME", split = ",", description = "Only these.")
  private @Nullable List<String> names;

  @Option(
      names = "--if-user-version",
      paramLabel = "NUMBER",
      description = "Skip databases whose PRAGMA user_version is another.")
  private @Nullable Integer ifUserVersion;

  @Option(
      names = "--canary",
      paramLabel = "COUNT",
      description = "Run on so many databases first, and stop if one of them fails.")
  private @Nullable Long canary;

  @Option(
      names = "--max-failures",
      paramLabel = "COUNT",
      description = "Stop once more than so many have failed (default: never).")
  private @Nullable Long maxFailures;

  /** The body of the call that makes the job. The API takes a null for a field that is absent. */
  ObjectNode body(String sql) {
    ObjectNode body = ManagementClient.object().put("sql", sql);
    body.putObject("select").put("group", group).put("prefix", prefix).putPOJO("names", names);
    return body.put("if_user_version", ifUserVersion)
        .put("canary", canary)
        .put("max_failures", maxFailures);
  }
}
