package dev.flotilla.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Durable files and folders for their owner alone, because they hold secrets or tenants' data. */
public final class PrivateFiles {
  /** The start of the name of a file that is still being written, or that a crash has left. */
  public static final String DRAFT = ".draft";

  private PrivateFiles() {}

  /** Replaces the file whole. */
  public static void write(Path file, byte[] content) throws IOException {
    Path folder = file.toAbsolutePath().resolveSibling("");
    Path draft = Files.createTempFile(folder, DRAFT, ""); // Its mode is 600.
    try {
      // Not SYNC: the content is written in pieces of 8 KiB, and each would wait for the disk.
      Files.write(draft, content, WRITE);
      try (FileChannel channel = FileChannel.open(draft, WRITE)) {
        channel.force(true);
      }
      Files.move(draft, file, ATOMIC_MOVE);
    } catch (IOException e) {
      Files.deleteIfExists(draft);
      throw e;
    }
    syncFolder(folder);
  }

  /** Makes its parents too. A folder that exists is left as it is. */
  public static Path createFolder(Path folder) throws IOException {
    if (!FileChecks.isFolder(folder)) {
      Path parent = createFolder(folder.toAbsolutePath().resolveSibling(""));
      Files.createDirectories(
          folder,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      syncFolder(parent);
    }
    return folder;
  }

  /** Another user's file may be shared through a group that only reads, as a pod's Secret is. */
  public static void checkOwnerOnly(Path file) throws IOException {
    String mode = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
    boolean isOwn = Files.getOwner(file).equals(Files.getOwner(Path.of("/proc/self")));
    if (!mode.endsWith("------") && (isOwn || !mode.endsWith("r-----"))) {
      throw new IOException(
          file + " holds secrets but is open to other users; run chmod 600 on it");
    }
  }

  public static void syncFolder(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder)) {
      channel.force(true);
    }
  }
}
