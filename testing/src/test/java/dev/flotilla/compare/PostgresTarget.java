package dev.flotilla.compare;

import com.google.common.collect.Maps;
import dev.flotilla.compare.PostgresCodec.Prepared;
import dev.flotilla.compare.PostgresCodec.Request;
import dev.flotilla.compare.PostgresCodec.Row;
import dev.flotilla.compare.PostgresCodec.Script;
import dev.flotilla.compare.Tenant.Query;
import dev.flotilla.faults.Postgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * PostgreSQL with a schema for each tenant, fsync on, one copy and no router. A tenant always uses
 * the same connection, so each backend keeps the plans and catalog entries of only its own. No
 * query waits in this process: one that finds its connection busy is pipelined.
 */
final class PostgresTarget implements Target {
  /** About one for each client, as over HTTP. */
  static final int USUAL_CONNECTIONS = 256;

  /** Its fastest on 4 cores, but only clients in one process can share so few without a pooler. */
  static final int TUNED_CONNECTIONS = 16;

  private static final int MOST_FOR_ONE_TENANT = 64;
  private static final Pool.Limits ONE_PIPELINE = new Pool.Limits(1, Integer.MAX_VALUE);

  /** Autovacuum and checkpoints come in bursts that a short run would catch or miss by chance. */
  private static final List<String> SETTINGS =
      List.of(
          "autovacuum=off",
          "checkpoint_timeout=1d",
          "max_wal_size=8GB",
          "shared_buffers=2GB",
          "max_connections=300",
          "max_files_per_process=4000",
          "plan_cache_mode=force_generic_plan",
          "listen_addresses=127.0.0.1",
          "unix_socket_directories=''");

  private final Servers servers;
  private final Path data;
  private final ProcessHandle postmaster;
  private final List<Pool<Row>> backends = new ArrayList<>();
  private volatile int backendsPerTenant = 1;

  PostgresTarget(Servers servers, Clients clients, int connections) throws IOException {
    this.servers = servers;
    Files.setPosixFilePermissions(servers.dir(), PosixFilePermissions.fromString("rwxrwxrwx"));
    this.data = servers.dir().resolve("data");
    run("initdb", "-A", "trust", "-U", "postgres");
    String options = "-p " + servers.firstPort() + " -c " + String.join(" -c ", SETTINGS);
    run("pg_ctl", "start", "-w", "-o", options);
    long pid = Long.parseLong(Files.readAllLines(data.resolve("postmaster.pid")).getFirst());
    this.postmaster = ProcessHandle.of(pid).orElseThrow();
    for (int i = 0; i < connections; i++) {
      backends.add(
          new Pool<>(
              clients.loop(i),
              servers.firstPort(),
              ONE_PIPELINE,
              Row.class,
              pipeline -> pipeline.addLast(new PostgresCodec())));
    }
  }

  @Override
  public CompletableFuture<Database> create(Tenant tenant) {
    Map<Query, String> texts =
        Maps.toMap(List.of(Query.values()), query -> inSchema(tenant, tenant.statement(query)));
    Database database =
        (query, id) ->
            send(tenant, new Prepared(tenant.name() + query, texts.get(query), id))
                .thenApply(row -> new Item(Long.parseLong(row.get(0)), row.get(1)));
    String setUp = inSchema(tenant, String.join(";", tenant.setUp()));
    return send(tenant, new Script("CREATE SCHEMA " + tenant.name() + ";" + setUp))
        .thenApply(_ -> database);
  }

  /** A few databases get several backends each, or they could not use all the cores. */
  @Override
  public void expect(int activeDatabases) {
    backendsPerTenant = Math.clamp(backends.size() / activeDatabases, 1, MOST_FOR_ONE_TENANT);
  }

  @Override
  public List<ProcessHandle> processes() {
    return List.of(postmaster);
  }

  @Override
  public void close() {
    run("pg_ctl", "stop", "-m", "immediate");
  }

  private CompletableFuture<List<String>> send(Tenant tenant, Request request) {
    CompletableFuture<Row> row = new CompletableFuture<>();
    int each = backendsPerTenant;
    int backend = tenant.number() * each + ThreadLocalRandom.current().nextInt(each);
    backends.get(backend % backends.size()).send(request, row);
    return row.thenApply(Row::values);
  }

  private static String inSchema(Tenant tenant, String sql) {
    return sql.replace(" " + tenant.table(), " " + tenant.name() + "." + tenant.table())
        .replace("?", "$1");
  }

  private void run(String program, String... options) {
    servers.run(Postgres.command(program, data, options).toArray(String[]::new));
  }
}
