package dev.flotilla.storage.rocks;

import static dev.flotilla.storage.rocks.Rocks.Access.READ;
import static org.assertj.core.api.Assertions.assertThat;
import static org.rocksdb.WALRecoveryMode.AbsoluteConsistency;

import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskSpaceTest {
  private static final int RECORDS = 8_000;
  private static final int MIB = 1 << 20;

  @AutoClose private final RocksRig rig = new RocksRig();
  @TempDir private Path dataDir;

  @TempDir(factory = RocksRig.SharedMemory.class)
  private Path sharedMemory;

  @TempDir private Path markDir;

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void deletedRecordsGiveTheirSpaceBack(boolean asRange, boolean afterRestart) throws Exception {
    open();
    Batch puts = new Batch().put(Space.STATE, key(2, 0), new byte[] {7});
    Batch deletes = new Batch();
    Random random = new Random(1);
    for (int i = 0; i < RECORDS; i++) {
      byte[] value = new byte[4096];
      random.nextBytes(value);
      puts.put(Space.STATE, key(1, i), value);
      deletes.delete(Space.STATE, key(1, i));
    }
    write(puts);
    open();
    rig.store().quiesce();
    open();
    assertThat(bytesIn(".sst")).isGreaterThan(30 * MIB);

    Batch range = new Batch().deleteRange(Space.STATE, key(1, 0), key(1, RECORDS));
    write((asRange ? range : deletes).put(Space.LOG, key(3, 0), new byte[] {8}));
    if (afterRestart) {
      open();
      rig.store().quiesce();
      open();
    }

    Instant deadline = Instant.now().plus(Duration.ofMinutes(2));
    while (bytesIn(".sst") + bytesIn(".trash") > MIB && Instant.now().isBefore(deadline)) {
      rig.store().reclaim();
      Thread.sleep(100);
    }
    assertThat(bytesIn(".sst") + bytesIn(".trash")).isLessThan(MIB);
    assertThat(rig.store().get(Space.STATE, key(2, 0))).containsExactly(7);

    rig.stop();
    try (Rocks tables = new Rocks(dataDir.resolve("store-v2"), READ, AbsoluteConsistency)) {
      assertThat(tables.db().get(tables.family(Space.LOG), key(3, 0)))
          .as("a compaction flushes every space, so that the tables stay one moment")
          .containsExactly(8);
    }
  }

  @Test
  void aStoreThatKeepsReclaimingResumesAfterItsDiskWasFull() throws Exception {
    open();
    Batch puts = new Batch();
    Random random = new Random(1);
    for (int i = 0; i < RECORDS; i++) {
      byte[] value = new byte[1024];
      random.nextBytes(value);
      puts.put(Space.STATE, key(1, i), value);
    }
    write(puts);
    open();
    rig.store().quiesce();
    open();
    List<Path> nextTables = new ArrayList<>();
    for (int number = 1; number < 200; number++) {
      Path table = dataDir.resolve(String.format(Locale.ROOT, "store-v2/%06d.sst", number));
      if (Files.notExists(table)) {
        nextTables.add(Files.createSymbolicLink(table, Path.of("/dev/full")));
      }
    }
    write(new Batch().deleteRange(Space.STATE, key(1, 0), key(1, RECORDS)));

    // RocksDB deletes the table that it could not write.
    reclaimUntil(() -> !nextTables.stream().allMatch(Files::isSymbolicLink));
    for (Path table : nextTables) {
      if (Files.isSymbolicLink(table)) {
        Files.deleteIfExists(table);
      }
    }

    reclaimUntil(() -> bytesIn(".sst") < MIB);
    assertThat(rig.halts).isEmpty();
  }

  @Test
  void aReleasedReserveIsTakenAgainWhenThereIsRoom() throws IOException {
    DiskReserve reserve = new DiskReserve(dataDir);
    reserve.adjust();
    assertThat(bytesIn("reserve")).isPositive();

    assertThat(reserve.release()).isTrue();
    assertThat(bytesIn("reserve")).isZero();
    reserve.adjust();
    assertThat(bytesIn("reserve")).isPositive();
  }

  private void reclaimUntil(BooleanSupplier isDone) throws InterruptedException {
    Instant deadline = Instant.now().plus(Duration.ofMinutes(1));
    while (!isDone.getAsBoolean()) {
      assertThat(Instant.now()).isBefore(deadline);
      rig.store().reclaim();
      Thread.sleep(200);
    }
  }

  private void open() throws IOException {
    rig.open(new RocksStore.Settings(dataDir, "a", /* onlyCopy= */ true, sharedMemory, markDir));
  }

  private void write(Batch batch) {
    rig.onLoop(() -> {
      rig.store().write(batch);
      return rig.store().sync();
    });
  }

  private static byte[] key(long database, int page) {
    return new Key().int32(1).tag('p').int64(database).int32(page).bytes();
  }

  private long bytesIn(String ending) {
    try (Stream<Path> files = Files.walk(dataDir, 1)) {
      return files
          .flatMap(
              path -> Files.isDirectory(path) ? Stream.of(path.toFile().listFiles()) : Stream.of())
          .filter(file -> file.getName().endsWith(ending))
          .mapToLong(file -> file.length())
          .sum();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
