package dev.flotilla.cli.apps;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.terminal.Table;
import dev.flotilla.cli.terminal.Wording;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "app",
    description = "Let an app's end users call stored operations, with no server.",
    footerHeading = Wording.EXAMPLES,
    footer = {
      "  flotilla app key todos --issuer https://id.example --audience todos --jwks keys.json",
      "  flotilla app call todos add '{\"title\": \"milk\"}' --as $(flotilla app user todos ann)"
    })
public final class AppCommand {
  private static final String DATABASE = "The database.";
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .configure(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES, false);

  /** What both kinds of token take. */
  static final class Terms {
    @Option(
        names = "--expiration",
        paramLabel = "TIME",
        defaultValue = "never",
        description = "How long it lasts, such as 15m (default: never).")
    private String expiration;

    @Option(names = "--read-only", description = "It cannot write.")
    private boolean readOnly;

    @Option(
        names = "--changes",
        paramLabel = "TABLE",
        split = ",",
        description = "It may hear when anybody writes this table.")
    private @Nullable List<String> changes;
  }

  @Command(
      name = "key",
      description = "Print an app key, which may be published, and signs users in.")
  void key(
      @Parameters(paramLabel = "DB", description = DATABASE) String database,
      @Option(
              names = "--issuer",
              required = true,
              paramLabel = "ISS",
              description = "The iss of the provider's JWTs.")
          String issuer,
      @Option(names = "--audience", required = true, paramLabel = "AUD", description = "Their aud.")
          String audience,
      @Option(names = "--jwks", paramLabel = "FILE", description = "The provider's public keys.")
          @Nullable Path jwks,
      @Option(
              names = "--jwks-url",
              paramLabel = "URL",
              description = "Where to fetch those instead.")
          @Nullable String jwksUrl,
      @Option(
              names = "--claim",
              paramLabel = "NAME",
              split = ",",
              description = "Pass this claim on to operations.")
          @Nullable List<String> claims,
      @Option(
              names = "--prefix",
              paramLabel = "TEXT",
              description = "Put this before each user's id.")
          @Nullable String prefix,
      @Mixin Terms terms,
      @Mixin Target target)
      throws IOException {
    ObjectNode body = ManagementClient.object();
    ObjectNode signIn =
        body.putObject("sign_in")
            .put("issuer", issuer)
            .put("audience", audience)
            .put("jwks_url", jwksUrl)
            .put("prefix", prefix);
    if (jwks != null) {
      signIn.set("jwks", parse(jwks.toString(), Files.readString(jwks)));
    }
    if (claims != null) {
      claims.forEach(signIn.putArray("claims")::add);
    }
    mint(target, database, terms, body);
  }

  @Command(name = "user", description = "Print a token that calls operations as one user.")
  void user(
      @Parameters(paramLabel = "DB", description = DATABASE) String database,
      @Parameters(paramLabel = "ID", description = "The user's $uid.") String sub,
      @Option(
              names = "--claims",
              paramLabel = "JSON",
              defaultValue = "{}",
              description = "An object of the user's claims.")
          String claims,
      @Mixin Terms terms,
      @Mixin Target target)
      throws IOException {
    ObjectNode body = ManagementClient.object();
    body.putObject("user").put("sub", sub).set("claims", parse("--claims", claims));
    mint(target, database, terms, body);
  }

  @Command(name = "sign-in", description = "Exchange a provider's JWT for a user token.")
  void signIn(
      @Parameters(paramLabel = "DB", description = DATABASE) String database,
      @Parameters(paramLabel = "JWT", description = "The provider's token.") String jwt,
      @Option(names = "--as", required = true, paramLabel = "KEY", description = "The app key.")
          String key,
      @Mixin Target target)
      throws IOException {
    JsonNode answer =
        target.below(database, key).at("sign-in").post(ManagementClient.object().put("jwt", jwt));
    target.print(answer, answer.path("jwt").asText());
  }

  @Command(name = "call", description = "Call a stored operation.")
  void call(
      @Parameters(paramLabel = "DB", description = DATABASE) String database,
      @Parameters(paramLabel = "OPERATION", description = "Its name.") String operation,
      @Parameters(
              arity = "0..1",
              paramLabel = "JSON",
              defaultValue = "{}",
              description = "An object of its arguments.")
          String arguments,
      @Option(
              names = "--as",
              required = true,
              paramLabel = "TOKEN",
              description = "A user token or an app key.")
          String token,
      @Mixin Target target)
      throws IOException {
    JsonNode answer =
        target.below(database, token).at("call", operation).post(parse("the arguments", arguments));
    Table table = new Table().row(cells(answer.path("columns")));
    answer.path("rows").forEach(row -> table.row(cells(row)));
    target.print(
        answer,
        answer.path("columns").isEmpty() ? "Rows changed: " + answer.path("rows_affected") : table);
  }

  private static void mint(Target target, String database, Terms terms, ObjectNode body)
      throws IOException {
    if (terms.changes != null) {
      terms.changes.forEach(body.putArray("changes")::add);
    }
    JsonNode answer =
        target
            .account()
            .at("databases", database, "auth", "tokens")
            .with(
                Map.of(
                    "expiration",
                    terms.expiration,
                    "authorization",
                    terms.readOnly ? "read-only" : "full-access"))
            .post(body);
    target.print(answer, answer.path("jwt").asText());
  }

  private static Object[] cells(JsonNode values) {
    return values.valueStream().map(it -> it.isTextual() ? it.asText() : it.toString()).toArray();
  }

  private static JsonNode parse(String what, String json) {
    try {
      return JSON.readTree(json);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(what + " must be JSON: " + e.getOriginalMessage(), e);
    }
  }
}
