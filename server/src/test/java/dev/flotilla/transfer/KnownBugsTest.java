package dev.flotilla.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Limits;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.limits.FairPool;
import dev.flotilla.sqlite.Sqlite;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KnownBugsTest {
  @Test
  @ExpectedToFail("no such collation sequence")
  void aDumpWithACollationOfTheAppsIsImported(@TempDir Path dir) throws IOException {
    Conversions convert =
        new Conversions(() ->
            new TransferSpace(Sqlite.load(), Limits.DEFAULT, () -> 0, dir, new FairPool(1L << 30)));

    byte[] file = convert.load("CREATE TABLE t (a COLLATE LOCALIZED UNIQUE);".getBytes(UTF_8));

    assertThat(new String(convert.dump(file), UTF_8)).contains("LOCALIZED");
  }
}
