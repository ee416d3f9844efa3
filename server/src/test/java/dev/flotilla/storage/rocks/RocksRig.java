package dev.flotilla.storage.rocks;

import dev.flotilla.runtime.netty.NettyLoop;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDirFactory;

/** A real loop, and one real store at a time. */
public final class RocksRig implements AutoCloseable {
  /** Makes a temporary folder in shared memory. */
  public static final class SharedMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "flotilla-test");
    }
  }

  final List<Throwable> halts = new CopyOnWriteArrayList<>();
  private final NettyLoop loop = new NettyLoop(halts::add);
  private RocksStore store;

  RocksStore store() {
    return store;
  }

  RocksStore open(RocksStore.Settings settings) throws IOException {
    stop();
    store = RocksStore.open(settings, loop, new SimpleMeterRegistry(), halts::add);
    return store;
  }

  void onLoop(Supplier<CompletableFuture<Void>> work) {
    CompletableFuture.supplyAsync(work, loop).thenCompose(done -> done).join();
  }

  void stop() throws IOException {
    if (store != null) {
      store.close();
      store = null;
    }
  }

  @Override
  public void close() throws IOException {
    loop.close();
    stop();
  }
}
