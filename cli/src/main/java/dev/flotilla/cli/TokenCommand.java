package dev.flotilla.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.flotilla.client.AccountClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = "Make and revoke tokens.",
    subcommands = {ApiTokenCommand.class, KeyCommand.class},
    footerHeading = Main.EXAMPLES,
    footer = {
      "  flotilla token create shop --read-only --expiration 2w",
      "  flotilla token create default --group",
      "  flotilla token rotate shop"
    })
final class TokenCommand {
  /** Whose tokens. */
  static final class Owner {
    @Parameters(paramLabel = "NAME", description = "The database, or with --group the group.")
    private String name;

    @Option(
        names = "--group",
        description = "NAME is a group, whose tokens open all its databases.")
    private boolean group;
  }

  @Command(name = "create", description = "Print a new token for queries.")
  void create(
      @Mixin Owner owner,
      @Option(names = "--read-only", description = "It cannot write.") boolean readOnly,
      @Option(
              names = "--expiration",
              paramLabel = "TIME",
              defaultValue = "never",
              description = "How long it lasts, such as 2w or 1d12h (default: never).")
          String expiration,
      @Mixin Target target)
      throws IOException {
    Target.Organization organization = target.organization();
    AccountClient account = target.edge().account(organization.slug(), organization.token());
    AccountClient.Grant grant = new AccountClient.Grant(readOnly, expiration);
    var minted =
        owner.group
            ? account.mintGroupToken(owner.name, grant)
            : account.mintDatabaseToken(owner.name, grant);
    String token = minted.join().value();
    target.print(ManagementClient.object().put("jwt", token), token);
  }

  @Command(name = "rotate", description = "Revoke every token of a database or group.")
  void rotate(@Mixin Owner owner, @Mixin Prompt prompt, @Mixin Target target) throws IOException {
    ManagementClient api =
        target.account().at(owner.group ? "groups" : "databases", owner.name, "auth", "rotate");
    prompt.confirm("Apps that hold a token of " + owner.name + " will be locked out.", owner.name);
    JsonNode answer = api.post(ManagementClient.object());
    target.print(answer, "Revoked the tokens of " + owner.name + ".");
  }
}
