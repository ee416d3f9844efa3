package dev.flotilla.backup.blob;

import com.google.common.io.MoreFiles;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.FileChecks;
import dev.flotilla.storage.PrivateFiles;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Backups as files, below a root that must exist. A node has a {@code mountPoint}. */
public record FolderStore(Path root, @Nullable MountPoint mountPoint) implements BlobStore {
  private interface FileWork<T> {
    T run(Path folder) throws IOException;
  }

  @Override
  public void put(String folder, String name, byte[] content) {
    in(
        folder,
        path -> {
          PrivateFiles.write(PrivateFiles.createFolder(path).resolve(name), content);
          return true;
        });
  }

  @Override
  public byte[] get(String folder, String name) {
    return in(folder, path -> Files.readAllBytes(path.resolve(name)));
  }

  @Override
  public boolean has(String folder, String name) {
    return in(folder, path -> FileChecks.exists(path.resolve(name)));
  }

  @Override
  public Stream<Listed> list(String folder, String after) {
    return in(folder, path -> FileChecks.exists(path) ? listAfter(path, after) : Stream.empty());
  }

  /**
   * An object that is deleted meanwhile stays listed, or a mark and its successor could both be
   * missed.
   */
  private static Stream<Listed> listAfter(Path folder, String after) throws IOException {
    List<Listed> objects = new ArrayList<>();
    for (Path file : MoreFiles.listFiles(folder)) {
      String name = file.getFileName().toString();
      if (!Files.isHidden(file) && name.compareTo(after) > 0) {
        objects.add(
            FileChecks.attributes(file)
                .map(it -> new Listed(name, it.size(), it.lastModifiedTime().toMillis()))
                .orElse(new Listed(name, 0, 0)));
      }
    }
    return objects.stream().sorted(Comparator.comparing(Listed::name));
  }

  @Override
  public void delete(String folder, List<String> names) {
    for (String name : names) {
      in(folder, path -> Files.deleteIfExists(path.resolve(name)));
    }
  }

  /** A put whose draft goes only fails. */
  @Override
  public void purge(String folder, long beforeMillis) {
    var _ = in(folder, path -> Files.walkFileTree(path, new DraftPurge(beforeMillis)));
  }

  private static final class DraftPurge extends SimpleFileVisitor<Path> {
    private final long beforeMillis;

    DraftPurge(long beforeMillis) {
      this.beforeMillis = beforeMillis;
    }

    @Override
    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
      if (file.getFileName().toString().startsWith(PrivateFiles.DRAFT)
          && attributes.lastModifiedTime().toMillis() < beforeMillis) {
        Files.deleteIfExists(file);
      }
      return FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult visitFileFailed(Path file, IOException cause) throws IOException {
      return cause instanceof NoSuchFileException
          ? FileVisitResult.CONTINUE
          : super.visitFileFailed(file, cause);
    }
  }

  private <T> T in(String folder, FileWork<T> work) {
    try {
      if (!FileChecks.isFolder(root)) {
        throw Code.UNAVAILABLE.because("the backup folder " + root + " does not exist");
      }
      if (mountPoint != null) {
        mountPoint.checkMounted();
      }
      return work.run(root.resolve(folder));
    } catch (NoSuchFileException e) {
      throw Code.NOT_FOUND.because("the backup lacks " + e.getFile());
    } catch (IOException e) {
      throw Code.UNAVAILABLE.because("the backup folder failed: " + e);
    }
  }
}
