package dev.flotilla.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.known.ExpectedToFail;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class KnownBugsTest extends OneDatabase {
  private static final String NUMBERS =
      "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT %d) ";

  @Test
  @ExpectedToFail("rows_read")
  void theLastSecondsReadsOutliveTheirLeader() {
    rig.run(database, fill(10));
    world.runFor(Duration.ofSeconds(2));
    long before = rig.describe(database).getUsage().getRowsRead();
    rig.run(database, "SELECT length(v) FROM t");

    world.machine("a").crash();
    world.runFor(Duration.ofSeconds(3));

    assertThat(rig.describe(database).getUsage().getRowsRead())
        .as("rows_read")
        .isEqualTo(before + 10);
  }

  @Test
  @ExpectedToFail("the next writer's wait")
  void aClientThatHasLeftKeepsNoWriteLock() {
    rig.run(rig.open(database, "BEGIN IMMEDIATE"));
    long start = world.nanos();

    rig.run(database, INSERT);

    assertThat(Duration.ofNanos(world.nanos() - start))
        .as("the next writer's wait")
        .isLessThan(Duration.ofSeconds(1));
  }

  @Test
  @ExpectedToFail("nearly full")
  void aDeleteThatIsLargerThanTheFreeRoomWorks() {
    rig.run(database, NUMBERS.formatted(115_000) + "INSERT INTO t SELECT randomblob(780) FROM n");
    world.machine("c").disk().setRoom(20 << 20, 1_000 << 20);
    world.runFor(Duration.ofSeconds(2));

    rig.run(database, "DELETE FROM t WHERE rowid % 4 != 0");
  }
}
