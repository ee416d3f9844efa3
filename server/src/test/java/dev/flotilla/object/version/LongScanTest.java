package dev.flotilla.object.version;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.wire.shard.Answer;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Scans of a database that is twenty times as large as its host's cache. */
class LongScanTest extends OneDatabase {
  private static final int ROWS = 2_000;

  /** Every row counts, and by its place. */
  private static final String SUM = "SELECT sum(rowid * unicode(v)) FROM t";

  private static final long WEIGHT = ROWS * (ROWS + 1L) / 2;

  @BeforeEach
  void grow() {
    rig.run(database, fill(ROWS));
  }

  @Test
  void aScanReadsEveryPage() {
    assertThat(rig.number(database, SUM)).isEqualTo('x' * WEIGHT);
  }

  @Test
  void aTransactionScansItsOwnSnapshot() {
    Answer begun = rig.run(rig.open(database, COUNT, "BEGIN", COUNT));
    rig.run(database, "UPDATE t SET v = replace(v, 'x', 'y')");

    Answer scanned = rig.run(rig.open(database, SUM).setBaton(begun.getBaton()));

    assertThat(HostRig.number(scanned)).isEqualTo('x' * WEIGHT);
    assertThat(rig.number(database, SUM)).isEqualTo('y' * WEIGHT);
  }

  @Test
  void aScanSeesACommitThatIsNotStoredYet() {
    world.machine("b").disk().setSyncTime(Duration.ofMillis(300));
    world.machine("c").disk().setSyncTime(Duration.ofMillis(300));
    rig.send(rig.query(database, "UPDATE t SET v = replace(v, 'x', 'y') WHERE rowid = 1500"));
    world.runFor(Duration.ofMillis(50));

    Answer scanned = rig.run(rig.open(database, SUM, "BEGIN"));

    assertThat(HostRig.number(scanned)).isEqualTo('x' * WEIGHT + 1500);
  }
}
