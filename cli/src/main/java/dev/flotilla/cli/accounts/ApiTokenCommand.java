package dev.flotilla.cli.accounts;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.terminal.Prompt;
import dev.flotilla.cli.terminal.Table;
import dev.flotilla.cli.terminal.Wording;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "api",
    description = "Print an API token of the organization, or manage its named ones.",
    footerHeading = Wording.EXAMPLES,
    footer = {
      "  flotilla token api create deploys",
      "  flotilla token api create agent --prefix shop- --expiration 1d",
      "  flotilla token api revoke deploys"
    })
final class ApiTokenCommand implements Callable<Integer> {
  @Mixin private Target own;

  @Override
  public Integer call() throws IOException {
    String token = own.apiToken();
    own.print(ManagementClient.object().put("api_token", token), token);
    return 0;
  }

  @Command(name = "create", description = "Print a new API token. It is shown only this once.")
  void create(
      @Parameters(paramLabel = "NAME", description = "Lower-case letters, digits and dashes.")
          String name,
      @Option(
              names = "--group",
              paramLabel = "GROUP",
              description = "It reaches only this group. This needs --scope.")
          @Nullable String group,
      @Option(
              names = "--prefix",
              paramLabel = "TEXT",
              description = "It reaches only databases whose names start like this.")
          @Nullable String prefix,
      @Option(
              names = "--scope",
              paramLabel = "SCOPE",
              split = ",",
              description =
                  "Allow only this, such as read, db:create or full-access. It can be repeated.")
          @Nullable List<String> scopes,
      @Option(
              names = "--expiration",
              paramLabel = "TIME",
              description = "How long it lasts, such as 2w or 1d12h (default: never).")
          @Nullable String expiration,
      @Mixin Target target)
      throws IOException {
    ObjectNode terms =
        ManagementClient.object()
            .put("group", group)
            .put("prefix", prefix)
            .put("expiration", expiration)
            .removeNulls();
    if (scopes != null) {
      scopes.forEach(terms.putArray("scopes")::add);
    }
    JsonNode created = tokens(target, name).post(terms);
    target.print(created, created.path("token").asText());
  }

  @Command(name = "list", description = "List the API tokens that have not been revoked.")
  void list(@Mixin Target target) throws IOException {
    JsonNode answer = tokens(target).get();
    Table table = new Table().row("NAME", "CREATED", "EXPIRES", "GROUP", "PREFIX", "SCOPES");
    for (JsonNode token : answer.path("tokens")) {
      table.row(
          token.path("name").asText(),
          token.path("created_at").asText(),
          token.path("expires_at").asText("never"),
          token.path("group").asText("any"),
          token.path("prefix").asText("any"),
          token.has("scopes") ? Table.list(token.path("scopes")) : "all");
    }
    target.print(answer, table);
  }

  @Command(
      name = "revoke",
      description = "Revoke an API token. The query tokens that it minted stay.")
  void revoke(
      @Parameters(paramLabel = "NAME", description = "The token's name.") String name,
      @Mixin Prompt prompt,
      @Mixin Target target)
      throws IOException {
    ManagementClient api = tokens(target, name);
    prompt.confirm("Whoever holds the API token " + name + " will be locked out.", name);
    target.print(api.delete(), "Revoked the API token " + name + ".");
  }

  private static ManagementClient tokens(Target target, String... name) throws IOException {
    Target.Organization organization = target.organization();
    return new ManagementClient(target.edge(), "/v1/auth/api-tokens", organization.token())
        .at(name)
        .with(Map.of("organization", organization.slug()));
  }
}
