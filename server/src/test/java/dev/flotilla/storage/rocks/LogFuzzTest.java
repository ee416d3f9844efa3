package dev.flotilla.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.flotilla.fuzz.Fuzz;
import dev.flotilla.fuzz.Mutator;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Damages the files that a store recovers from. It may then lose records, but only from the end,
 * and never while it keeps the incarnation that vouches for them.
 */
class LogFuzzTest {
  @AutoClose private final RocksRig rig = new RocksRig();

  @TempDir(factory = RocksRig.SharedMemory.class)
  private Path root;

  @Test
  void damagedRecordsAreNeverServed() {
    Fuzz.run("the store's log", 40, this::trial);
  }

  @Test
  void aStoreThatNamesAnImpossibleManifestIsReplaced() throws IOException {
    Path marks = Files.createDirectory(root.resolve("marks"));
    var settings =
        new RocksStore.Settings(root.resolve("disk"), "a", false, marks, root.resolve("marks"));
    long incarnation = rig.open(settings).incarnation();
    rig.stop();

    Files.writeString(root.resolve("disk/store-v2/CURRENT"), "MANIFEST-" + "0".repeat(300) + "5\n");

    assertThat(rig.open(settings).incarnation()).isNotEqualTo(incarnation);
  }

  private void trial(Random random) throws IOException {
    rig.stop();
    MoreFiles.deleteDirectoryContents(root, RecursiveDeleteOption.ALLOW_INSECURE);
    Path marks = Files.createDirectory(root.resolve("marks"));
    var settings =
        new RocksStore.Settings(root.resolve("disk"), "a", false, marks, root.resolve("marks"));
    long incarnation = rig.open(settings).incarnation();
    List<byte[]> records = write(random);
    rig.stop();

    Path file = random.nextInt(8) == 0 ? MoreFiles.listFiles(marks).getFirst() : storeFile(random);
    Files.write(file, Mutator.mutate(random, Files.readAllBytes(file)));

    boolean vouches = rig.open(settings).incarnation() == incarnation;
    int count = 0;
    try (View.Scan scan = rig.store().scan(Space.LOG, key(0), key(Integer.MAX_VALUE))) {
      for (; scan.next(); count++) {
        assertThat(scan.key()).as("after damage to %s", file).isEqualTo(key(count));
        assertThat(scan.value()).isEqualTo(records.get(count));
      }
    }
    assertThat(!vouches || count == records.size()).as("whole, after damage to %s", file).isTrue();
  }

  private List<byte[]> write(Random random) {
    List<byte[]> records = new ArrayList<>();
    for (int left = 1 + random.nextInt(20); left > 0; left--) {
      byte[] record = new byte[random.nextInt(1 << random.nextInt(17))];
      random.nextBytes(record);
      Batch batch = new Batch().put(Space.LOG, key(records.size()), record);
      records.add(record);
      rig.onLoop(() -> {
        rig.store().write(batch);
        return rig.store().sync();
      });
    }
    return records;
  }

  private Path storeFile(Random random) throws IOException {
    if (random.nextInt(4) > 0) {
      return root.resolve("disk/store-v2/log/000000000001.log");
    }
    return Mutator.pick(
        random,
        MoreFiles.listFiles(root.resolve("disk/store-v2")).stream()
            .filter(file -> file.getFileName().toString().matches("MANIFEST.*|CURRENT"))
            .sorted()
            .toList());
  }

  private static byte[] key(int number) {
    return new Key().int32(number).bytes();
  }
}
