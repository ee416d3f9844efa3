package dev.flotilla.storage;

import dev.flotilla.runtime.Release;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The level of a data folder, which is the highest N among its names {@code store-vN}. Releases
 * from before levels read that as the format. From 3 on, the names are only empty files.
 */
public final class FolderLevel {
  public static final String PREFIX = "store-v";

  private FolderLevel() {}

  /**
   * The level at which {@code release} starts in the folder. Every release reads all older formats,
   * so an older folder starts at its oldest level, as an empty one does.
   */
  public static int read(Path dataDir, Release release) throws IOException {
    int marked = highest(dataDir);
    if (marked > release.newestLevel()) {
      throw new StoreFailure(
          "%s was written by a newer release of Flotilla, at level %s, and this is %s; there is no way back after a finalize"
              .formatted(dataDir, marked, release));
    }
    return Math.max(marked, release.oldestLevel());
  }

  /** Whether opening the folder would take it from the releases that can open it now. */
  public static boolean wouldRise(Path dataDir, Release release) throws IOException {
    int marked = FileChecks.exists(dataDir) ? highest(dataDir) : 0;
    return 0 < marked && marked < release.oldestLevel();
  }

  public static void write(Path dataDir, int level) throws IOException {
    Files.write(dataDir.resolve(PREFIX + level), new byte[0]);
    PrivateFiles.syncFolder(dataDir);
  }

  private static int highest(Path dataDir) throws IOException {
    int marked = 0;
    try (DirectoryStream<Path> names = Files.newDirectoryStream(dataDir, PREFIX + "*")) {
      for (Path name : names) {
        String number = name.getFileName().toString().substring(PREFIX.length());
        if (number.matches("[0-9]{1,9}")) {
          marked = Math.max(marked, Integer.parseInt(number));
        }
      }
    }
    return marked;
  }
}
