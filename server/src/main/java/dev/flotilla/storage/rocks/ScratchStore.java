package dev.flotilla.storage.rocks;

import static org.rocksdb.WALRecoveryMode.AbsoluteConsistency;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** Tables with no log, in a temporary folder that goes when they are closed. */
public final class ScratchStore implements View, AutoCloseable {
  private final Path folder;
  private final RocksTables tables;

  /** For a process that is told to stop first. */
  private final Thread cleaner;

  private ScratchStore(Path folder, Thread cleaner) throws IOException, RocksDBException {
    this.cleaner = cleaner;
    this.folder = folder;
    Rocks rocks = new Rocks(folder, Rocks.Access.CREATE, AbsoluteConsistency);
    Faults faults = new Faults(new StoreFolder(folder, /* onlyCopy= */ true));
    this.tables = new RocksTables(rocks, new Compactor(rocks), new DiskReserve(folder), faults);
  }

  public static ScratchStore in(Path parent) throws IOException {
    // Opening the tables would make their folder again, so the cleaner waits for that.
    CompletableFuture<Optional<ScratchStore>> opened = new CompletableFuture<>();
    Thread cleaner = new Thread(() -> opened.join().ifPresent(ScratchStore::deleteAtExit));
    Runtime.getRuntime().addShutdownHook(cleaner);
    try {
      ScratchStore store =
          new ScratchStore(Files.createTempDirectory(parent, ".flotilla-scratch"), cleaner);
      opened.complete(Optional.of(store));
      return store;
    } catch (RocksDBException e) {
      throw new IOException("cannot make a scratch store in " + parent + ": " + e.getMessage(), e);
    } finally {
      if (opened.complete(Optional.empty())) {
        Runtime.getRuntime().removeShutdownHook(cleaner);
      }
    }
  }

  public void write(Batch batch) {
    tables.write(batch);
  }

  @Override
  public byte @Nullable [] get(Space space, byte[] key) {
    return tables.get(space, key);
  }

  @Override
  public Scan scan(Space space, byte[] from, byte[] until) {
    return tables.scan(space, from, until);
  }

  @Override
  public void close() throws IOException {
    tables.close();
    MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    Runtime.getRuntime().removeShutdownHook(cleaner);
  }

  /** The tables are still being written, so the folder first goes where they cannot follow. */
  private void deleteAtExit() {
    try {
      Path aside = Files.move(folder, folder.resolveSibling(folder.getFileName() + ".gone"));
      MoreFiles.deleteRecursively(aside, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
