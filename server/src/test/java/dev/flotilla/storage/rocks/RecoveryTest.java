package dev.flotilla.storage.rocks;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.io.MoreFiles;
import dev.flotilla.runtime.Release;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.KnownOld;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.StoreFailure;
import dev.flotilla.storage.View;
import dev.flotilla.storage.log.SecondMark;
import dev.flotilla.storage.log.SyncPoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each state that a store's folder and its mark can be found in. */
class RecoveryTest {
  private static final int WRITES = 20;
  private static final int BLOCK = 4096;
  private static final Locale ARABIC = Locale.forLanguageTag("ar-EG");

  /** The log has a block from the start, and then one such frame for each write. */
  private static final int FRAME = 3 * BLOCK;

  @TempDir private Path root;

  @TempDir(factory = RocksRig.SharedMemory.class)
  private Path sharedMemory;

  @TempDir private Path markDir;

  private final RocksRig rig = new RocksRig();
  private boolean onlyCopy;
  private long incarnation;

  @BeforeEach
  void writeSome() throws IOException {
    incarnation = open("disk").incarnation();
    IntStream.range(0, WRITES).forEach(this::writeAndSync);
  }

  @AfterEach
  void close() throws IOException {
    rig.close();
  }

  @Test
  void whatKillLeavesKeepsTheIncarnation() throws IOException {
    rig.onLoop(() -> {
      rig.store().write(new Batch().put(Space.STATE, key(WRITES), value(WRITES)));
      return CompletableFuture.completedFuture(null);
    });
    copy("disk", "killed");

    assertThat(open("killed").incarnation()).isEqualTo(incarnation);
    assertThat(countIntact()).isBetween(WRITES, WRITES + 1); // A checkpoint may have synced it.
  }

  @Test
  void killBetweenFsyncAndMarkKeepsTheIncarnation() throws IOException {
    Path mark = mark();
    byte[] before = Files.readAllBytes(mark);
    writeAndSync(WRITES);
    rig.stop();
    Files.write(mark, before);

    assertOpens("disk", /* sameIncarnation= */ true, WRITES + 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "store-v2/log/000000000001.log",
        "store-v2/CORRUPT",
        "store-v2/CURRENT",
        "store-v2",
        "store-v1",
        "only-copy"
      })
  void fileThatCannotBeReadIsNotTakenForAbsent(String name) throws IOException {
    rig.stop();
    Path file = root.resolve("disk").resolve(name);
    Path aside = root.resolve("aside");
    if (Files.exists(file)) {
      Files.move(file, aside);
    }
    for (Path target : List.of(file, root.resolve("unmounted"))) {
      Files.createSymbolicLink(file, target);
      assertRefused("cannot", file.toString());
      Files.delete(file);
    }
    if (Files.exists(aside)) {
      Files.move(aside, file);
    }

    assertOpens("disk", /* sameIncarnation= */ true, WRITES);
  }

  @Test
  void copyThatMissesOneSyncIsNewIncarnation() throws IOException {
    copy("disk", "old");
    writeAndSync(WRITES);

    assertOpens("old", /* sameIncarnation= */ false, WRITES);
  }

  @Test
  void everyOldCopyThatIsTriedIsKnownToBeOldAndTheRightDiskIsNot() throws IOException {
    copy("disk", "old");
    copy("disk", "same");
    writeAndSync(WRITES);
    copy("disk", "later");
    writeAndSync(WRITES + 1);

    assertThat(KnownOld.of(open("empty")).isEmpty()).isTrue();
    for (String copy : List.of("old", "same", "later")) {
      assertThat(KnownOld.of(open(copy)).isEmpty()).as(copy).isFalse();
    }
    assertThat(KnownOld.of(open("disk")).isEmpty()).isTrue();
  }

