package dev.flotilla.cli.remote;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import dev.flotilla.client.AccountClient;
import dev.flotilla.client.ClusterFile;
import dev.flotilla.client.DatabaseClient;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Http;
import dev.flotilla.client.Reply;
import dev.flotilla.storage.FileChecks;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The options that say which fleet and organization a command acts on, and the clients that follow
 * from them. A local cluster's folder stands in for the URL and the tokens.
 */
public final class Target {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  /** An organization, and its API token or the admin token. */
  public record Organization(String slug, String token) {}

  @Option(names = "--json", order = 10, description = "Print JSON, for scripts.")
  private boolean json;

  @Option(
      names = "--org",
      order = 11,
      paramLabel = "SLUG",
      defaultValue = "${env:FLOTILLA_ORG}",
      description = "The organization (default: the one in use) [FLOTILLA_ORG].")
  private @Nullable String slug;

  @Mixin private DirOption dir;

  @Option(
      names = "--url",
      order = 13,
      paramLabel = "URL",
      defaultValue = "${env:FLOTILLA_URL}",
      description = "An edge of a fleet, in place of --dir [FLOTILLA_URL].")
  private @Nullable String url;

  @Option(
      names = "--token",
      order = 14,
      paramLabel = "TOKEN",
      description = "An organization's API token [FLOTILLA_TOKEN].")
  private @Nullable String apiToken = System.getenv("FLOTILLA_TOKEN");

  @Option(
      names = "--admin-token",
      order = 15,
      paramLabel = "TOKEN",
      description = "The fleet's admin token [FLOTILLA_ADMIN_TOKEN].")
  private @Nullable String adminToken = System.getenv("FLOTILLA_ADMIN_TOKEN");

  private final Supplier<Http> http = Suppliers.memoize(Http::new);
  private @Nullable EdgeClient edge;
  private @Nullable Organization organization;

  public Path dir() {
    return dir.path();
  }

  public boolean isJson() {
    return json;
  }

  /** Prints the API's answer with {@code --json}, and otherwise the text for people. */
  public void print(JsonNode answer, Object text) {
    System.out.println(json ? answer.toPrettyString() : text);
  }

  public EdgeClient edge() throws IOException {
    if (edge == null) {
      edge =
          new EdgeClient(http.get(), url == null ? firstLiveEdge(http.get()) : parse(url), TIMEOUT);
    }
    return edge;
  }

  /** The same edge and organization, through other connections. */
  public Target through(Http connections) throws IOException {
    Target same = new Target();
    same.organization = organization();
    same.edge = new EdgeClient(connections, edge().url(), TIMEOUT);
    return same;
  }

  /** Has the next call look for a live edge again. */
  public void leaveEdge() {
    edge = null;
  }

  public boolean isOperator() {
    return adminToken != null || url == null;
  }

  /** The calls below {@code /admin/v1}. */
  public ManagementClient admin() throws IOException {
    checkArgument(isOperator(), "this needs the admin token; set FLOTILLA_ADMIN_TOKEN");
    return adminWith(adminToken != null ? checked(adminToken) : cluster().adminToken());
  }

  public ManagementClient adminWith(String token) throws IOException {
    return new ManagementClient(edge(), "/admin/v1", token);
  }

  /** The fleet in the folder, and then the one at the URL if one was given. */
  public List<Target> folderFirst() {
    if (url == null) {
      return List.of(this);
    }
    Target inFolder = new Target();
    inFolder.dir = dir;
    inFolder.adminToken = null;
    return List.of(inFolder, this);
  }

  /** The API token that was given, or else the one that the operator hands out. */
  public String apiToken() throws IOException {
    if (apiToken != null) {
      return organization().token();
    }
    ManagementClient tokens = admin().at("organizations", organization().slug(), "auth", "tokens");
    return tokens.post(ManagementClient.object()).path("api_token").asText();
  }

  /** The calls below {@code /v1/organizations/{org}}. */
  public ManagementClient account() throws IOException {
    return new ManagementClient(edge(), "/v1/organizations", organization().token())
        .at(organization().slug());
  }

  public Organization organization() throws IOException {
    if (organization == null) {
      organization = apiToken == null ? asOperator() : identify(checked(apiToken));
    }
    return organization;
  }

  /** The calls below a database's URL. With {@code --org}, this needs no token but theirs. */
  public ManagementClient below(String database, String token) throws IOException {
    return new ManagementClient(edge(), "/db", checked(token))
        .at(slug != null ? slug : organization().slug(), database);
  }

  public DatabaseClient database(String name) throws IOException {
    return edge().database(organization().slug(), name, databaseToken(name));
  }

  /** The same, with a token on these terms. */
  public DatabaseClient database(String name, AccountClient.Grant grant) throws IOException {
    return edge().database(organization().slug(), name, databaseToken(name, grant));
  }

  /** Whether the command acts with an organization's API token, and not as the operator. */
  public boolean hasApiToken() {
    return apiToken != null;
  }

  /** A token with full access, for this command's own use. */
  public String databaseToken(String name) throws IOException {
    return databaseToken(name, AccountClient.Grant.FULL);
  }

  private String databaseToken(String name, AccountClient.Grant grant) throws IOException {
    AccountClient account = edge().account(organization().slug(), organization().token());
    return account.mintDatabaseToken(name, grant).join().value();
  }

  /** Makes an organization the default of a local cluster. False if the target is not one. */
  public boolean use(String newSlug) throws IOException {
    if (url == null) {
      Files.writeString(slugFile(), newSlug + "\n");
    }
    return url == null;
  }

  /** With the admin token itself, so that the audit list names the operator. */
  private Organization asOperator() throws IOException {
    checkArgument(isOperator(), "this needs an organization's API token; set FLOTILLA_TOKEN");
    ManagementClient admin = admin();
    return new Organization(slug(), admin.token());
  }

  /** The organization that was named or is in use. It asks no edge. */
  public String slug() throws IOException {
    checkArgument(
        slug != null || (url == null && FileChecks.exists(slugFile())),
        "no organization is in use; name one with --org, or make one with `flotilla org create`");
    return slug != null ? slug : Files.readString(slugFile()).strip();
  }

  private Organization identify(String token) throws IOException {
    if (slug != null) {
      return new Organization(slug, token);
    }
    JsonNode own = new ManagementClient(edge(), "/v1/organizations", token).get();
    return new Organization(own.at("/organizations/0/slug").asText(), token);
  }

  private URI firstLiveEdge(Http http) throws IOException {
    String reason = "";
    for (ClusterFile.Edge candidate : cluster().edges()) {
      Reply<String> health = http.getText(candidate.url().resolve("/health"), PROBE_TIMEOUT).join();
      if (health.ok()) {
        return candidate.url();
      }
      reason = health.message();
    }
    throw new IOException("no edge answers; is the cluster up?\n" + reason);
  }

  private ClusterFile cluster() throws IOException {
    return ClusterFile.read(dir.path().resolve(ClusterFile.NAME));
  }

  private Path slugFile() {
    return dir.path().resolve("current-org");
  }

  private static URI parse(String url) {
    URI parsed = URI.create(CharMatcher.is('/').trimTrailingFrom(url.strip()));
    checkArgument(
        parsed.getHost() != null
            && String.valueOf(parsed.getScheme()).matches("https?")
            && parsed.getPath().isEmpty(),
        "'%s' is not an edge's URL, such as http://127.0.0.1:7001",
        url);
    return parsed;
  }

  private static String checked(String token) {
    checkArgument(token.strip().matches("[!-~]+"), "the token is empty, or is not plain text");
    return token.strip();
  }
}
