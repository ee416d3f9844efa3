package dev.flotilla.cli.accounts;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import dev.flotilla.cli.apps.CheckpointCommand;
import dev.flotilla.cli.data.ChangesCommand;
import dev.flotilla.cli.data.ExportCommand;
import dev.flotilla.cli.data.ImportCommand;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.terminal.Prompt;
import dev.flotilla.cli.terminal.Sizes;
import dev.flotilla.cli.terminal.Table;
import dev.flotilla.cli.terminal.Wording;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "db",
    description = "Manage databases.",
    subcommands = {
      ImportCommand.class,
      ExportCommand.class,
      InsightsCommand.class,
      ChangesCommand.class,
      MoveCommand.class,
      CheckpointCommand.class
    },
    footerHeading = Wording.EXAMPLES,
    footer = {
      "  flotilla db create shop",
      "  flotilla db create shop-preview --from shop --expiration 7d",
      "  flotilla db create shop-earlier --from shop --at 2027-01-05T09:30:00Z",
      "  flotilla db restore shop --from shop-preview",
      "  flotilla db list --json"
    })
public final class DbCommand {
  private static final String EXPIRATION = "Delete it after this long, such as 7d, or never.";
  private static final String CHECKPOINT = "As it was at this checkpoint.";
  private static final String PUSHES = "Accept the pushes of @tursodatabase/sync.";

  @Command(name = "create", description = "Create a database, empty or as a branch of another.")
  void create(
      @Parameters(paramLabel = "NAME", description = "Lower-case letters, digits and dashes.")
          String name,
      @Option(
              names = "--group",
              paramLabel = "GROUP",
              description = "Its group (default: its source's if that is pinned, or else default).")
          @Nullable String group,
      @Option(names = "--from", paramLabel = "DB", description = "Branch this database.")
          @Nullable String source,
      @Option(
              names = "--at",
              paramLabel = "TIME",
              description = "Branch it as it was at this RFC 3339 time.")
          @Nullable String time,
      @Option(names = "--checkpoint", paramLabel = "NAME", description = CHECKPOINT)
          @Nullable String checkpoint,
      @Option(names = "--schema-only", description = "Take the source's schema, and no rows.")
          boolean schemaOnly,
      @Option(names = "--expiration", paramLabel = "TIME", description = EXPIRATION)
          @Nullable String expiration,
      @Option(names = "--accept-pushes", description = PUSHES) boolean acceptPushes,
      @Mixin LimitOptions limits,
      @Mixin Target target)
      throws IOException {
    checkArgument(
        source != null || (time == null && checkpoint == null && !schemaOnly),
        "--at, --checkpoint and --schema-only need --from, the database to branch");
    ObjectNode body =
        ManagementClient.object()
            .put("name", name)
            .put("group", group)
            .put("expiration", expiration);
    if (acceptPushes) {
      body.put("accept_pushes", true);
    }
    if (source != null) {
      body.putObject("seed")
          .put("type", "database")
          .put("name", source)
          .put("timestamp", time)
          .put("checkpoint", checkpoint)
          .put("schema_only", schemaOnly ? Boolean.TRUE : null)
          .removeNulls();
    }
    JsonNode created =
        target.account().at("databases").idempotent(HttpMethod.POST, limits.addTo(body));
    target.print(
        created, "Created database " + name + " at " + created.at("/database/Url").asText());
  }

  @Command(name = "list", description = "List the databases.")
  void list(
      @Option(
              names = "--prefix",
              paramLabel = "TEXT",
              description = "Only those whose names start like this.")
          @Nullable String prefix,
      @Mixin Target target)
      throws IOException {
    JsonNode answer =
        target
            .account()
            .at("databases")
            .with(prefix == null ? Map.of() : Map.of("prefix", prefix))
            .get();
    Table table = new Table().row("NAME", "GROUP", "URL");
    for (JsonNode database : answer.path("databases")) {
      table.row(text(database, "Name"), text(database, "group"), text(database, "Url"));
    }
    target.print(answer, answer.path("databases").isEmpty() ? "There are no databases." : table);
  }

  @Command(name = "branches", description = "List a database's branches.")
  void branches(
      @Parameters(paramLabel = "NAME", description = "The database.") String name,
      @Mixin Target target)
      throws IOException {
    JsonNode answer = target.account().at("databases", name, "branches").get();
    Table table = new Table().row("NAME", "CREATED", "EXPIRES");
    for (JsonNode branch : answer.path("databases")) {
      table.row(text(branch, "Name"), text(branch, "created_at"), expiry(branch));
    }
    target.print(answer, answer.path("databases").isEmpty() ? name + " has no branches." : table);
  }

  @Command(name = "show", description = "Show a database, and to an operator where it lives.")
  void show(
      @Parameters(paramLabel = "NAME", description = "The database.") String name,
      @Mixin Target target)
      throws IOException {
    ObjectNode answer = (ObjectNode) target.account().at("databases", name).get();
    JsonNode database = answer.path("database");
    Table table =
        new Table()
            .row("Name", name)
            .row("URL", text(database, "Url"))
            .row("ID", text(database, "DbId"))
            .row("Group", text(database, "group"))
            .row("Created", text(database, "created_at"))
            .row("Expires", expiry(database))
            .row("History from", text(database, "history_from"));
    if (database.hasNonNull("parent")) {
      table.row("Branch of", text(database.path("parent"), "name"));
    }
    if (target.isOperator()) {
      String slug = target.organization().slug();
      JsonNode place = target.admin().at("organizations", slug, "databases", name).get();
      answer.set("placement", place);
      table.row("Shard", text(place, "shard")).row("Leader", text(place, "leader"));
      table.row("Replicas", Table.list(place.path("replicas")));
    }
    target.print(answer, table);
  }

