package dev.flotilla.storage.rocks;

import static dev.flotilla.storage.Space.STATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.common.primitives.Ints;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.View;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.WALRecoveryMode;

class KeptIteratorsTest {
  private static final int PREFIXES = 6;
  private static final int KEYS = 200;

  private final NavigableMap<byte[], Integer> model = new TreeMap<>(Arrays::compareUnsigned);
  private final Random random = new Random(1);
  private Rocks rocks;
  private RocksTables tables;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException, RocksDBException {
    rocks = new Rocks(folder, Rocks.Access.CREATE, WALRecoveryMode.AbsoluteConsistency);
    Faults faults = new Faults(new StoreFolder(folder, /* onlyCopy= */ true));
    tables = new RocksTables(rocks, new Compactor(rocks), new DiskReserve(folder), faults);
  }

  @AfterEach
  void close() {
    tables.close();
  }

  @Test
  void scansAgreeWithSortedMapThroughFlushesAndCompactions() throws RocksDBException {
    for (int round = 1; round <= 30; round++) {
      NavigableMap<byte[], Integer> before = new TreeMap<>(model);
      try (Store.Snapshot snapshot = tables.snapshot()) {
        try (View.Scan _ = tables.scan(STATE, key(0, 0), key(0, KEYS))) {
          writeSome();
        }
        if (round % 3 == 0) {
          tables.flush();
        }
        if (round % 10 == 0) {
          rocks.db().compactRange(rocks.family(STATE));
        }
        for (int scan = 0; scan < 200; scan++) {
          compareSome(tables, model);
          compareSome(snapshot, before);
        }
      }
    }
  }

  @Test
  void aClosedScanCannotReachItsIterator() {
    tables.write(new Batch().put(STATE, key(0, 1), new byte[1]));
    View.Scan closed = tables.scan(STATE, key(0, 0), key(0, KEYS));
    closed.close();
    closed.close();

    try (View.Scan full = tables.scan(STATE, key(0, 0), key(0, KEYS));
        View.Scan empty = tables.scan(STATE, key(0, 0), key(0, 1))) {
      assertThatIllegalStateException().isThrownBy(closed::next);
      assertThat(full.next()).isTrue();
      assertThat(empty.next()).isFalse();
    }
  }

  @Test
  @Timeout(30)
  void anIdleIteratorLetsGoOfReplacedFiles() throws RocksDBException, InterruptedException {
    writeSome();
    tables.flush();
    compareSome(tables, model);
    rocks.db().compactRange(rocks.family(STATE));

    while (rocks.db().getLongProperty(rocks.family(STATE), "rocksdb.num-live-versions") > 1) {
      Thread.sleep(20);
    }
    compareSome(tables, model);
  }

  private void writeSome() {
    Batch batch = new Batch();
    for (int change = 0; change < 300; change++) {
      int prefix = random.nextInt(PREFIXES);
      int number = random.nextInt(KEYS);
      byte[] key = key(prefix, number);
      if (random.nextInt(100) == 0) {
        byte[] until = key(prefix + random.nextInt(2), number + 1 + random.nextInt(30));
        batch.deleteRange(STATE, key, until);
        model.subMap(key, until).clear();
      } else if (random.nextInt(4) == 0) {
        batch.delete(STATE, key);
        model.remove(key);
      } else {
        model.put(key, random.nextInt());
        batch.put(STATE, key, Arrays.copyOf(Ints.toByteArray(model.get(key)), 1_000));
      }
    }
    tables.write(batch);
  }

  /** Some scans stop halfway, so that the next one finds the iterator in a block. */
  private void compareSome(View view, NavigableMap<byte[], Integer> expected) {
    int prefix = random.nextInt(PREFIXES + 1);
    int number = random.nextInt(KEYS);
    byte[] from = key(prefix, number);
    byte[] until =
        random.nextInt(5) == 0
            ? Key.after(Arrays.copyOf(from, RocksOptions.PREFIX_BYTES))
            : key(prefix, number + 1 + random.nextInt(20));
    try (View.Scan scan = view.scan(STATE, from, until)) {
      for (Map.Entry<byte[], Integer> entry : expected.subMap(from, until).entrySet()) {
        assertThat(scan.next()).isTrue();
        assertThat(scan.key()).isEqualTo(entry.getKey());
        assertThat(Ints.fromByteArray(scan.value())).isEqualTo(entry.getValue());
        if (random.nextInt(20) == 0) {
          return;
        }
      }
      assertThat(scan.next()).isFalse();
    }
  }

  private static byte[] key(int prefix, int number) {
    return new Key().int32(1).tag('p').int64(prefix).int32(number).bytes();
  }
}
