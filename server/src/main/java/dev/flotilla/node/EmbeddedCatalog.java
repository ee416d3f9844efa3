package dev.flotilla.node;

import dev.flotilla.storage.FileChecks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * The central store of a fleet with no {@code catalog_url}, beside a control node's fleet file. The
 * operator copies that folder out again and again, so a restored store travels under another name.
 */
public final class EmbeddedCatalog {
  public static final String LIVE = "catalog.db";
  public static final String RESTORED = "restored-catalog.db";

  private EmbeddedCatalog() {}

  /** Starts from the restored store, if there is one and no live one. */
  static void adoptRestored(Path folder) throws IOException {
    if (FileChecks.exists(folder.resolve(RESTORED))
        && !FileChecks.exists(folder.resolve(LIVE))
        && !FileChecks.exists(folder.resolve(LIVE + "-wal"))) {
      Files.move(folder.resolve(RESTORED), folder.resolve(LIVE), StandardCopyOption.ATOMIC_MOVE);
    }
  }
}