  @Test
  void oldCopyWhoseLogClearsAnEarlierNoteIsKnownToBeOld() throws IOException {
    copy("disk", "old");
    writeAndSync(WRITES);
    Store store = open("old");
    rig.onLoop(() -> {
      store.write(KnownOld.of(store).clearing());
      return store.sync();
    });
    copy("old", "old again");
    writeAndSync(WRITES);

    assertThat(KnownOld.of(open("old again")).includes(7)).isTrue();
  }

  @Test
  void diskThatWasSwappedOutIsOldForTheShardsThatWentOnWithoutIt() throws IOException {
    open("spare").outdateEarlierDisks(7);

    for (int start = 0; start < 2; start++) {
      Store store = open("disk");
      assertThat(KnownOld.of(store).includes(7)).isTrue();
      assertThat(KnownOld.of(store).includes(8)).isFalse();
    }
    assertThat(KnownOld.of(open("spare")).isEmpty()).isTrue();
    assertThat(KnownOld.of(open("empty")).isEmpty()).isTrue();
  }

  @Test
  void diskThatWasSwappedOutIsNotVouchedForAgain() throws IOException {
    assertOpens("empty", /* sameIncarnation= */ false, 0);
    assertOpens("disk", /* sameIncarnation= */ false, WRITES);
  }

  @Test
  void copyFromAbandonedBranchOfHistoryIsNewIncarnation() throws IOException {
    Path mark = mark();
    byte[] before = Files.readAllBytes(mark);
    copy("disk", "fork");
    writeAndSync(WRITES);
    writeAndSync(WRITES + 1);
    rig.stop();
    Files.write(mark, before);
    assertOpens("fork", /* sameIncarnation= */ true, WRITES);

    assertOpens("disk", /* sameIncarnation= */ false, WRITES + 2);
  }

  @Test
  void rebootIsNewIncarnation() throws IOException {
    reboot();

    assertOpens("disk", /* sameIncarnation= */ false, WRITES);
  }

  @Test
  void anOldCopyIsKnownToBeOldAfterRebootsAndTheRightDiskIsNot() throws IOException {
    copy("disk", "old");
    writeAndSync(WRITES);
    open("disk");
    for (int i = 0; i < 3; i++) {
      reboot();
      assertThat(KnownOld.of(open("disk")).isEmpty()).isTrue();
      rig.store().outdateEarlierDisks(7);
    }
    reboot();

    assertThat(KnownOld.of(open("old")).includes(1)).isTrue();
  }

  @Test
  void soIsOneThatWasTakenWhileTheMachineWasOff() throws IOException {
    reboot();
    copy("disk", "old");
    open("disk").outdateEarlierDisks(7);
    open("disk");
    reboot();

    KnownOld notes = KnownOld.of(open("old"));

    assertThat(notes.includes(7)).as("a shard that has gone on").isTrue();
    assertThat(notes.includes(8)).as("one that has not").isFalse();
  }

  @Test
  void soIsTheCopyFromWhichTheNodeFirstStartedOnThisMachine() throws IOException {
    reboot();
    MoreFiles.deleteDirectoryContents(markDir);
    copy("disk", "old");
    open("disk").outdateEarlierDisks(7);
    open("disk");
    reboot();

    assertThat(KnownOld.of(open("old")).includes(7)).isTrue();
  }

  @Test
  void aSecondMarkThatIsDeletedComesBackWhole() throws IOException {
    Path file = markDir.resolve("another.mark");
    SecondMark second = new SecondMark(new MarkFile(file));
    try (SharedMark mark = SharedMark.open(sharedMemory, "another")) {
      mark.addToHistory(List.of(new SyncPoint(1, 2)));
      mark.write(new SyncPoint(3, 4));
      second.save(mark);
      Files.delete(file);

      second.save(mark);
    }

    assertThat(SyncPoint.allOf(Files.readAllBytes(file)))
        .containsExactly(new SyncPoint(3, 4), new SyncPoint(1, 2));
  }

  @Test
  void theSecondMarkVouchesForNothing() throws IOException {
    open("disk");
    reboot();

    assertOpens("disk", /* sameIncarnation= */ false, WRITES);
  }

