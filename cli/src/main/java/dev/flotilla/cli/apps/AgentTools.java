package dev.flotilla.cli.apps;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.client.Reply;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.time.Duration;

/**
 * What the tools in {@code mcp-tools.json} do. Each makes only calls of the public API, so the API
 * token decides what an agent can reach. Their arguments have been checked against that file.
 */
final class AgentTools {
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration RESTORE_TIME = Duration.ofHours(1);

  private final ManagementClient account;
  private final AgentSql sql;

  AgentTools(Target target) throws IOException {
    this.account = target.account();
    this.sql = new AgentSql(target);
  }

  JsonNode run(String tool, ObjectNode arguments) throws IOException, InterruptedException {
    String database = arguments.path("database").asText();
    ManagementClient own = account.at("databases", database);
    return switch (tool) {
      case "describe" -> arguments.has("database") ? describe(database, own) : list();
      case "read" -> sql.read(database, arguments);
      case "write" -> sql.write(database, arguments.path("statements"));
      case "migrate" -> migrate(database, own, arguments);
      case "branch" -> branch(database, arguments);
      case "checkpoint" -> own.at("checkpoints").post(arguments.retain("name"));
      case "restore" -> own.at("restore").within(RESTORE_TIME).post(arguments.without("database"));
      default -> throw new IllegalStateException("no code is behind the tool " + tool);
    };
  }

  private JsonNode list() {
    ObjectNode answer = ManagementClient.object();
    var names = answer.putArray("databases");
    account.at("databases").get().path("databases").forEach(it -> names.add(it.path("Name")));
    return answer;
  }

  private JsonNode describe(String database, ManagementClient own) throws IOException {
    return sql.schema(database).set("checkpoints", own.at("checkpoints").get().path("checkpoints"));
  }

  /** A job has foreign keys off while it runs, which the rebuild of a table needs. */
  private JsonNode migrate(String database, ManagementClient own, ObjectNode arguments)
      throws InterruptedException {
    AgentPragmas.checkMigration(arguments.path("sql").asText());
    var _ = own.get(); // A job passes over an unknown name in silence.
    ObjectNode wanted = arguments.without("database");
    wanted.putObject("select").putArray("names").add(database);
    JsonNode job = account.at("jobs").idempotent(HttpMethod.POST, wanted).path("job");
    ManagementClient made = account.at("jobs", job.path("id").asText());
    JsonNode outcome;
    try {
      while (job.path("status").asText().equals("running") || job.path("under_way").asInt() > 0) {
        Thread.sleep(POLL);
        job = made.get().path("job");
      }
      outcome = made.at("results").get().at("/results/0");
    } catch (Reply.FailedException e) {
      throw new IllegalArgumentException(
          "the migration has begun, and its outcome is not known; describe the database before you"
              + " repeat it: "
              + e.getMessage(),
          e);
    }
    checkArgument(
        outcome.path("status").asText().equals("done"),
        "the migration was not applied: %s",
        outcome.path("error").asText("it was skipped"));
    return ManagementClient.object().put("applied", !wanted.path("dry_run").asBoolean());
  }

  private JsonNode branch(String database, ObjectNode arguments) {
    ObjectNode create = arguments.deepCopy().retain("name", "expiration");
    create.set(
        "seed",
        arguments
            .retain("checkpoint", "schema_only")
            .put("type", "database")
            .put("name", database));
    ObjectNode made =
        (ObjectNode) account.at("databases").idempotent(HttpMethod.POST, create).path("database");
    return made.retain("Name", "Url", "expires_at");
  }
}
