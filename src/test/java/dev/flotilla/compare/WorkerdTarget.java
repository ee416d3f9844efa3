package dev.flotilla.compare;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Http;
import dev.flotilla.client.Reply;
import dev.flotilla.client.Sql;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * workerd with a SQLite Durable Object for each database: a process for each core, eviction off,
 * and clients that go straight to the right process. It has one copy of the data and no tokens.
 */
final class WorkerdTarget implements Target {
  private static final ObjectMapper JSON = new ObjectMapper();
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

  private final Servers servers;
  private final Spread<Http> clients;
  private final List<Process> workers = new ArrayList<>();

  WorkerdTarget(Servers servers, Spread<Http> clients) throws IOException {
    this.servers = servers;
    this.clients = clients;
    Files.copy(Path.of("peers/build/worker.js"), servers.dir().resolve("worker.js"));
    for (int i = 0; i < servers.coreCount(); i++) {
      Path disk = Files.createDirectory(servers.dir().resolve("disk-" + i));
      Path config = servers.dir().resolve("config-" + i + ".capnp");
      Files.writeString(config, CONFIG.formatted(disk, servers.firstPort() + i));
      workers.add(servers.start("peers/node_modules/.bin/workerd", "serve", config.toString()));
      servers.awaitPort(servers.firstPort() + i);
    }
  }

  @Override
  public CompletableFuture<Tenant> create(int number, List<Sql> setUp) {
    URI url = URI.create("http://127.0.0.1:" + (servers.firstPort() + number % workers.size()));
    Supplier<EdgeClient> worker =
        () -> new EdgeClient(clients.of(number), url, Duration.ofSeconds(60));
    String path = "/db-" + number;
    Tenant tenant =
        statement ->
            run(worker.get(), path, List.of(statement))
                .thenApply(
                    rows -> new Item(rows.get(0).get(0).asLong(), rows.get(0).get(1).asText()));
    return run(worker.get(), path, setUp).thenApply(_ -> tenant);
  }

  @Override
  public List<ProcessHandle> processes() {
    List<ProcessHandle> all = new ArrayList<>();
    for (Process worker : workers) {
      worker.descendants().forEach(all::add);
      all.add(worker.toHandle());
    }
    return all;
  }

  @Override
  public void close() {
    processes().forEach(ProcessHandle::destroyForcibly);
    workers.forEach(worker -> worker.onExit().join());
  }

  private static CompletableFuture<JsonNode> run(
      EdgeClient worker, String path, List<Sql> statements) {
    ArrayNode body = JSON.createArrayNode();
    statements.forEach(
        it -> body.addObject().put("sql", it.text()).putPOJO("args", it.arguments()));
    return worker.call("POST", path, "", body).thenApply(Reply::value);
  }
}
