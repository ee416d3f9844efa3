package dev.flotilla.storage.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.rocksdb.WALRecoveryMode.AbsoluteConsistency;

import com.google.common.io.MoreFiles;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.StoreFailure;
import dev.flotilla.storage.log.Frame;
import dev.flotilla.storage.log.SyncPoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;

/** A folder as a killed node of format 1 left it: every write is still in RocksDB's own log. */
class Format1Test {
  private static final int WRITES = 20;
  private static final SyncPoint LAST = new SyncPoint(77, WRITES);

  @AutoClose private final RocksRig rig = new RocksRig();
  @TempDir private Path dataDir;

  @TempDir(factory = RocksRig.SharedMemory.class)
  private Path sharedMemory;

  @TempDir private Path markDir;

  private Path old;

  @BeforeEach
  void writeFormat1() throws IOException, RocksDBException {
    old = dataDir.resolve("store-v1");
    try (Rocks rocks = new Rocks(old, Rocks.Access.CREATE, AbsoluteConsistency)) {
      rocks.db().put("owner".getBytes(UTF_8), "a".getBytes(UTF_8));
      for (int i = 1; i <= WRITES; i++) {
        rocks.db().put(rocks.family(Space.STATE), key(i), value(i));
        rocks.db().put("sync_point".getBytes(UTF_8), new SyncPoint(77, i).bytes());
      }
    }
    setMark(LAST);
  }

  @Test
  void itOpensWholeAndKeepsItsIncarnation() throws IOException {
    assertOpensWhole();
    assertThat(old).doesNotExist();
    assertOpensWhole();
  }

  /** The steps are: RocksDB's log into its tables, the rename, and the new log's first frame. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aMigrationThatWasKilledGoesOn(int steps) throws IOException, RocksDBException {
    Format1.moveLogIntoTables(old, LAST);
    Path moved = dataDir.resolve("store-v2");
    if (steps >= 2) {
      Files.move(old, moved);
    }
    if (steps >= 3) {
      Path segment = Files.createDirectory(moved.resolve("log")).resolve("000000000001.log");
      Files.write(segment, Arrays.copyOf(new Frame().seal(5, 4 << 20, LAST.next()).array(), 4096));
    }

    assertOpensWhole();
  }

  @Test
  void anOldCopyIsANewIncarnation() throws IOException {
    setMark(LAST.next());

    assertThat(open().incarnation()).isNotEqualTo(LAST.incarnation());
  }

  @Test
  void aTornTailIsCutOff() throws IOException {
    byte[] record = Arrays.copyOf(Files.readAllBytes(log()), 200);
    record[10] ^= 1;
    Files.write(log(), record, StandardOpenOption.APPEND);

    assertOpensWhole();
  }

  @Test
  void aDamagedOnlyCopyIsRefusedAndStaysInItsFormat() throws IOException {
    byte[] bytes = Files.readAllBytes(log());
    bytes[bytes.length / 2] ^= 1;
    Files.write(log(), bytes);

    assertRefusedUntouched();
  }

  @ParameterizedTest
  @ValueSource(bytes = {5, 6, 7, 8, 11, (byte) 131})
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void soIsOneWithARecordThatLooksRecycled(byte type) throws IOException {
    byte[] record = {1, 2, 3, 4, /* length */ 9, 0, type};
    Files.write(log(), Arrays.copyOf(record, 40), StandardOpenOption.APPEND);

    assertRefusedUntouched();
  }

  private void assertRefusedUntouched() throws IOException {
    byte[] damaged = Files.readAllBytes(log());
    assertThatExceptionOfType(StoreFailure.class)
        .isThrownBy(this::open)
        .withMessageContainingAll("store-v1", "is corrupt");
    assertThat(log()).hasBinaryContent(damaged);
  }

  private void assertOpensWhole() throws IOException {
    Store store = open();
    assertThat(store.incarnation()).isEqualTo(LAST.incarnation());
    for (int i = 1; i <= WRITES; i++) {
      assertThat(store.get(Space.STATE, key(i))).isEqualTo(value(i));
    }
  }

  private Store open() throws IOException {
    return rig.open(
        new RocksStore.Settings(dataDir, "a", /* onlyCopy= */ true, sharedMemory, markDir));
  }

  private void setMark(SyncPoint point) throws IOException {
    try (SharedMark mark = SharedMark.open(sharedMemory, "a")) {
      mark.write(point);
    }
  }

  private Path log() throws IOException {
    return MoreFiles.listFiles(old).stream()
        .filter(file -> file.toString().endsWith(".log"))
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  private static byte[] key(int number) {
    return new Key().int32(number).bytes();
  }

  private static byte[] value(int number) {
    byte[] value = new byte[8192];
    new Random(number).nextBytes(value);
    return value;
  }
}
