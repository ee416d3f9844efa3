package dev.flotilla.backup.blob;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.FileChecks;
import dev.flotilla.storage.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a backup from being written to the empty folder that an unmounted disk leaves. The fleet's
 * own folder on that disk is made once, by a control node, and nothing is written while it is away.
 */
public final class MountPoint {
  private final Path fleetFolder;
  private final @Nullable Path note;
  private boolean isNoted;

  /**
   * {@code note} is a file on a control node's own disk, which names the folder that it has met.
   */
  public MountPoint(Path fleetFolder, @Nullable Path note) {
    this.fleetFolder = fleetFolder;
    this.note = note;
  }

  void checkMounted() throws IOException {
    makeOnce();
    if (!FileChecks.isFolder(fleetFolder)) {
      throw Code.UNAVAILABLE.because(
          "the backup folder %s is not there; mount its disk, or make the folder to begin anew"
              .formatted(fleetFolder));
    }
  }

  private synchronized void makeOnce() throws IOException {
    if (note == null || isNoted) {
      return;
    }
    if (!FileChecks.exists(note) || !Files.readString(note).equals(fleetFolder.toString())) {
      PrivateFiles.createFolder(fleetFolder);
      PrivateFiles.write(note, fleetFolder.toString().getBytes(UTF_8));
    }
    isNoted = true;
  }
}
