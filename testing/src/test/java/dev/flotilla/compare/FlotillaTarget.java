package dev.flotilla.compare;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import dev.flotilla.client.ClusterFile;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Http;
import dev.flotilla.client.Sql;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A default local cluster: three sites and two control nodes. A database lives at the site where it
 * was created, and most of its queries enter there.
 */
final class FlotillaTarget implements Target {
  private static final String ORGANIZATION = "compare";
  private static final int DEFAULT_SITES = 3;
  private static final String JAVA_OPTIONS = "FLOTILLA_JAVA_OPTS";

  private final Servers servers;
  private final String program;
  private final String dir;
  private final EdgeChoice choice;
  private final Cores warmUpCores;
  private final Http management = new Http();
  private final ClusterFile cluster;
  private final List<JsonPort> edges;
  private final String apiToken;

  /** By process id, for the nodes that have been given one core. */
  private final Map<Long, Cores> pinned = new HashMap<>();

  /**
   * @param checkout the folder of the build to run
   * @param warmUpCores where the compilers of pinned hosts run during a warm-up
   * @param pinnedHosts if it is not 0, the cluster has this many sites, and each has one core
   * @param upOptions more options for {@code flotilla up}
   */
  FlotillaTarget(
      Path checkout,
      Servers servers,
      Clients clients,
      Cores warmUpCores,
      EdgeChoice choice,
      int pinnedHosts,
      List<String> upOptions)
      throws IOException {
    this.servers = servers;
    this.program = checkout.resolve("bin/flotilla").toString();
    this.dir = servers.dir().resolve("cluster").toString();
    this.choice = choice;
    this.warmUpCores = warmUpCores;
    String sites = "--sites=" + (pinnedHosts == 0 ? DEFAULT_SITES : pinnedHosts);
    String options =
        System.getenv().getOrDefault(JAVA_OPTIONS, "")
            + (pinnedHosts == 0 ? "" : " -XX:ActiveProcessorCount=1");
    List<String> up =
        Lists.newArrayList(
            "env",
            JAVA_OPTIONS + "=" + options,
            program,
            "up",
            "--detach",
            sites,
            "--dir",
            dir,
            "--port",
            "" + servers.firstPort());
    up.addAll(upOptions);
    servers.run(up.toArray(String[]::new));
    this.cluster = ClusterFile.read(Path.of(dir));
    if (pinnedHosts > 0) {
      pinNodes(pinnedHosts);
    }
    this.edges =
        cluster.edges().stream().map(it -> new JsonPort(clients, it.url().getPort())).toList();
    this.apiToken =
        edge(0).admin(cluster.adminToken()).createOrganization(ORGANIZATION, null).join().value();
  }

  @Override
  public CompletableFuture<Database> create(Tenant tenant) {
    return edge(tenant.number())
        .account(ORGANIZATION, apiToken)
        .createDatabase(tenant.name(), "default", "")
        .thenCompose(created -> setUp(tenant, created.value().token()));
  }

  /** Compilers get a tenth of a full core, so a small host would take minutes to warm up. */
  @Override
  public void setWarmingUp(boolean isWarmingUp) throws IOException {
    for (Map.Entry<Long, Cores> node : pinned.entrySet()) {
      (isWarmingUp ? warmUpCores : node.getValue()).pinCompilers(node.getKey());
    }
  }

  @Override
  public List<ProcessHandle> processes() {
    return cluster.nodes().stream()
        .map(node -> ProcessHandle.of(node.pid()).orElseThrow())
        .toList();
  }

  @Override
  public void close() {
    management.close();
    servers.run(program, "down", "--dir", dir);
  }

  /** The control nodes share the core after the hosts'. */
  private void pinNodes(int hosts) throws IOException {
    int next = 0;
    for (ClusterFile.Node node : cluster.nodes()) {
      int core = node.roles().contains("host") ? next++ : hosts;
      Cores own = new Cores(servers.cores().first() + core, 1);
      own.pin(node.pid());
      pinned.put(node.pid(), own);
    }
  }

  private CompletableFuture<Database> setUp(Tenant tenant, String token) {
    return edge(tenant.number())
        .database(ORGANIZATION, tenant.name(), token)
        .transaction(tenant.setUp().stream().map(Sql::of).toList())
        .thenApply(reply -> {
          if (reply.value().failure().isPresent()) {
            throw new IllegalStateException(reply.value().failure().get().message());
          }
          return (write, id) -> query(tenant, token, write, id);
        });
  }

  private CompletableFuture<Item> query(Tenant tenant, String token, boolean write, int id) {

    String pipeline =
        "{\"baton\":null,\"requests\":[{\"type\":\"execute\",\"stmt\":{\"sql\":\""
            + tenant.statement(write)
            + "\",\"args\":[{\"type\":\"integer\",\"value\":\""
            + id
            + "\"}]}},{\"type\":\"close\"}]}";
    String path = "/db/" + ORGANIZATION + "/" + tenant.name() + "/v2/pipeline";
    return choice
        .send(tenant.number(), edges.size(), edge -> edges.get(edge).post(path, token, pipeline))
        .thenApply(FlotillaTarget::item);
  }

  private static Item item(JsonNode answer) {
    JsonNode rows = answer.path("results").path(0).path("response").path("result").path("rows");
    if (rows.size() != 1) {
      throw new IllegalStateException("not one row: " + answer);
    }
    JsonNode row = rows.get(0);
    return new Item(
        Long.parseLong(row.path(0).path("value").asText()), row.path(1).path("value").asText());
  }

  private EdgeClient edge(int number) {
    var url = cluster.edges().get(number % cluster.edges().size()).url();
    return new EdgeClient(management, url, Duration.ofSeconds(60));
  }
}
