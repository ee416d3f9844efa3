package dev.flotilla.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;

/**
 * Asks whether a file is there, and throws if that cannot be known.
 *
 * <p>{@link Files#exists} and its relatives answer false when a disk fails or a permission is
 * lacking. A caller would then take unreadable data for no data, and go on without it. So the
 * program uses these methods instead.
 */
public final class FileChecks {
  private FileChecks() {}

  public static boolean exists(Path path) throws IOException {
    return attributes(path).isPresent();
  }

  /** False only if the file is known to be gone. */
  public static boolean mayExist(Path path) {
    try {
      return exists(path);
    } catch (IOException unknown) {
      return true;
    }
  }

  public static boolean isFolder(Path path) throws IOException {
    return attributes(path).filter(BasicFileAttributes::isDirectory).isPresent();
  }

  public static boolean isRegularFile(Path path) throws IOException {
    return attributes(path).filter(BasicFileAttributes::isRegularFile).isPresent();
  }

  /** The size of a file, or 0 if there is none. */
  public static long size(Path path) throws IOException {
    return attributes(path).map(BasicFileAttributes::size).orElse(0L);
  }

  /**
   * Follows links, and is empty only if a folder on the path is known to lack the next name. A link
   * that leads nowhere is an error, since it usually points into a disk that is not mounted.
   */
  public static Optional<BasicFileAttributes> attributes(Path path) throws IOException {
    try {
      return Optional.of(Files.readAttributes(path, BasicFileAttributes.class));
    } catch (NoSuchFileException e) {
      if (Files.isSymbolicLink(path)) {
        throw new IOException(path + " links to something that does not exist", e);
      }
      Path parent = path.getParent();
      if (parent != null && attributes(parent).filter(it -> !it.isDirectory()).isPresent()) {
        throw new IOException(parent + " is not a folder", e);
      }
      return Optional.empty();
    }
  }
}
