package dev.flotilla.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.Limits;
import org.junit.jupiter.api.Test;

class VacuumTest extends SessionFixture {
  private static final int MIB = 1 << 20;

  @Test
  void theLimitOnATransactionBoundsWhatIsLeftAndNotTheFile() {
    limits =
        new Limits(
            MIB,
            MIB,
            MIB,
            MIB,
            100,
            100,
            30_000,
            1,
            1,
            8 * MIB,
            100 * MIB,
            100 * MIB,
            Limits.DEFAULT.historyBytes(),
            Limits.DEFAULT.deletedDatabases());
    Client client = connect("CREATE TABLE t (a)");
    for (int round = 0; round < 5; round++) {
      client.run(NUMBERS.formatted(60) + "INSERT INTO t SELECT randomblob(100000) FROM n");
    }

    assertThat(client.error("VACUUM"))
        .startsWith("SQLITE_FULL")
        .contains("VACUUM", "8 MiB", "dump");
    assertThat(client.query("SELECT count(*) FROM t")).isEqualTo("300");

    client.run("DELETE FROM t WHERE rowid % 5 > 0", "VACUUM");
    assertThat(client.query("SELECT count(*), page_count * 4096 < 7e6 FROM t, pragma_page_count"))
        .isEqualTo("60|1");
  }
}
