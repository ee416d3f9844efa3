package dev.flotilla.storage.rocks;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import dev.flotilla.storage.Space;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteOptions;

/** A bit flips in RocksDB's own memory, in a process that is there only for that. */
final class MemoryFlipTest {
  /** A small Java heap lies below this address, and native memory above it. */
  private static final long NATIVE = 1L << 40;

  private static final int PAGE = 4096;

  @TempDir private Path folder;

  @ParameterizedTest
  @CsvSource({"STATE, memtable", "STATE, cache", "LOG, memtable", "LOG, cache"})
  void aScanGivesNoFlippedRecord(Space space, String place) throws Exception {
    Process child =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx64m",
                "-cp",
                System.getProperty("java.class.path"),
                MemoryFlipTest.class.getName(),
                folder.resolve("store").toString(),
                space.name(),
                place)
            .redirectErrorStream(true)
            .start();

    assertThat(child.inputReader().lines().toList()).last().isEqualTo("corruption");
    assertThat(child.waitFor()).isZero();
  }

  static void main(String[] args) throws IOException, RocksDBException {
    Space space = Space.valueOf(args[1]);
    byte[] key = new byte[16];
    byte[] value = new byte[32];
    new Random(1).nextBytes(value);
    try (Rocks rocks =
            new Rocks(Path.of(args[0]), Rocks.Access.CREATE, WALRecoveryMode.AbsoluteConsistency);
        WriteOptions write = new WriteOptions();
        FlushOptions flush = new FlushOptions()) {
      rocks.db().put(rocks.family(space), write.setDisableWAL(true), key, value);
      if (args[2].equals("cache")) {
        rocks.db().flush(flush, rocks.families());
      }
      checkState(scan(rocks, space, key, value).equals("sound"));
      flipEveryNativeCopy(value);
      System.out.println(scan(rocks, space, key, value));
    }
  }

  private static String scan(Rocks rocks, Space space, byte[] key, byte[] written) {
    try (RocksIterator scan = rocks.db().newIterator(rocks.family(space))) {
      scan.seek(key);
      scan.status();
      return Arrays.equals(scan.value(), written) ? "sound" : "flipped";
    } catch (RocksDBException e) {
      return StoreFolder.isCorruption(e) ? "corruption" : e.toString();
    }
  }

  private static void flipEveryNativeCopy(byte[] value) throws IOException {
    try (RandomAccessFile memory = new RandomAccessFile("/proc/self/mem", "rw")) {
      for (String mapping : Files.readAllLines(Path.of("/proc/self/maps"))) {
        String[] fields = mapping.split("[- ]", 3);
        long start = Long.parseUnsignedLong(fields[0], 16);
        long end = Long.parseUnsignedLong(fields[1], 16);
        if (start >= NATIVE && fields[2].startsWith("rw-p") && !mapping.contains("/")) {
          flipIn(memory, start, end, value);
        }
      }
    }
  }

  private static void flipIn(RandomAccessFile memory, long start, long end, byte[] value) {
    try {
      for (long page = start; page < end; page += PAGE) {
        byte[] bytes = new byte[(int) Math.min(PAGE + value.length, end - page)];
        memory.seek(page);
        memory.readFully(bytes);
        for (int at; (at = Bytes.indexOf(bytes, value)) >= 0; ) {
          bytes[at] ^= 1;
          memory.seek(page + at);
          memory.write(bytes[at]);
        }
      }
    } catch (IOException _) {
      // It has been unmapped since the list was read, so the store had nothing there.
    }
  }
}
