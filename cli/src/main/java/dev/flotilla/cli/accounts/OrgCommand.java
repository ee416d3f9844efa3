package dev.flotilla.cli.accounts;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.terminal.Sizes;
import dev.flotilla.cli.terminal.Table;
import dev.flotilla.cli.terminal.Wording;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "org",
    description = "Manage organizations, the accounts that own databases.",
    footerHeading = Wording.EXAMPLES,
    footer = {
      "  flotilla org create acme --storage-limit 10GB",
      "  flotilla org update acme --storage-limit none",
      "  flotilla org update acme --requests-per-second 5000 --quota rows_read=1000000000"
    })
public final class OrgCommand {
  /** What an operator can set on an organization. */
  static final class Settings {
    @Option(
        names = "--storage-limit",
        paramLabel = "SIZE",
        description = "The most that its databases may hold, such as 10GB, or none.")
    private @Nullable String storageLimit;

    @Option(
        names = "--history-seconds",
        paramLabel = "N",
        description = "How far back its databases can be restored.")
    private @Nullable Long historySeconds;

    ObjectNode toJson() {
      ObjectNode body = ManagementClient.object();
      if (storageLimit != null) {
        body.put("storage_limit_bytes", Sizes.parseLimit(storageLimit));
      }
      return historySeconds == null ? body : body.put("history_seconds", historySeconds);
    }
  }

  @Command(name = "create", description = "Create an organization, and use it from now on.")
  void create(
      @Parameters(paramLabel = "SLUG", description = "Lower-case letters, digits and dashes.")
          String slug,
      @Option(
              names = "--region",
              paramLabel = "REGION",
              description = "Count its usage there, so that this needs no other region.")
          @Nullable String region,
      @Mixin Settings settings,
      @Mixin Target target)
      throws IOException {
    JsonNode created =
        target
            .admin()
            .at("organizations")
            .post(settings.toJson().put("slug", slug).put("region", region));
    String next =
        target.use(slug)
            ? "It is now the one in use; `flotilla token api` prints a token for it."
            : "Its API token:\n" + created.path("api_token").asText();
    target.print(created, "Created organization " + slug + ". " + next);
  }

  @Command(name = "list", description = "List the organizations. For the operator.")
  void list(@Mixin Target target) throws IOException {
    JsonNode answer =
        target.admin().at("organizations").getPages("organizations", Map.of(), Integer.MAX_VALUE);
    Table table = new Table().row("SLUG", "DATABASES", "STORAGE", "LIMIT");
    for (JsonNode organization : answer.path("organizations")) {
      JsonNode bytes = organization.at("/usage/storage_bytes");
      table.row(
          organization.path("slug").asText(),
          organization.at("/usage/databases").asText("?"),
          bytes.isNumber() ? Sizes.format(bytes.asLong()) : "?",
          Sizes.formatLimit(organization.path("storage_limit_bytes")));
    }
    target.print(answer, table);
  }

  @Command(name = "show", description = "Show the organization in use.")
  void show(@Mixin Target target) throws IOException {
    print(target, target.account().get().path("organization"));
  }

  @Command(name = "config", description = "Change what the organization in use may set itself.")
  void config(
      @Option(
              names = "--accept-pushes",
              negatable = true,
              description = "Accept the pushes of @tursodatabase/sync in all of its databases.")
          @Nullable Boolean acceptPushes,
      @Mixin Target target)
      throws IOException {
    checkArgument(acceptPushes != null, "name a setting to change, such as --accept-pushes");
    ObjectNode changes = ManagementClient.object().put("accept_pushes", acceptPushes);
    print(target, target.account().patch(changes).path("organization"));
  }

  @Command(name = "update", description = "Change an organization's settings.")
  void update(
      @Parameters(paramLabel = "SLUG", description = "The organization.") String slug,
      @Mixin Settings settings,
      @Mixin LimitOptions limits,
      @Option(
              names = "--suspended",
              negatable = true,
              description = "Refuse its queries and changes.")
          @Nullable Boolean suspended,
      @Mixin Target target)
      throws IOException {
    ObjectNode changes = limits.addTo(settings.toJson());
    if (suspended != null) {
      changes.put("suspended", suspended);
    }
    checkArgument(!changes.isEmpty(), "name a setting to change, such as --storage-limit");
    print(target, target.admin().at("organizations", slug).patch(changes));
  }

  @Command(name = "delete", description = "Delete an organization, with its groups and tokens.")
  void delete(
      @Parameters(paramLabel = "SLUG", description = "The organization.") String slug,
      @Option(
              names = "--force",
              description = "Delete all of its databases too, even protected ones.")
          boolean force,
      @Mixin Target target)
      throws IOException {
    JsonNode answer =
        target
            .admin()
            .at("organizations", slug)
            .with(Map.of("force", Boolean.toString(force)))
            .delete();
    target.print(answer, "Organization " + slug + " is being deleted.");
  }

  @Command(name = "use", description = "Choose the organization that later commands act on.")
  void use(
      @Parameters(paramLabel = "SLUG", description = "The organization.") String slug,
      @Mixin Target target)
      throws IOException {
    JsonNode organization = target.admin().at("organizations", slug).get();
    checkArgument(target.use(slug), "only a local cluster remembers this; set FLOTILLA_ORG");
    target.print(organization, "Now using organization " + slug + ".");
  }

  private static void print(Target target, JsonNode organization) {
    Table table =
        new Table()
            .row("Organization", organization.path("slug").asText())
            .row("Storage limit", Sizes.formatLimit(organization.path("storage_limit_bytes")))
            .row("History", history(organization.path("history_seconds")))
            .row("Accept pushes", organization.path("accept_pushes").asText());
    if (organization.path("suspended").asBoolean()) {
      table.row("State", organization.path("deleting").asBoolean() ? "being deleted" : "suspended");
    }
    target.print(organization, LimitOptions.show(organization, table));
  }

  private static String history(JsonNode seconds) {
    return seconds.isNumber() ? seconds.asText() + " s" : "a day";
  }
}
