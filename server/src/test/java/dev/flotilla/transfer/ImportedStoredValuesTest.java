package dev.flotilla.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.limits.FairPool;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.sqlite.Sqlite;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An import keeps stored values that this SQLite would not compute, so writes must heed them. */
class ImportedStoredValuesTest extends SessionFixture {
  private final Conversions convert =
      new Conversions(
          () -> new TransferSpace(Sqlite.load(), limits, () -> 0, tempDir, new FairPool(1L << 30)));

  @ParameterizedTest
  @ValueSource(strings = {"a file", "its dump", "the dump of its import"})
  void olderValuesAreProtectedWhereSomethingReliesOnThem(String upload) throws IOException {
    Client client = importAs(upload, stored("sqlite-3.40-drifting.db"));

    for (String table : List.of("checked", "child", "missed")) {
      assertThat(client.error("UPDATE " + table + " SET note = 1")).contains("an older SQLite");
    }
    client.run("UPDATE followed SET note = 1", "UPDATE beside SET note = 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a file", "its dump"})
  void soIsWrittenJson(String upload) throws IOException {
    Client client = importAs(upload, stored("sqlite-3.40-json.db"));

    assertThat(client.error("UPDATE indexed SET n = 2")).contains("x = json(x)");
    client.run("UPDATE beside SET n = 2");
  }

  private Client importAs(String upload, byte[] file) throws IOException {
    database.load(
        convert.load(
            switch (upload) {
              case "a file" -> file;
              case "its dump" -> convert.dump(file);
              default -> convert.dump(convert.load(file));
            }));
    return connect();
  }
}
