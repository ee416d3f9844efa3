package dev.flotilla.compare;

import dev.flotilla.client.Answer;
import dev.flotilla.client.ClusterFile;
import dev.flotilla.client.DatabaseClient;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Http;
import dev.flotilla.client.Reply;
import dev.flotilla.client.Sql;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A default local cluster: three sites and two control nodes. Each app uses its nearest edge. */
final class FlotillaTarget implements Target {
  private static final String ORGANIZATION = "compare";

  private final Servers servers;
  private final String dir;
  private final ClusterFile cluster;
  private final Spread<Http> clients;
  private final String apiToken;

  FlotillaTarget(Servers servers, Spread<Http> clients) throws IOException {
    this.servers = servers;
    this.clients = clients;
    this.dir = servers.dir().resolve("cluster").toString();
    servers.run("bin/flotilla", "up", "--detach", "--dir", dir, "--port", "" + servers.firstPort());
    this.cluster = ClusterFile.read(Path.of(dir));
    this.apiToken =
        edge(0).admin(cluster.adminToken()).createOrganization(ORGANIZATION, null).join().value();
  }

  @Override
  public CompletableFuture<Tenant> create(int number, List<Sql> setUp) {
    String name = "db-" + number;
    return edge(number)
        .account(ORGANIZATION, apiToken)
        .createDatabase(name, "default", "")
        .thenCompose(created -> {
          String token = created.value().token();
          Supplier<DatabaseClient> database =
              () -> edge(number).database(ORGANIZATION, name, token);
          return database
              .get()
              .transaction(setUp)
              .thenApply(reply -> tenant(database, reply.value()));
        });
  }

  @Override
  public List<ProcessHandle> processes() {
    return cluster.nodes().stream()
        .map(node -> ProcessHandle.of(node.pid()).orElseThrow())
        .toList();
  }

  @Override
  public void close() {
    servers.run("bin/flotilla", "down", "--dir", dir);
  }

  private static Tenant tenant(Supplier<DatabaseClient> database, Answer setUp) {
    if (setUp.failure().isPresent()) {
      throw new IllegalStateException(setUp.failure().get().message());
    }
    return statement ->
        execute(database.get(), statement)
            .thenApply(reply -> reply.value().rows(0).rows().getFirst())
            .thenApply(row -> new Item((Long) row.get(0), (String) row.get(1)));
  }

  /** A query that is shed is sent again, and its wait and CPU count against the answer. */
  private static CompletableFuture<Reply<Answer>> execute(DatabaseClient database, Sql statement) {
    return database
        .execute(statement)
        .thenCompose(reply ->
            reply.status() == 429
                ? execute(database, statement)
                : CompletableFuture.completedFuture(reply));
  }

  private EdgeClient edge(int number) {
    var url = cluster.edges().get(number % cluster.edges().size()).url();
    return new EdgeClient(clients.of(number), url, Duration.ofSeconds(60));
  }
}
