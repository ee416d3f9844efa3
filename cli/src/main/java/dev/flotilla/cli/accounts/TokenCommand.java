package dev.flotilla.cli.accounts;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.terminal.Prompt;
import dev.flotilla.cli.terminal.Wording;
import dev.flotilla.client.AccountClient;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(
    name = "token",
    description = "Make and revoke tokens.",
    subcommands = {ApiTokenCommand.class, KeyCommand.class},
    footerHeading = Wording.EXAMPLES,
    footer = {
      "  flotilla token create shop --read-only --expiration 2w",
      "  flotilla token create shop -p products:data_read -p orders:data_add",
      "  flotilla token create shop --foreign-keys-off --expiration 1h",
      "  flotilla token create default --group",
      "  flotilla token rotate shop"
    })
public final class TokenCommand {
  /** Whose tokens. */
  static final class Owner {
    @Parameters(paramLabel = "NAME", description = "The database, or with --group the group.")
    private String name;

    @Option(
        names = "--group",
        description = "NAME is a group, whose tokens open all its databases.")
    private boolean group;
  }

  /** Reads a rule as Turso's command line does. */
  static final class RuleConverter implements ITypeConverter<AccountClient.Rule> {
    @Override
    public AccountClient.Rule convert(String text) {
      int colon = text.lastIndexOf(':');
      if (colon < 0) {
        throw new TypeConversionException("it must be TABLES:ACTIONS, such as notes:data_read");
      }
      Splitter commas = Splitter.on(',').trimResults();
      String tables = text.substring(0, colon);
      return new AccountClient.Rule(
          tables.equals("all") ? null : commas.splitToList(tables),
          commas.splitToList(text.substring(colon + 1)));
    }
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
      @Option(
              names = {"-p", "--permissions"},
              paramLabel = "TABLES:ACTIONS",
              converter = RuleConverter.class,
              description =
                  "Allow only this, as in notes,tags:data_read,data_add. The table 'all' stands for"
                      + " every table. It can be repeated.")
          @Nullable List<AccountClient.Rule> rules,
      @Option(
              names = "--foreign-keys-off",
              description = "Its streams begin with foreign keys off, as a migration may need.")
          boolean foreignKeysOff,
      @Mixin Target target)
      throws IOException {
    Target.Organization organization = target.organization();
    AccountClient account = target.edge().account(organization.slug(), organization.token());
    AccountClient.Grant grant =
        new AccountClient.Grant(
            readOnly, expiration, rules == null ? List.of() : rules, foreignKeysOff);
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
