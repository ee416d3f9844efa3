package dev.flotilla.compare;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import dev.flotilla.client.ClusterFile;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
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
  private final Clients clients;
  private final ClusterFile cluster;
  private final List<JsonPort> edges;
  private final String apiToken;

  /** By process id, for the nodes that have been given one core. */
  private final Map<Long, Cores> pinned = new HashMap<>();

  private volatile Via via = Via.HTTP;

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
      List<String> upOptions,
      boolean hasTls)
      throws IOException {
    this.servers = servers;
    this.program = checkout.resolve("bin/flotilla").toString();
    this.dir = servers.dir().resolve("cluster").toString();
    this.choice = choice;
    this.clients = clients;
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
    if (hasTls) {
      up.add("--node-tls");
    }
    servers.run(up.toArray(String[]::new));
    SslContext tls = hasTls ? restartWithTls(up) : null;
    this.cluster = ClusterFile.read(Path.of(dir));
    if (pinnedHosts > 0) {
      pinNodes(pinnedHosts);
    }
    this.edges =
        cluster.edges().stream().map(it -> new JsonPort(clients, it.url().getPort(), tls)).toList();
    this.apiToken =
        edges
            .getFirst()
            .post(
                "/admin/v1/organizations",
                cluster.adminToken(),
                "{\"slug\":\"" + ORGANIZATION + "\"}")
            .join()
            .required("api_token")
            .asText();
  }

  @Override
  public CompletableFuture<Database> create(Tenant tenant) {
    JsonPort home = edges.get(choice.homeOf(tenant, edges.size()));
    String body = "{\"name\":\"" + tenant.name() + "\",\"group\":\"default\",\"token\":true}";
    return home.post("/v1/organizations/" + ORGANIZATION + "/databases", apiToken, body)
        .thenCompose(created -> {
          HranaDatabase database =
              new HranaDatabase(tenant, clients, ORGANIZATION, created.required("jwt").asText());
          Database queried =
              (query, id) ->
                  choice.send(
                      tenant,
                      edges.size(),
                      edge -> database.query(edges.get(edge), via, query, id));
          return database.setUp(home).thenApply(_ -> queried);
        });
  }

  @Override
  public void use(Via via) {
    this.via = via;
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

  /** Only a fleet file can give TLS to an edge on loopback, so the cluster is started twice. */
  private SslContext restartWithTls(List<String> up) throws IOException {
    close();
    File file = Path.of(dir, "fleet.json").toFile();
    ObjectMapper json = new ObjectMapper();
    json.writeValue(file, ((ObjectNode) json.readTree(file)).put("edge_tls", true));
    File authority = Path.of(dir, "ca.crt").toFile();
    up.add(1, "SSL_CERT_FILE=" + authority);
    servers.run(up.toArray(String[]::new));
    return SslContextBuilder.forClient().trustManager(authority).build();
  }
}
