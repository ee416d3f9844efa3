package dev.flotilla.compare;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * workerd with a SQLite Durable Object for each database: a process for each core, eviction off,
 * and clients that go straight to the right process. It has one copy of the data and no tokens.
 */
final class WorkerdTarget implements Target {
  private static final String CONFIG =
      """
      using Workerd = import "/workerd/workerd.capnp";
      const config :Workerd.Config = (
        services = [
          (name = "main", worker = (
            modules = [(name = "worker.js", esModule = embed "worker.js")],
            compatibilityDate = "2026-01-01",
            durableObjectNamespaces = [
              (className = "Database", uniqueKey = "db", enableSql = true, preventEviction = true)],
            durableObjectStorage = (localDisk = "disk"),
            bindings = [(name = "DATABASES", durableObjectNamespace = "Database")])),
          (name = "disk", disk = (path = "%s", writable = true)),
          (name = "internet", network = (allow = []))],
        sockets = [(name = "http", address = "127.0.0.1:%d", http = (), service = "main")]);
      """;

  private final List<Process> workers = new ArrayList<>();
  private final List<JsonPort> ports = new ArrayList<>();

  /**
   * @param peers the folder that has the worker's source
   */
  WorkerdTarget(Path peers, Servers servers, Clients clients) throws IOException {
    if (Files.notExists(peers.resolve("node_modules"))) {
      servers.run("npm", "--prefix", peers.toString(), "ci");
    }
    servers.run("npm", "--prefix", peers.toString(), "run", "build");
    Files.copy(peers.resolve("build/worker.js"), servers.dir().resolve("worker.js"));
    String workerd = peers.resolve("node_modules/.bin/workerd").toString();
    for (int i = 0; i < servers.cores().count(); i++) {
      int port = servers.firstPort() + i;
      Path disk = Files.createDirectory(servers.dir().resolve("disk-" + i));
      Path config = servers.dir().resolve("config-" + i + ".capnp");
      Files.writeString(config, CONFIG.formatted(disk, port));
      workers.add(servers.start(workerd, "serve", config.toString()));
      servers.awaitPort(port);
      ports.add(new JsonPort(clients, port));
    }
  }

  @Override
  public CompletableFuture<Database> create(Tenant tenant) {
    JsonPort port = ports.get(tenant.number() % ports.size());
    String path = "/" + tenant.name();
    Database database =
        (query, id) ->
            port.post(path, "none", "[" + statement(tenant.statement(query), "" + id) + "]")
                .thenApply(rows -> rows.required(0))
                .thenApply(row -> new Item(row.required(0).asLong(), row.required(1).asText()));
    String setUp =
        tenant.setUp().stream().map(sql -> statement(sql, "")).collect(joining(",", "[", "]"));
    return port.post(path, "none", setUp).thenApply(_ -> database);
  }

  @Override
  public List<ProcessHandle> processes() {
    return workers.stream().map(Process::toHandle).toList();
  }

  @Override
  public void close() {
    for (Process worker : workers) {
      worker.descendants().forEach(ProcessHandle::destroyForcibly);
      worker.destroyForcibly().onExit().join();
    }
  }

  private static String statement(String sql, String arguments) {
    return "{\"sql\":\"" + sql + "\",\"args\":[" + arguments + "]}";
  }
}
