package dev.flotilla.storage.rocks;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.flotilla.storage.FileChecks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The stores that have been set aside in a data folder. Thread-safe. */
final class CorruptCopies {
  private static final Logger LOG = LoggerFactory.getLogger(CorruptCopies.class);
  private static final String PREFIX = "corrupt-";

  private final List<Path> folders;

  CorruptCopies(Path dataDir) throws IOException {
    this.folders =
        MoreFiles.listFiles(dataDir).stream()
            .filter(path -> path.getFileName().toString().startsWith(PREFIX))
            .toList();
  }

  static Path setAside(Path store) throws IOException {
    return Files.move(store, store.resolveSibling(PREFIX + System.currentTimeMillis()));
  }

  /** The operator may delete them at any time. */
  boolean exist() {
    return folders.stream().anyMatch(FileChecks::mayExist);
  }

  void delete() throws IOException {
    for (Path folder : folders) {
      if (FileChecks.exists(folder)) {
        LOG.warn("Deleting {}, since room is short and peers hold its shards", folder);
        MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
  }
}
