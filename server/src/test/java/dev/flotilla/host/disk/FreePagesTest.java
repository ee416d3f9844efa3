package dev.flotilla.host.disk;

import static dev.flotilla.host.HostRig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.HostRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.copy.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Free pages are no part of storage, so they must not hold a disk's bytes either. */
class FreePagesTest extends OneDatabase {
  private static final int BYTES = 6_000_000;
  private static final String GROW = "INSERT INTO t VALUES (randomblob(%d))".formatted(BYTES);
  private static final String SOUND =
      "SELECT integrity_check = 'ok' AND NOT EXISTS (SELECT 1 FROM t"
          + " WHERE v <> printf('%.*c', length(v), char(65 + length(v) % 26)))"
          + " FROM pragma_integrity_check";

  @Test
  void whatOneTransactionAddsAndDeletesIsNeverStored() {
    for (int round = 0; round < 3; round++) {
      rig.run(database, "BEGIN", GROW, "DELETE FROM t", "COMMIT");
    }
    world.runFor(Duration.ofSeconds(20));

    assertThat(storedBytes()).isLessThan(BYTES / 20);
  }

  @Test
  void deletedRowsAreHistoryAndGoWithIt() {
    rig.run(database, GROW);
    Snapshot full = rig.snapshot(database);
    rig.run(database, "DELETE FROM t");

    assertThat(rig.describe(database).getUsage().getHistoryBytes()).isGreaterThan(BYTES);
    Database past = rig.branch(full);
    assertThat(rig.number(past, "SELECT length(v) FROM t")).isEqualTo(BYTES);

    rig.delete(past);
    world.runFor(HostRig.HISTORY.multipliedBy(2));
    assertThat(storedBytes()).isLessThan(BYTES / 20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"NONE", "INCREMENTAL", "FULL"})
  void noPageInUseIsEverTakenForFree(String autoVacuum) {
    rig.run(database, "PRAGMA auto_vacuum = " + autoVacuum, "VACUUM");
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 120; round++) {
      List<String> transaction = new ArrayList<>(List.of("BEGIN", "SAVEPOINT s"));
      for (int left = random.nextInt(1, 5); left > 0; left--) {
        transaction.add(randomChange(random));
      }
      transaction.add("COMMIT");
      rig.run(database, transaction.toArray(String[]::new));
      if (round % 20 == 19) {
        database = rig.branch(rig.snapshot(database));
      }
      // A stream that has changed a setting takes its connection, and its cached pages, with it.
      var check = rig.query(database, SOUND, "PRAGMA recursive_triggers = " + round % 2);
      assertThat(HostRig.number(rig.run(check))).as("round %d", round).isEqualTo(1);
    }
  }

  private static String randomChange(SplittableRandom random) {
    int length = random.nextInt(1, random.nextInt(8) == 0 ? 5_000_000 : 30_000);
    String value = "printf('%%.*c', %d, '%c')".formatted(length, 'A' + length % 26);
    return switch (random.nextInt(8)) {
      case 0, 1 -> "DELETE FROM t WHERE length(v) % 3 = " + random.nextInt(3);
      case 2 -> "UPDATE t SET v = %s WHERE rowid = (SELECT min(rowid) FROM t)".formatted(value);
      case 3 -> random.nextBoolean() ? "ROLLBACK TO s" : "PRAGMA incremental_vacuum(50)";
      default -> "INSERT INTO t VALUES (%s)".formatted(value);
    };
  }

  private long storedBytes() {
    long bytes = 0;
    byte[] pages = new Key().int32(SHARD).tag('p').bytes();
    try (View.Scan scan = world.context("b").store().scanPrefix(Space.STATE, pages)) {
      while (scan.next()) {
        bytes += scan.value().length;
      }
    }
    return bytes;
  }
}
