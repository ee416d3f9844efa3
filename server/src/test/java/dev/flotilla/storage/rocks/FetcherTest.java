package dev.flotilla.storage.rocks;

import static dev.flotilla.storage.Space.STATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.rocksdb.WALRecoveryMode.AbsoluteConsistency;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

class FetcherTest {
  private static final byte[] KEY = {1};
  private static final byte[] VALUE = {2};

  @Test
  void aRecordNeedsTheDiskWhileItsIndexIsNotCached(@TempDir Path folder) throws RocksDBException {
    try (Rocks rocks = new Rocks(folder, Rocks.Access.CREATE, AbsoluteConsistency)) {
      rocks.db().put(rocks.family(STATE), KEY, VALUE);
      rocks.db().compactRange(rocks.family(STATE)); // The indexes of level 0 are always cached.
    }
    try (Rocks rocks = new Rocks(folder, Rocks.Access.WRITE, AbsoluteConsistency);
        Fetcher fetcher = new Fetcher(rocks)) {
      assertThat(fetcher.needsDisk(STATE, KEY)).isTrue();
      assertThat(rocks.db().get(rocks.family(STATE), KEY)).isEqualTo(VALUE);
      assertThat(fetcher.needsDisk(STATE, KEY)).isFalse();
    }
  }
}
