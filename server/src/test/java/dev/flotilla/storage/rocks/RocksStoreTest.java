package dev.flotilla.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.StoreContract;
import dev.flotilla.storage.View;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksStoreTest extends StoreContract {
  @TempDir private Path dataDir;

  @TempDir(factory = RocksRig.SharedMemory.class)
  private Path sharedMemory;

  @TempDir private Path markDir;

  private final RocksRig rig = new RocksRig();

  @BeforeEach
  @Override
  protected void restart() throws IOException {
    rig.open(new RocksStore.Settings(dataDir, "a", /* onlyCopy= */ false, sharedMemory, markDir));
  }

  @AfterEach
  void close() throws IOException {
    rig.close();
  }

  @Test
  void aFetchBringsARecordIntoMemory() throws IOException {
    onLoop(() -> {
      store().write(new Batch().put(Space.STATE, key(1), key(2)));
      return store().sync();
    });
    restart(); // It puts the log's changes into the tables.
    rig.store().quiesce();
    restart();

    List<Boolean> wasAtHand = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      onLoop(() -> {
        CompletableFuture<Void> fetched = store().fetch(Space.STATE, List.of(key(1)));
        wasAtHand.add(fetched.isDone());
        return fetched;
      });
    }
    assertThat(wasAtHand).containsExactly(false, true);
  }

  /** Each batch replaces all keys by its number. The batches are large, so checkpoints are many. */
  @Test
  void otherThreadsSeeWholeBatchesInOrderThroughCheckpoints() {
    int keys = 16;
    int batches = 1_500;
    Supplier<Void> reader =
        () -> {
          for (int latest = 0; latest < batches; ) {
            List<Integer> seen = new ArrayList<>();
            try (View.Scan scan = store().scan(Space.STATE, key(0), key(keys))) {
              while (scan.next()) {
                seen.add(Ints.fromByteArray(scan.value()));
              }
            }
            if (latest > 0 || !seen.isEmpty()) {
              assertThat(seen).hasSize(keys).containsOnly(seen.getFirst());
              assertThat(seen.getFirst()).isGreaterThanOrEqualTo(latest);
              latest = Ints.fromByteArray(store().get(Space.STATE, key(0)));
              assertThat(latest).isGreaterThanOrEqualTo(seen.getFirst());
            }
          }
          return null;
        };
    CompletableFuture<Void> read = CompletableFuture.supplyAsync(reader);
    for (int number = 1; number <= batches; number++) {
      Batch batch = new Batch().deleteRange(Space.STATE, key(0), key(keys));
      for (int i = 0; i < keys; i++) {
        batch.put(Space.STATE, key(i), Arrays.copyOf(key(number), 16 << 10));
      }
      onLoop(() -> {
        store().entryLog().stage(batch);
        return store().sync();
      });
    }
    read.join();
  }

  private static byte[] key(int number) {
    return Ints.toByteArray(number);
  }

  @Override
  protected Store store() {
    return rig.store();
  }

  @Override
  protected void onLoop(Supplier<CompletableFuture<Void>> work) {
    rig.onLoop(work);
  }
}
