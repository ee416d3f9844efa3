package dev.flotilla.control.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.known.ExpectedToFail;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KnownBugsTest {
  @Test
  @ExpectedToFail("the standby's claim")
  void aStandbyTakesOverFromAProcessThatIsPausedInAWrite(@TempDir Path folder) throws SQLException {
    String url = "jdbc:sqlite:" + folder.resolve("catalog.db");
    JdbcCatalogStore standby = new JdbcCatalogStore(url, "ours");
    try (Connection paused = DriverManager.getConnection(url);
        Statement write = paused.createStatement()) {
      standby.claim(1).join();
      write.execute("BEGIN IMMEDIATE");

      assertThat(standby.claim(2)).as("the standby's claim").succeedsWithin(Duration.ofSeconds(3));
    } finally {
      standby.close();
    }
  }
}
