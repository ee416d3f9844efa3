package dev.flotilla.storage.rocks;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DSYNC;

import com.google.common.io.MoreFiles;
import dev.flotilla.storage.FileChecks;
import dev.flotilla.storage.PrivateFiles;
import dev.flotilla.storage.Shelf;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/** The shelf in a data folder. Thread-safe. */
final class FolderShelf implements Shelf {
  private static final String DRAFT = ".draft";

  /** Each such piece is synced, since one sync of a whole shard would stall the store's own. */
  private static final int PIECE_BYTES = 1 << 20;

  private final Path folder;
  private final Set<String> published = new ConcurrentSkipListSet<>();

  FolderShelf(Path dataDir) throws IOException {
    this.folder = dataDir.resolve(FOLDER);
    if (FileChecks.isFolder(folder)) {
      for (Path file : MoreFiles.listFiles(folder)) {
        String name = file.getFileName().toString();
        if (name.endsWith(DRAFT)) {
          Files.delete(file);
        } else {
          published.add(name);
        }
      }
    }
  }

  @Override
  public List<String> names() {
    published.removeIf(name -> !FileChecks.mayExist(folder.resolve(name)));
    return List.copyOf(published);
  }

  @Override
  public OutputStream draft(String name) throws IOException {
    Path draft = PrivateFiles.createFolder(folder).resolve(name + DRAFT);
    return new BufferedOutputStream(Files.newOutputStream(draft, CREATE_NEW, DSYNC), PIECE_BYTES);
  }

  @Override
  public void publish(String name) throws IOException {
    Files.move(folder.resolve(name + DRAFT), folder.resolve(name), ATOMIC_MOVE);
    PrivateFiles.syncFolder(folder);
    published.add(name);
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(folder.resolve(name + DRAFT));
    Files.deleteIfExists(folder.resolve(name));
  }
}
