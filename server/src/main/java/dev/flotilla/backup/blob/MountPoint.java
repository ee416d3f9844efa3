package dev.flotilla.backup.blob;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.FileChecks;
import dev.flotilla.storage.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a backup from being written to the empty folder that an unmounted disk leaves. The fleet's
 * own folder on that disk is made once, by a control node, and nothing is written while it is away.
 */
public final class MountPoint {
  private static final Logger LOG = LoggerFactory.getLogger(MountPoint.class);

  private final Path fleetFolder;
  private final Path note;
  private volatile boolean isMet;

  /** {@code note} is a file on the node's own disk, which names the folder that it has met. */
  public MountPoint(Path fleetFolder, Path note) {
    this.fleetFolder = fleetFolder;
    this.note = note;
    try {
      this.isMet = FileChecks.exists(note) && Files.readString(note).equals(folder());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public String folder() {
    return fleetFolder.toString();
  }

  /** Whether this node has ever found the folder. */
  public boolean isMet() {
    return isMet;
  }

  /** Whether the folder is there now. */
  public boolean look() throws IOException {
    boolean isThere = FileChecks.isFolder(fleetFolder);
    if (isThere && !isMet) {
      isMet = true;
      try {
        PrivateFiles.write(note, folder().getBytes(UTF_8));
      } catch (IOException e) {
        LOG.warn("Cannot write {}: {}", note, e.toString()); // A full disk must not stop a backup.
      }
    }
    return isThere;
  }

  /** Call it only if the fleet has never had the folder. Its parent must exist. */
  public void make() throws IOException {
    if (FileChecks.isFolder(fleetFolder.resolveSibling(""))) {
      PrivateFiles.createFolder(fleetFolder);
    }
  }

  void checkMounted() throws IOException {
    if (!look()) {
      throw Code.UNAVAILABLE.because(
          "the backup folder %s is not there; mount its disk, or make the folder to begin anew"
              .formatted(fleetFolder));
    }
  }
}