  @Test
  void aSecondMarkThatIsDamagedOrCannotBeKeptStopsNothing() throws IOException {
    reboot();
    Files.write(MoreFiles.listFiles(markDir).getFirst(), value(1));
    assertThat(KnownOld.of(open("disk")).isEmpty()).isTrue();

    reboot();
    markDir = Files.createFile(root.resolve("no-folder"));
    assertOpens("disk", /* sameIncarnation= */ false, WRITES);
  }

  @Test
  void withoutSharedMemoryEveryStartIsNewIncarnation() throws IOException {
    var settings =
        new RocksStore.Settings(root.resolve("disk"), "a", false, root.resolve("none"), markDir);
    long first = rig.open(settings).incarnation();

    assertThat(rig.open(settings).incarnation()).isNotEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tornTailIsCutOff(boolean afterReboot) throws IOException {
    onlyCopy = true;
    rig.stop();
    open("disk");
    byte[] mark = Files.readAllBytes(mark());
    writeAndSync(WRITES);
    rig.stop();
    flip(log(), 2 * BLOCK + WRITES * FRAME + 5_000);
    // The empty frame that follows is written only once this one is whole.
    byte[] torn = Files.readAllBytes(log());
    Arrays.fill(torn, 2 * BLOCK + (WRITES + 1) * FRAME, torn.length, (byte) 0);
    Files.write(log(), torn);
    Files.write(mark(), mark);
    if (afterReboot) {
      reboot();
    }

    assertOpens("disk", /* sameIncarnation= */ !afterReboot, WRITES);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8, 5_000})
  void onlyCopyTakesNoSyncedFrameForATornTailAfterAReboot(int offset) throws IOException {
    onlyCopy = true;
    rig.stop();
    open("disk");
    writeAndSync(WRITES);
    reboot();
    flip(log(), 2 * BLOCK + WRITES * FRAME + offset);

    assertRefused("is corrupt", "goes on further down");
  }