  @Command(name = "config", description = "Show a database's settings, or change them.")
  void config(
      @Parameters(paramLabel = "NAME", description = "The database.") String name,
      @Option(
              names = "--size-limit",
              paramLabel = "SIZE",
              description = "The most that it may hold, such as 500MB, or none.")
          @Nullable String sizeLimit,
      @Option(names = "--block-reads", negatable = true, description = "Refuse every query.")
          @Nullable Boolean blockReads,
      @Option(names = "--block-writes", negatable = true, description = "Refuse writes.")
          @Nullable Boolean blockWrites,
      @Option(names = "--accept-pushes", negatable = true, description = PUSHES)
          @Nullable Boolean acceptPushes,
      @Option(names = "--delete-protection", negatable = true, description = "Refuse to delete it.")
          @Nullable Boolean deleteProtection,
      @Option(
              names = "--read-regions",
              paramLabel = "REGIONS",
              description =
                  "Where it is read with no trip to its leader: names with commas between, all,"
                      + " auto or none. Writes wait for those regions.")
          @Nullable String readRegions,
      @Option(names = "--expiration", paramLabel = "TIME", description = EXPIRATION)
          @Nullable String expiration,
      @Mixin LimitOptions limits,
      @Mixin Target target)
      throws IOException {
    ObjectNode changes =
        ManagementClient.object()
            .put("block_reads", blockReads)
            .put("block_writes", blockWrites)
            .put("accept_pushes", acceptPushes)
            .put("delete_protection", deleteProtection)
            .put("expiration", expiration)
            .removeNulls();
    limits.addTo(changes);
    switch (readRegions) {
      case null -> {}
      case "none" -> changes.putNull("read_regions");
      case "all", "auto" -> changes.put("read_regions", readRegions);
      default ->
          Splitter.on(',')
              .trimResults()
              .split(readRegions)
              .forEach(changes.putArray("read_regions")::add);
    }
    if (sizeLimit != null) {
      Long bytes = Sizes.parseLimit(sizeLimit);
      changes.put("size_limit", bytes == null ? "0" : bytes.toString());
    }
    ManagementClient configuration = target.account().at("databases", name, "configuration");
    JsonNode answer = changes.isEmpty() ? configuration.get() : configuration.patch(changes);
    long limit = answer.path("size_limit").asLong();
    JsonNode regions = answer.path("read_regions");
    target.print(
        answer,
        LimitOptions.show(
            answer,
            new Table()
                .row("Size limit", limit == 0 ? "none" : Sizes.format(limit))
                .row("Block reads", text(answer, "block_reads"))
                .row("Block writes", text(answer, "block_writes"))
                .row("Accept pushes", text(answer, "accept_pushes"))
                .row(
                    "Read regions",
                    regions.isArray()
                        ? String.join(", ", regions.valueStream().map(JsonNode::asText).toList())
                        : regions.asText("none"))
                .row("Delete protection", text(answer, "delete_protection"))
                .row("Expires", expiry(answer))));
  }

  @Command(
      name = "restore",
      description = "Give a database the content of an earlier moment, or of another database.")
  void restore(
      @Parameters(paramLabel = "NAME", description = "The database.") String name,
      @Option(names = "--from", paramLabel = "DB", description = "Take this database's content.")
          @Nullable String source,
      @Option(names = "--at", paramLabel = "TIME", description = "As it was at this RFC 3339 time.")
          @Nullable String time,
      @Option(names = "--checkpoint", paramLabel = "NAME", description = CHECKPOINT)
          @Nullable String checkpoint,
      @Mixin Target target)
      throws IOException {
    checkArgument(
        time != null || source != null || checkpoint != null,
        "say what to restore, with --at, --checkpoint or --from");
    ObjectNode body =
        ManagementClient.object()
            .put("source", source)
            .put("timestamp", time)
            .put("checkpoint", checkpoint)
            .removeNulls();
    JsonNode answer =
        target.account().at("databases", name, "restore").within(Duration.ofHours(1)).post(body);
    target.print(answer, "Restored database " + name + ". Its history can undo that.");
  }

  @Command(name = "delete", description = "Delete a database and its history, for good.")
  void delete(
      @Parameters(paramLabel = "NAME", description = "The database.") String name,
      @Mixin Prompt prompt,
      @Mixin Target target)
      throws IOException {
    ManagementClient database = target.account().at("databases", name);
    prompt.confirm("This deletes " + name + " and all its data, for good.", name);
    target.print(database.idempotent(HttpMethod.DELETE, null), "Deleted database " + name + ".");
  }

  private static String expiry(JsonNode database) {
    return database.path("expires_at").asText("never");
  }

  private static String text(JsonNode json, String field) {
    return json.path(field).asText();
  }
}
