package dev.flotilla.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "api",
    description = "Print an API token of the organization, or manage its named ones.",
    footerHeading = Main.EXAMPLES,
    footer = {"  flotilla token api create deploys", "  flotilla token api revoke deploys"})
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
      @Mixin Target target)
      throws IOException {
    JsonNode created = tokens(target, name).post(ManagementClient.object());
    target.print(created, created.path("token").asText());
  }

  @Command(name = "list", description = "List the API tokens that have not been revoked.")
  void list(@Mixin Target target) throws IOException {
    JsonNode answer = tokens(target).get();
    Table table = new Table().row("NAME", "CREATED");
    for (JsonNode token : answer.path("tokens")) {
      table.row(token.path("name").asText(), token.path("created_at").asText());
    }
    target.print(answer, table);
  }

  @Command(name = "revoke", description = "Revoke an API token, but not the tokens that it minted.")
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