  /** Every field of the header, and then the records. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4, 7, 8, 16, 23, 24, 39, 40, 5_000})
  void damageInTheLastSyncedFrameIsNoTornTail(int offset) throws IOException {
    onlyCopy = true;
    rig.stop();
    flip(log(), BLOCK + (WRITES - 1) * FRAME + offset);

    assertRefused("is corrupt", "more had been synced");
  }

  @Test
  void tablesWithoutTheirLogAreCorrupt() throws IOException {
    onlyCopy = true;
    reboot();
    MoreFiles.deleteRecursively(log().getParent());

    assertRefused("is corrupt", "tables are further on");
  }

  @Test
  void newTablesBesideAnOldLogAreCorrupt() throws IOException {
    onlyCopy = true;
    byte[] old = Files.readAllBytes(log());
    writeAndSync(WRITES);
    moveIntoTables();
    Files.write(log(), old);

    assertRefused("is corrupt", "tables are further on");
  }

  @Test
  void onlyCopyWithARecordThatRocksDbWouldHangOnIsRefusedUntouched() throws IOException {
    onlyCopy = true;
    rig.stop();
    Path manifest = largest("MANIFEST");
    byte[] record = {1, 2, 3, 4, /* length */ 9, 0, /* a recycled log's type */ 5};
    Files.write(manifest, Arrays.copyOf(record, 40), StandardOpenOption.APPEND);
    byte[] damaged = Files.readAllBytes(manifest);

    assertRefused("is corrupt", "impossible type");
    assertThat(manifest).hasBinaryContent(damaged);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damageInSyncedLogSetsTheStoreAside(boolean afterReboot) throws IOException {
    rig.stop();
    flip(log(), 5 * FRAME);
    if (afterReboot) {
      reboot();
    }

    assertOpens("disk", /* sameIncarnation= */ false, 0);
    assertThat(root.resolve("disk")).isDirectoryContaining("glob:**/corrupt-*");
  }

  @Test
  void damagedOnlyCopyIsRefusedAndKept() throws IOException {
    onlyCopy = true;
    rig.stop();
    Path log = log();
    byte[] whole = Files.readAllBytes(log);
    flip(log, 5 * FRAME);

    assertRefused("is corrupt", "no other node");
    Files.write(log, whole);
    assertOpens("disk", /* sameIncarnation= */ true, WRITES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatTheShardsShowedOverrulesTheFleetFile(boolean isOnlyCopy) throws IOException {
    onlyCopy = !isOnlyCopy;
    rig.store().noteOnlyCopy(isOnlyCopy);
    rig.stop();
    flip(log(), 5 * FRAME);

    if (isOnlyCopy) {
      assertRefused("is corrupt", "no other node");
    } else {
      assertOpens("disk", /* sameIncarnation= */ false, 0);
    }
  }

  @Test
  void storeThatWasSetAsideCanBeDropped() throws IOException {
    rig.stop();
    flip(log(), 5 * FRAME);
    open("disk").dropCorruptCopy();
    rig.stop();

    assertThat(root.resolve("disk")).isDirectoryNotContaining("glob:**/corrupt-*");
  }

  @Test
  void corruptTableIsNeverServedAndGoesAtTheNextStart() throws IOException {
    moveIntoTables();
    flip(largest(".sst"), WRITES * BLOCK);
    open("disk");

    assertThatExceptionOfType(StoreFailure.class).isThrownBy(this::countIntact);
    assertThat((StoreFailure) rig.halts.getFirst()).matches(StoreFailure::isHealedByRestart);
    assertOpens("disk", /* sameIncarnation= */ false, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", "CURRENT", "MANIFEST"})
  void missingFileSetsTheStoreAside(String part) throws IOException {
    moveIntoTables();
    Files.delete(largest(part));

    assertOpens("disk", /* sameIncarnation= */ false, 0);
  }

  @Test
  void newerFormatIsRefused() throws IOException {
    Files.createDirectory(root.resolve("disk/store-v" + (Release.THIS.newestLevel() + 1)));

    assertRefused("newer release");
  }

  @Test
  void folderNamesItsFormatAsEarlierReleasesLookForIt() {
    assertThat(root.resolve("disk/store-v" + Release.THIS.oldestLevel())).exists();
  }

  @Test
  void localeWithDigitsOfItsOwnChangesNothing() throws IOException {
    Locale before = Locale.getDefault();
    Locale.setDefault(ARABIC);
    try {
      assertOpens("disk", /* sameIncarnation= */ true, WRITES);
      writeAndSync(WRITES);
      assertOpens("disk", /* sameIncarnation= */ true, WRITES + 1);
    } finally {
      Locale.setDefault(before);
    }
  }

  @Test
  void logThatWasNamedInOtherDigitsOpens() throws IOException {
    rig.stop();
    Files.move(log(), log().resolveSibling(String.format(ARABIC, "%012d.log", 1)));

    assertOpens("disk", /* sameIncarnation= */ true, WRITES);
  }

  /** RocksDB takes such a record for a torn tail, and deletes the tables that later ones name. */
  @Test
  void onlyCopyLosesNoFileToAnyManifestRecordThatRunsPastTheEnd() throws IOException {
    onlyCopy = true;
    rig.store().quiesce();
    rig.stop();
    byte[] mark = Files.readAllBytes(mark());
    Path manifest = largest("MANIFEST");
    ByteBuffer sound = ByteBuffer.wrap(Files.readAllBytes(manifest)).order(LITTLE_ENDIAN);
    int refused = 0;
    for (int at = 0; at < sound.limit(); at += 7 + sound.getChar(at + 4)) {
      String disk = "disk-" + at;
      copy("disk", disk);
      Path store = root.resolve(disk).resolve("store-v2");
      byte[] damaged = sound.array().clone();
      damaged[at + 5] ^= 0x40;
      Files.write(store.resolve(manifest.getFileName()), damaged);
      rig.stop();
      Files.write(mark(), mark);
      List<Path> files = MoreFiles.listFiles(store);
      try {
        open(disk);
        assertThat(countIntact()).isEqualTo(WRITES);
      } catch (StoreFailure failure) {
        refused++;
        assertThat(failure).hasMessageContaining("is corrupt");
        assertThat(files).allMatch(Files::exists);
      }
    }
    assertThat(refused).isPositive();
  }

  @Test
  void folderInUseIsLeftAlone() {
    var settings = new RocksStore.Settings(root.resolve("disk"), "b", false, sharedMemory, markDir);

    assertThatExceptionOfType(StoreFailure.class)
        .isThrownBy(() -> RocksStore.open(settings, null, null, null))
        .withMessageContaining("is in use");
    assertThat(root.resolve("disk/reserve")).exists();
  }

  @Test
  void anotherNodesFolderIsRefused() {
    var settings = new RocksStore.Settings(root.resolve("disk"), "b", false, sharedMemory, markDir);

    assertThatExceptionOfType(StoreFailure.class)
        .isThrownBy(() -> rig.open(settings))
        .withMessageContaining("holds the data of a, not of b");
  }

  private RocksStore open(String disk) throws IOException {
    return rig.open(
        new RocksStore.Settings(root.resolve(disk), "a", onlyCopy, sharedMemory, markDir));
  }

  private void assertOpens(String disk, boolean sameIncarnation, int writes) throws IOException {
    assertThat(open(disk).incarnation() == incarnation).isEqualTo(sameIncarnation);
    assertThat(countIntact()).isEqualTo(writes);
  }

  private void assertRefused(String... words) {
    assertThatExceptionOfType(StoreFailure.class)
        .isThrownBy(() -> open("disk"))
        .withMessageContainingAll(words);
  }

  private int countIntact() {
    int count = 0;
    try (View.Scan scan = rig.store().scan(Space.STATE, key(0), key(Integer.MAX_VALUE))) {
      for (; scan.next(); count++) {
        assertThat(scan.value()).isEqualTo(value(count));
      }
    }
    return count;
  }

  private void writeAndSync(int number) {
    rig.onLoop(() -> {
      rig.store().write(new Batch().put(Space.STATE, key(number), value(number)));
      return rig.store().sync();
    });
  }

  private static byte[] key(int number) {
    return new Key().int32(number).bytes();
  }

  private static byte[] value(int number) {
    byte[] value = new byte[8192];
    new Random(number).nextBytes(value);
    return value;
  }

  private void reboot() throws IOException {
    rig.stop();
    Files.delete(mark());
  }

  private void copy(String from, String to) throws IOException {
    try (Stream<Path> paths = Files.walk(root.resolve(from))) {
      for (Path path : paths.filter(RecoveryTest::holdsData).toList()) {
        Files.copy(path, root.resolve(to).resolve(root.resolve(from).relativize(path)));
      }
    }
  }

  private static boolean holdsData(Path path) {
    return !path.endsWith("reserve") && !path.endsWith("000000000000.log");
  }

  private void moveIntoTables() throws IOException {
    open("disk").quiesce();
    rig.stop();
  }

  private static void flip(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 1;
    Files.write(file, bytes);
  }

  private Path log() {
    return root.resolve("disk/store-v2/log/000000000001.log");
  }

  private Path largest(String part) throws IOException {
    return matching(part)
        .max(Comparator.comparingLong(file -> file.toFile().length()))
        .orElseThrow();
  }

  private Path mark() throws IOException {
    return MoreFiles.listFiles(sharedMemory).getFirst();
  }

  private Stream<Path> matching(String part) throws IOException {
    return MoreFiles.listFiles(root.resolve("disk/store-v2")).stream()
        .filter(file -> file.getFileName().toString().contains(part));
  }
}
