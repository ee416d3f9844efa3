package dev.flotilla.control.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.faults.CentralStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** PgBouncer lends its one session to each transaction in turn, and the server does not sync. */
class PostgresBehindPoolerTest extends JdbcCatalogStoreContract {
  private static CentralStore postgres;
  private static Process pooler;
  private static int poolerPort;

  @BeforeAll
  static void startServers(@TempDir Path folder)
      throws IOException, InterruptedException, SQLException {
    postgres = new CentralStore(freePort(), folder.resolve("postgres.log"));
    try (Connection direct = DriverManager.getConnection(postgres.url(postgres.port()));
        Statement statement = direct.createStatement()) {
      statement.execute("ALTER ROLE CURRENT_USER SET synchronous_commit = off");
      poolerPort = freePort();
      Files.writeString(
          folder.resolve("pgbouncer.ini"),
          """
          [databases]
          * = host=127.0.0.1 port=%s user=%s
          [pgbouncer]
          listen_addr = 127.0.0.1
          listen_port = %s
          unix_socket_dir =
          auth_type = any
          ignore_startup_parameters = extra_float_digits
          pool_mode = transaction
          default_pool_size = 1
          """
              .formatted(postgres.port(), direct.getMetaData().getUserName(), poolerPort));
    }
    List<String> command = new ArrayList<>(List.of("/usr/sbin/pgbouncer", "pgbouncer.ini"));
    if (System.getProperty("user.name").equals("root")) {
      command.add(1, "--user=nobody");
    }
    Path log = folder.resolve("pgbouncer.log");
    pooler =
        new ProcessBuilder(command).directory(folder.toFile()).redirectError(log.toFile()).start();
    while (!Files.readString(log).contains("process up")) {
      assertThat(pooler.isAlive()).as(Files.readString(log)).isTrue();
      Thread.sleep(20);
    }
  }

  @AfterAll
  static void removeServers() throws IOException, InterruptedException {
    pooler.destroyForcibly().waitFor();
    postgres.close();
  }

  @Override
  String url() {
    return postgres.url(poolerPort);
  }

  @Test
  void eachCommitIsSynchronousAndNoSettingReachesAnotherClient() throws SQLException {
    CatalogStore store = claimed(1);
    try (Connection other = DriverManager.getConnection(url() + "&prepareThreshold=0");
        Statement statement = other.createStatement()) {
      statement.execute(
          """
          CREATE TABLE seen (setting TEXT);
          CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO seen VALUES (current_setting(''synchronous_commit'')); RETURN NULL; END';
          CREATE CONSTRAINT TRIGGER at_commit AFTER INSERT ON flotilla_feed
            INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()
          """);
      for (int sequence = 1; sequence <= 20; sequence++) {
        await(store.append(1, sequence - 1, entries(1, sequence, sequence)));
        assertThat(one(statement, "SHOW synchronous_commit")).isEqualTo("off");
        assertThat(one(statement, "SHOW statement_timeout")).isEqualTo("0");
        statement.execute("DISCARD ALL");
      }

      assertThat(one(statement, "SELECT count(*) FROM seen WHERE setting = 'on'")).isEqualTo("20");
    }
  }

  private static String one(Statement statement, String sql) throws SQLException {
    try (ResultSet row = statement.executeQuery(sql)) {
      row.next();
      return row.getString(1);
    }
  }

  private static int freePort() throws IOException {
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return free.getLocalPort();
    }
  }
}
