package dev.flotilla.compare;

import dev.flotilla.client.Sql;
import dev.flotilla.faults.Postgres;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/**
 * PostgreSQL with a schema for each tenant, fsync on, one copy and no router. A tenant always uses
 * the same connection, so each backend keeps the prepared plans and catalog entries of only its
 * own.
 */
final class PostgresTarget implements Target {
  private static final int CONNECTIONS = 64;
  private static final String SETTINGS =
      "-c shared_buffers=2GB -c max_wal_size=8GB -c max_files_per_process=4000 -c"
          + " listen_addresses=127.0.0.1 -c unix_socket_directories='' -c"
          + " plan_cache_mode=force_generic_plan -p ";

  private record Backend(Connection connection, ExecutorService thread) {}

  private interface Work<T> {
    T on(Connection connection) throws SQLException;
  }

  private final Servers servers;
  private final Path data;

  private final List<Backend> backends = new ArrayList<>();
  private final Spread<Backend> spread;

  PostgresTarget(Servers servers, int databases) throws IOException, SQLException {
    this.spread = new Spread<>(backends, databases);
    this.servers = servers;
    Files.setPosixFilePermissions(servers.dir(), PosixFilePermissions.fromString("rwxrwxrwx"));
    this.data = servers.dir().resolve("data");
    run("initdb", "-A", "trust", "-U", "compare");
    run("pg_ctl", "start", "-w", "-o", SETTINGS + servers.firstPort());
    String url =
        "jdbc:postgresql://127.0.0.1:%d/postgres?user=compare&prepareThreshold=1&preparedStatementCacheQueries=100000&preparedStatementCacheSizeMiB=256"
            .formatted(servers.firstPort());
    for (int i = 0; i < CONNECTIONS; i++) {
      backends.add(
          new Backend(DriverManager.getConnection(url), Executors.newSingleThreadExecutor()));
    }
  }

  @Override
  public CompletableFuture<Tenant> create(int number, List<Sql> setUp) {
    String schema = "tenant_" + number;
    Tenant tenant =
        statement ->
            on(
                number,
                connection -> {
                  try (PreparedStatement prepared = prepare(connection, schema, statement);
                      ResultSet row = prepared.executeQuery()) {
                    row.next();
                    return new Item(row.getLong(1), row.getString(2));
                  }
                });
    return on(
        number,
        connection -> {
          connection.setAutoCommit(false);
          for (Sql statement :
              Stream.concat(Stream.of(Sql.of("CREATE SCHEMA " + schema)), setUp.stream())
                  .toList()) {
            try (var once = connection.createStatement()) {
              once.execute(inSchema(schema, statement));
            }
          }
          connection.setAutoCommit(true);
          return tenant;
        });
  }

  @Override
  public List<ProcessHandle> processes() {
    try {
      long pid = Long.parseLong(Files.readAllLines(data.resolve("postmaster.pid")).getFirst());
      ProcessHandle postmaster = ProcessHandle.of(pid).orElseThrow();
      return Stream.concat(Stream.of(postmaster), postmaster.descendants()).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    backends.forEach(backend -> backend.thread().shutdownNow());
    run("pg_ctl", "stop", "-m", "immediate");
  }

  private <T> CompletableFuture<T> on(int tenant, Work<T> work) {
    Backend backend = spread.of(tenant);
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return work.on(backend.connection());
          } catch (SQLException e) {
            throw new IllegalStateException(e);
          }
        },
        backend.thread());
  }

  private static PreparedStatement prepare(Connection connection, String schema, Sql statement)
      throws SQLException {
    PreparedStatement prepared = connection.prepareStatement(inSchema(schema, statement));
    for (int i = 0; i < statement.arguments().size(); i++) {
      prepared.setObject(i + 1, statement.arguments().get(i));
    }
    return prepared;
  }

  private static String inSchema(String schema, Sql statement) {
    return statement.text().replace(" items", " " + schema + ".items");
  }

  private void run(String program, String... options) {
    servers.run(Postgres.command(program, data, options).toArray(String[]::new));
  }
}
