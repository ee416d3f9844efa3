package dev.flotilla.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.fleet.Limits;
import dev.flotilla.limits.FairPool;
import dev.flotilla.pages.Page;
import dev.flotilla.pages.RemoteFile;
import dev.flotilla.sql.SessionFixture;
import dev.flotilla.sqlite.Sqlite;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Transfers for which an edge lacks disk or memory. */
class ScarceEdgeTest {
  @TempDir Path dir;

  @Test
  void anEdgeWithNoRoomRefusesADumpThatWouldNotLoad() throws IOException {
    assertDumpIsRefused(/* unusedPages= */ 0);
  }

  @Test
  void alsoOfALargeDatabase() throws IOException {
    assertDumpIsRefused(/* unusedPages= */ 10_000);
  }

  @Test
  void thatCheckFetchesNoPageForEachRow() throws IOException {
    String dump =
        """
        CREATE TABLE t (id TEXT PRIMARY KEY, name UNIQUE);
        WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 40000)
        INSERT INTO t SELECT hex(randomblob(60)), hex(randomblob(60)) FROM n;
        """;
    byte[] file = new Conversions(this::newSpace).load(dump.getBytes(UTF_8));
    AtomicInteger fetches = new AtomicInteger();
    RemoteFile remote = remote(file, fetches);
    assertThat(remote.fitsInMemory()).isFalse();

    try (TransferSpace scratch = newSpace()) {
      var _ = DumpWriter.open(scratch, remote);
    }
    assertThat(fetches).hasValueLessThan(file.length / Page.BYTES);
  }

  @Test
  void aSchemasTextCountsAsTheImportsMemory() throws IOException {
    String dump =
        """
        CREATE TABLE t (x);
        PRAGMA writable_schema = ON;
        WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < %d)
        INSERT INTO sqlite_schema SELECT 'view', 'v' || i, 'v' || i, 0,
          printf('CREATE VIEW v%%d AS SELECT /* %%.*c */ 1', i, 100000, 'x') FROM n;
        """;
    Conversions convert = new Conversions(this::newSpace);

    assertThat(convert.load(dump.formatted(10).getBytes(UTF_8))).isNotEmpty();
    assertThatThrownBy(() -> convert.load(dump.formatted(300).getBytes(UTF_8)))
        .hasMessageContaining("memory");
  }

  private void assertDumpIsRefused(int unusedPages) throws IOException {
    byte[] used = SessionFixture.stored("sqlite-3.40-constraint.db");
    byte[] file = Arrays.copyOf(used, used.length + unusedPages * Page.BYTES);
    RemoteFile remote = remote(file, new AtomicInteger());
    try (TransferSpace scratch = newSpace()) {
      assertThatThrownBy(() -> DumpWriter.open(scratch, remote))
          .hasMessageContaining("would not load");
    }
  }

  private static RemoteFile remote(byte[] file, AtomicInteger fetches) {
    return new RemoteFile(
        file.length / Page.BYTES,
        (first, count) -> {
          fetches.incrementAndGet();
          return Arrays.copyOfRange(
              file, (first - 1) * Page.BYTES, (first - 1 + count) * Page.BYTES);
        });
  }

  private TransferSpace newSpace() {
    return new TransferSpace(Sqlite.load(), Limits.DEFAULT, () -> 0, dir, new FairPool(128 << 20));
  }
}
