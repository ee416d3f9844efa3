package dev.flotilla.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

class RocksStoreTest extends StoreContract {
  @TempDir private Path dataDir;

  @TempDir(factory = RocksRig.SharedMemory.class)
  private Path sharedMemory;

  private final RocksRig rig = new RocksRig();

  @BeforeEach
  @Override
  void restart() throws IOException {
    rig.open(new RocksStore.Settings(dataDir, "a", /* onlyCopy= */ false, sharedMemory));
  }

  @AfterEach
  void close() throws IOException {
    rig.close();
  }

  @Override
  Store store() {
    return rig.store();
  }

  @Override
  void onLoop(Supplier<CompletableFuture<Void>> work) {
    rig.onLoop(work);
  }
}
