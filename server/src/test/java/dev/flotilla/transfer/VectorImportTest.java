package dev.flotilla.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.limits.FairPool;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.sqlite.Sqlite;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VectorImportTest extends SessionFixture {
  private final Conversions convert =
      new Conversions(
          () -> new TransferSpace(Sqlite.load(), limits, () -> 0, tempDir, new FairPool(1L << 30)));

  @ParameterizedTest
  @ValueSource(strings = {"name", "other"})
  void anAppsTableIsKeptThoughItIsNamedLikeLibsqlsList(String column) throws IOException {
    String dump =
        "CREATE TABLE %1$s (%2$s); INSERT INTO %1$s VALUES ('mine');"
            .formatted(VectorImport.GRAPHS, column);

    database.load(convert.load(convert.load(dump.getBytes(UTF_8))));

    assertThat(connect().query("SELECT * FROM " + VectorImport.GRAPHS)).isEqualTo("mine");
  }
}
