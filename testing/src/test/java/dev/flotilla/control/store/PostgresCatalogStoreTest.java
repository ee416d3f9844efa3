package dev.flotilla.control.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.faults.CentralStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PostgresCatalogStoreTest extends JdbcCatalogStoreContract {
  private static CentralStore postgres;

  @BeforeAll
  static void startServer(@TempDir Path folder) throws IOException, InterruptedException {
    int port;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    postgres = new CentralStore(port, folder.resolve("postgres.log"));
  }

  @AfterAll
  static void removeServer() throws IOException, InterruptedException {
    postgres.close();
  }

  @Override
  String url() {
    return postgres.url(postgres.port());
  }

  @Test
  void aCrashOfTheServerFailsCallsAndLosesNothing() throws IOException, InterruptedException {
    CatalogStore store = claimed(1);
    await(store.append(1, 0, entries(1, 1, 3)));

    postgres.kill();
    assertThat(failureOf(store.head()).mayHaveApplied()).isTrue();
    assertThat(failureOf(store.head())).hasMessageContaining("refused");

    postgres.start();
    assertThat(await(store.read(0))).isEqualTo(entries(1, 1, 3));
  }

  @Test
  void aStatementThatIsGivenUpWaitsForNoLock() throws SQLException {
    CatalogStore store = claimed(1);
    try (Connection other = DriverManager.getConnection(url());
        Statement statement = other.createStatement()) {
      other.setAutoCommit(false);
      statement.execute("LOCK TABLE flotilla_feed");

      assertThat(failureOf(store.append(1, 0, entries(1, 1, 1))).mayHaveApplied()).isTrue();

      String waiting = "SELECT FROM pg_locks WHERE NOT granted";
      for (int tries = 0; statement.executeQuery(waiting).next(); tries++) {
        assertThat(tries).as("looks at a statement that still waits").isLessThan(600);
        statement.execute("SELECT pg_sleep(0.05)");
      }
    }
    assertThat(await(store.read(0))).isEmpty();
  }
}
