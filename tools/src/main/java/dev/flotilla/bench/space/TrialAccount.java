package dev.flotilla.bench.space;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.flotilla.bench.app.Account;
import dev.flotilla.client.AccountClient;
import dev.flotilla.client.AdminClient;
import dev.flotilla.client.ClusterFile;
import dev.flotilla.client.DatabaseClient;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Http;
import dev.flotilla.client.Reply;
import dev.flotilla.client.Result;
import dev.flotilla.client.Sql;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A new account, with calls that block. Any thread may use it. A call that is refused is repeated.
 * So is one that is lost, if changes have idempotency keys; any other error is thrown.
 */
final class TrialAccount implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final int MAX_ATTEMPTS = 100;

  private final Http http = new Http();
  private final String slug = "bench-" + UUID.randomUUID();
  private final LongAdder repeats = new LongAdder();
  private final List<EdgeClient> edges;
  private final AdminClient admin;
  private final String apiToken;
  private final boolean keyed;

  /** A database, reached through the edge that made it. */
  final class Handle {
    private final String name;
    private final int edge;
    private final DatabaseClient client;

    private Handle(String name, int edge, String token) {
      this.name = name;
      this.edge = edge;
      this.client = edge(edge).database(slug, name, token);
    }

    Handle branch() {
      return branch(edge);
    }

    Handle branch(int through) {
      return make(
          through, fresh -> account(through).createBranch(fresh, Account.GROUP, name, key(fresh)));
    }

    void write(String sql, Object... arguments) {
      run(keyed ? client.withKey(UUID.randomUUID().toString()) : client, Sql.of(sql, arguments));
    }

    /** The one integer that a query gives. */
    long number(String sql, Object... arguments) {
      return (Long)
          requireNonNull(run(client, Sql.of(sql, arguments)).rows().getFirst().getFirst());
    }

    int shard() {
      return insist(() -> admin.locate(slug, name)).shard();
    }

    void delete() {
      insist(() -> account(edge).deleteDatabase(name, key("delete " + name)));
    }
  }

  TrialAccount(ClusterFile cluster, Duration history, boolean keyed) {
    this.keyed = keyed;
    edges =
        cluster.edges().stream().map(edge -> new EdgeClient(http, edge.url(), TIMEOUT)).toList();
    admin = edge(0).admin(cluster.adminToken());
    apiToken = insist(() -> admin.createOrganization(slug, null));
    insist(() -> admin.setHistory(slug, history));
  }

  /** Edges are counted round. */
  Handle create(int edge) {
    return make(edge, fresh -> account(edge).createDatabase(fresh, Account.GROUP, key(fresh)));
  }

  long repeats() {
    return repeats.sum();
  }

  @Override
  public void close() {
    http.close();
  }

  private Handle make(
      int edge, Function<String, CompletableFuture<Reply<AccountClient.Created>>> create) {
    String name = UUID.randomUUID().toString();
    return new Handle(name, edge, insist(() -> create.apply(name)).token());
  }

  private Result.Rows run(DatabaseClient client, Sql sql) {
    return insist(() -> client.execute(sql)).rows(0);
  }

  private <T> T insist(Supplier<CompletableFuture<Reply<T>>> call) {
    Reply<T> reply = call.get().join();
    for (int attempt = 1; attempt < MAX_ATTEMPTS && isPassing(reply); attempt++) {
      repeats.increment();
      Uninterruptibles.sleepUninterruptibly(PAUSE);
      reply = call.get().join();
    }
    return reply.value();
  }

  private String key(String key) {
    return keyed ? key : "";
  }

  private boolean isPassing(Reply<?> reply) {
    return (keyed && reply.unknown()) || reply.status() == 429 || reply.status() == 503;
  }

  private AccountClient account(int edge) {
    return edge(edge).account(slug, apiToken);
  }

  private EdgeClient edge(int index) {
    return edges.get(index % edges.size());
  }
}
