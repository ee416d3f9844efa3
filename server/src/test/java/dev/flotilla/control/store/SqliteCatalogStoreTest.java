package dev.flotilla.control.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.storage.rocks.RocksRig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqliteCatalogStoreTest extends JdbcCatalogStoreContract {
  @TempDir private Path folder;

  @Override
  String url() {
    return "jdbc:sqlite:" + folder.resolve("catalog.db");
  }

  /** The wait for the lock takes 2 s. In memory, other programs' syncs cannot take the third. */
  @Test
  void aStandbysClaimEndsBeforeTheSequencerGivesItUp(
      @TempDir(factory = RocksRig.SharedMemory.class) Path memory) throws SQLException {
    String url = "jdbc:sqlite:" + memory.resolve("catalog.db");
    try (JdbcCatalogStore standby = new JdbcCatalogStore(url, "ours");
        Connection paused = DriverManager.getConnection(url);
        Statement write = paused.createStatement()) {
      await(standby.claim(1));
      write.execute("BEGIN IMMEDIATE");

      assertThat(standby.claim(2)).succeedsWithin(Duration.ofSeconds(3));
    }
  }

  @Test
  void aStandbyTakesOverFromAProcessThatIsPausedInAWrite() throws SQLException, IOException {
    CatalogStore bystander = connect();
    CatalogStore standby = connect();
    await(bystander.claim(1));
    await(bystander.append(1, 0, entries(1, 1, 1)));

    for (long epoch = 2; epoch <= 3; epoch++) {
      try (Connection paused = DriverManager.getConnection(url());
          Statement write = paused.createStatement()) {
        write.execute("BEGIN IMMEDIATE");
        write.execute("DELETE FROM flotilla_feed");
        await(standby.claim(epoch));
        await(standby.append(epoch, epoch - 1, entries(epoch, epoch, epoch)));
        write.execute("COMMIT");
      }
    }

    assertThatThrownBy(() -> await(bystander.append(1, 0, entries(1, 1, 1))))
        .hasMessageContaining("has a new writer");
    assertThat(await(connect().read(0))).hasSize(3).isEqualTo(await(standby.read(0)));
    Path name = folder.resolve("catalog.db");
    String copy = Files.readSymbolicLink(name).toString();
    try (Stream<Path> files = Files.list(folder)) {
      assertThat(files.map(it -> it.getFileName().toString()))
          .containsExactlyInAnyOrder("catalog.db", copy, copy + "-wal", copy + "-shm");
    }
  }
}
